package dev.tidewater.engine.controller.membership;

import dev.tidewater.engine.keyspace.Range;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * The slow workers whose ranges were taken in the last ten minutes. A replacement is <em>open</em> until it is seen to have helped: its
 * ranges have landed, and their events are on time. Open ones make the next dearer, so the job soon stops if replacing gains nothing.
 * So do those whose trouble passed at once, since the next trouble is then likely to pass too.
 */
final class ReplacementBudget {
    private static final long REMEMBERED_NANOS = Duration.ofMinutes(10).toNanos();

    /** In a calm fleet a trouble is taken to last, and is borne for a quarter of what the failover costs. */
    private static final double FIRST_PRICE = 1.0 / 64;

    /** Harm grows with the cube of a stall's length, so this doubles the patience. */
    private static final int RISE = 8;

    private static final class Replacement {
        final String worker;
        final List<Range> ranges;
        final Ailment.Part part;
        final long nanos;
        long unwellNanos;
        boolean open = true;
        boolean troubleLasted;

        Replacement(String worker, List<Range> ranges, Ailment.Part part, long nanos) {
            this.worker = worker;
            this.ranges = ranges;
            this.part = part;
            this.nanos = nanos;
            this.unwellNanos = nanos;
        }
    }

    private final long proofNanos;
    private final List<Replacement> recent = new ArrayList<>();

    /** @param proofNanos how long ranges must stay well to close a replacement, and a trouble must outlast one */
    ReplacementBudget(long proofNanos) {
        this.proofNanos = proofNanos;
    }

    void add(String worker, List<Range> ranges, Ailment.Part part, long nowNanos) {
        recent.add(new Replacement(worker, ranges, part, nowNanos));
    }

    void tick(Predicate<Range> isWell, long nowNanos) {
        recent.removeIf(replacement -> nowNanos - replacement.nanos > REMEMBERED_NANOS);
        for (Replacement replacement : recent) {
            if (replacement.open && !replacement.ranges.stream().allMatch(isWell)) {
                replacement.unwellNanos = nowNanos;
            }
            replacement.open = nowNanos - replacement.unwellNanos < proofNanos;
        }
    }

    void onStillSlow(String worker, long nowNanos) {
        for (Replacement replacement : recent) {
            replacement.troubleLasted |= replacement.worker.equals(worker) && nowNanos - replacement.nanos > proofNanos;
        }
    }

    /** The ids of the workers whose replacement is open. */
    Stream<String> open() {
        return recent.stream().filter(replacement -> replacement.open).map(replacement -> replacement.worker);
    }

    /** How many failovers' worth of harm a worker must have done before it is replaced. */
    double price() {
        long passed = recent.stream()
                .filter(replacement -> !replacement.open && !replacement.troubleLasted)
                .count();
        return Math.min(1, FIRST_PRICE * Math.pow(RISE, (double) passed)) * Math.pow(RISE, (double) open().count());
    }

    /** If the same ranges make one machine after another slow, the machines are not at fault. */
    boolean cameWithItsRanges(String worker, List<Range> own, Ailment.Part part) {
        return recent.stream()
                .filter(earlier -> earlier.part == part && !earlier.worker.equals(worker))
                .flatMap(earlier -> earlier.ranges.stream())
                .anyMatch(range -> own.stream().anyMatch(range::overlaps));
    }
}
