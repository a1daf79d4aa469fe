package dev.tidewater.engine.controller.placement;

import static dev.tidewater.engine.controller.placement.Fleet.RATE_PER_WORKER;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.engine.keyspace.Slice;
import dev.tidewater.engine.keyspace.Term;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Chains of five orders, during which nothing lands. The first order alone gives 37.5% of the keys to strangers. */
class OvertakingPlansTest {
    private static final double[] PARTS_OF_THE_WAY = {1, 1.0 / 3, 2.0 / 3, 0, 1};

    private final List<Placement> everOwned = new ArrayList<>();

    @ParameterizedTest
    @CsvSource({
        "40, 5, 8, 0.5",
        "40, 8, 5, 0.5",
        "8, 5, 8, 0.55",
        "8, 8, 5, 0.52",
        "320, 200, 320, 0.59",
        "320, 320, 200, 0.6"
    })
    void aChainGivesFewKeysToWorkersThatNeverHadThem(int partitions, int from, int to, double most) {
        Fleet fleet = new Fleet(partitions, Math.min(from, to) * RATE_PER_WORKER, 1)
                .withKeysDifferingBy(0.01)
                .withSettledNoise()
                .rescale(from);
        double toStrangers = 0;
        double handedOver = 0;
        double leastHandedOver = 0;
        for (double part : PARTS_OF_THE_WAY) {
            int size = (int) Math.round(from + part * (to - from));
            leastHandedOver += leastMoved(fleet.workers.size(), size);
            fleet.workers.clear();
            LongStream.range(0, size).mapToObj(Term::new).forEach(fleet.workers::add);
            everOwned.addAll(fleet.layout);
            List<Holding> holdings =
                    fleet.holdings().stream().map(this::withCopies).toList();
            handedOver += fleet.adopt(Planner.balance(holdings, fleet.workers)).moved();
            toStrangers += shareWithStrangers(fleet.layout) / partitions;
            assertThat(fleet.busiest()).isLessThan(1.16);
        }

        assertThat(toStrangers).isLessThan(most);
        assertThat(handedOver).isLessThan(1.15 * leastHandedOver);
    }

    private static double leastMoved(int from, int to) {
        return (double) Math.abs(to - from) / Math.max(from, to);
    }

    /** In partitions, what lies with workers that have never had it. */
    private double shareWithStrangers(List<Placement> layout) {
        int samples = 100;
        double share = 0;
        for (Placement now : layout) {
            List<Placement> own = everOwned.stream()
                    .filter(was ->
                            was.owner().equals(now.owner()) && was.range().overlaps(now.range()))
                    .toList();
            Slice slice = now.range().slice();
            long strange = IntStream.range(0, samples)
                    .map(index -> slice.from() + (int) ((long) slice.width() * index / samples))
                    .filter(hash ->
                            own.stream().noneMatch(was -> was.range().slice().contains(hash)))
                    .count();
            share += (double) strange / samples * slice.width() / Slice.ALL.width();
        }
        return share;
    }

    private Holding withCopies(Holding holding) {
        List<Holding.Copy> copies = everOwned.stream()
                .filter(was -> was.range().overlaps(holding.range()))
                .map(was -> new Holding.Copy(
                        was.range().slice().intersect(holding.range().slice()), was.owner()))
                .toList();
        return new Holding(
                holding.range(), holding.owner(), holding.load(), holding.hotKeys(), holding.bytes(), copies);
    }
}
