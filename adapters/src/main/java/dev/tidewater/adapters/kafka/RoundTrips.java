package dev.tidewater.adapters.kafka;

import dev.tidewater.engine.port.RoundTrip;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/**
 * Times each broker by the quickest of the calls that are made anyway. Only a broker that has answered none of them quickly is pinged,
 * so a node that is busy and well sends nothing more. A stall that the {@link LossProbe} finds counts instead of the quickest call.
 *
 * <p>A poll asks its broker to wait for records, so only a quick one says anything about the way there.
 */
final class RoundTrips {
    private static final long NONE = Long.MAX_VALUE;

    private static final class Calls {
        int open;
        int openPolls;
        long unansweredSinceMillis = NONE;
        boolean pinging;

        // Since the last reading.
        long quickestMillis = NONE;
        boolean used;
        boolean quickWithoutPing;
    }

    private final LongSupplier nowMillis;
    private final Consumer<Endpoint> ping;
    private final Map<Endpoint, Calls> byBroker = new HashMap<>();
    private final LossProbe losses = new LossProbe();

    /** @param ping sends a request that a broker answers at once, on {@link Lane#PING} */
    RoundTrips(LongSupplier nowMillis, Consumer<Endpoint> ping) {
        this.nowMillis = nowMillis;
        this.ping = ping;
    }

    void onCall(Endpoint broker, Lane lane) {
        Calls calls = of(broker);
        switch (lane) {
            case PING -> calls.pinging = true;
            case POLL -> calls.openPolls++;
            default -> calls.open++;
        }
        calls.used |= lane != Lane.PING;
        if (lane != Lane.POLL) {
            calls.unansweredSinceMillis = Math.min(calls.unansweredSinceMillis, nowMillis.getAsLong());
        }
    }

    void onEnded(Endpoint broker, Lane lane, long madeMillis, boolean answered) {
        Calls calls = of(broker);
        long now = nowMillis.getAsLong();
        switch (lane) {
            case PING -> calls.pinging = false;
            case POLL -> calls.openPolls--;
            default -> calls.open--;
        }
        if (answered) {
            boolean isQuick = now - madeMillis < RoundTrip.SLOW_MILLIS / 2;
            calls.quickWithoutPing |= isQuick && lane != Lane.PING;
            if (isQuick || lane != Lane.POLL) {
                calls.quickestMillis = Math.min(calls.quickestMillis, now - madeMillis);
            }
            calls.unansweredSinceMillis = calls.open > 0 || calls.pinging ? now : NONE;
        }
        if (losses.onEnded(broker, lane, now - madeMillis, answered, now) && !calls.pinging) {
            ping.accept(broker);
        }
    }

    /** Only members of the cluster are ever pinged, whatever names are asked for. */
    List<RoundTrip> read(List<Endpoint> members, Set<String> others) {
        List<RoundTrip> trips = new ArrayList<>();
        for (Endpoint broker : members) {
            Calls calls = of(broker);
            Optional<RoundTrip> trip = tripOf(broker, calls);
            trip.ifPresent(trips::add);
            boolean matters = calls.used
                    || others.contains(broker.toString())
                    || trip.filter(RoundTrip::isSlow).isPresent();
            if (matters && !calls.quickWithoutPing && !calls.pinging) {
                ping.accept(broker);
            }
            calls.quickestMillis = NONE;
            calls.used = calls.open + calls.openPolls > 0;
            calls.quickWithoutPing = false;
        }
        return trips;
    }

    /** A call that has only just been made shows nothing either way. */
    private Optional<RoundTrip> tripOf(Endpoint broker, Calls calls) {
        long stallMillis = losses.takeStallMillis(broker, nowMillis.getAsLong());
        if (calls.quickestMillis != NONE) {
            return Optional.of(new RoundTrip(broker.toString(), Math.max(calls.quickestMillis, stallMillis)));
        }
        long silentMillis =
                calls.unansweredSinceMillis == NONE ? 0 : nowMillis.getAsLong() - calls.unansweredSinceMillis;
        return Optional.of(new RoundTrip(broker.toString(), silentMillis)).filter(RoundTrip::isSlow);
    }

    private Calls of(Endpoint broker) {
        return byBroker.computeIfAbsent(broker, _ -> new Calls());
    }
}
