package dev.tidewater.engine.controller.membership;

import dev.tidewater.engine.port.RoundTrip;
import dev.tidewater.engine.protocol.Checkup;
import java.util.Optional;
import java.util.stream.Stream;

/** Finds what a worker's checkup shows to be slow, both in itself and beside the other workers'. */
final class PeerComparison {
    private static final int TIMES_THE_PEERS = 4;

    /** A move may fill a worker's disk queue and its link, and makes it ask for more of a crowded machine than its peers do. */
    private static final int TIMES_SLOWER_IN_A_MOVE = 6;

    private static final long STOLEN_PERCENT_IN_A_MOVE = 80;

    private final SlowBrokers brokers;

    PeerComparison(SlowBrokers brokers) {
        this.brokers = brokers;
    }

    /** Whether it is slow in itself. That needs nobody else's word, so it counts from the first checkup that shows it. */
    static boolean fails(Checkup own, boolean moving) {
        return lacksProcessor(own, moving)
                || hasSlowDisk(own, moving)
                || slowTrips(own, moving).findAny().isPresent();
    }

    /** @param linksWellNanos when it last found no broker slow */
    Optional<Ailment> ailmentOf(Checkup own, boolean moving, long linksWellNanos, Peers.Usual peers) {
        if (lacksProcessor(own, moving) && own.stolenPercent() >= TIMES_THE_PEERS * peers.stolenPercent()) {
            return Optional.of(
                    new Ailment(Ailment.Part.PROCESSOR, "its machine denies it the processor most of the time"));
        }
        if (hasSlowDisk(own, moving) && own.diskMillis() >= TIMES_THE_PEERS * peers.diskMillis()) {
            return Optional.of(new Ailment(Ailment.Part.DISK, "its disk answers late or not at all"));
        }
        return slowTrips(own, moving)
                .filter(trip -> brokers.millisIfSound(trip.broker(), linksWellNanos)
                        .filter(millis -> trip.millis() >= TIMES_THE_PEERS * millis)
                        .isPresent())
                .findFirst()
                .map(trip -> new Ailment(
                        Ailment.Part.NETWORK, "it reaches the broker at " + trip.broker() + " late or not at all"));
    }

    private static boolean lacksProcessor(Checkup own, boolean moving) {
        return own.stolenPercent() >= (moving ? STOLEN_PERCENT_IN_A_MOVE : Checkup.SLOW_STOLEN_PERCENT);
    }

    private static boolean hasSlowDisk(Checkup own, boolean moving) {
        return own.diskMillis() >= Checkup.SLOW_DISK_MILLIS * (moving ? TIMES_SLOWER_IN_A_MOVE : 1);
    }

    private static Stream<RoundTrip> slowTrips(Checkup own, boolean moving) {
        return own.slowBrokers().stream()
                .filter(trip -> trip.millis() >= RoundTrip.SLOW_MILLIS * (moving ? TIMES_SLOWER_IN_A_MOVE : 1));
    }
}
