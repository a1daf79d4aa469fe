package dev.tidewater.node.drill;

import dev.tidewater.adapters.runtime.LowPriority;
import dev.tidewater.engine.controller.placement.Holding;
import dev.tidewater.engine.controller.placement.Placement;
import dev.tidewater.engine.controller.placement.Planner;
import dev.tidewater.engine.keyspace.LoadBuckets;
import dev.tidewater.engine.keyspace.Range;
import dev.tidewater.engine.keyspace.Slice;
import dev.tidewater.engine.keyspace.Term;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Plans for a made-up job. A JVM's first plan takes four times as long as its second, and that of a controller which has
 * just taken over would otherwise be a real one.
 */
public final class PlannerDrill {
    private static final int PARTITIONS = 260;
    private static final int[] FLEETS = {200, 320, 200, 220};
    private static final long PARTITION_BYTES = 1L << 32;
    private static final long PARTITION_RATE = 10_000;

    private PlannerDrill() {}

    public static void run() {
        LowPriority.forThisThread();
        List<Holding> holdings = IntStream.range(0, PARTITIONS)
                .mapToObj(partition -> new Holding(new Range(partition, Slice.ALL), Optional.empty(), List.of(), 0))
                .toList();
        for (int workers : FLEETS) {
            holdings = Planner.balance(holdings, terms(workers)).stream()
                    .map(PlannerDrill::measured)
                    .toList();
        }
        Planner.rehome(holdings, terms(FLEETS[0]));
    }

    private static List<Term> terms(int count) {
        return LongStream.rangeClosed(1, count).mapToObj(Term::new).toList();
    }

    private static Holding measured(Placement placement) {
        double share = (double) placement.range().slice().width() / Slice.ALL.width();
        long bucketRate = Math.round(share * PARTITION_RATE / LoadBuckets.COUNT);
        return new Holding(
                placement.range(),
                Optional.of(placement.owner()),
                Collections.nCopies(LoadBuckets.COUNT, bucketRate),
                Math.round(share * PARTITION_BYTES));
    }
}
