package dev.tidewater.engine.controller.placement;

import static dev.tidewater.engine.controller.placement.Fleet.RATE_PER_WORKER;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.engine.keyspace.Term;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** On a fleet with 2 TB, what a plan for a few workers moves follows what those hold, however uneven the others are. */
class LocalPlansTest {
    private static final int PARTITIONS = 320;
    private static final double PARTITION_BYTES = 6e9;
    private static final double PARTITION_RATE = 200 * RATE_PER_WORKER / PARTITIONS;
    private static final long BYTES_PER_SECOND = 50_000_000;

    @ParameterizedTest
    @ValueSource(ints = {200, 260, 320})
    void secondsOfABurstOnAThirdOfThePartitionsMoveNothing(int workers) {
        Fleet fleet = withLoadTimes(10, 0, 100, evenFleet(workers));

        assertThat(relieve(fleet, ownersOfFirst(100, fleet), 15).changed()).isEmpty();
        assertThat(fleet.levelOn(workers).moved()).as("by an even plan").isGreaterThan(0.15);
    }

    @ParameterizedTest
    @ValueSource(ints = {200, 260, 320})
    void aLastingOverloadIsTakenFromItsWorkerAndGivenToAFew(int workers) {
        Fleet fleet = withLoadTimes(3, 0, 1, evenFleet(workers).withRatesDifferingBy(0.2));
        Set<Term> behind = ownersOfFirst(1, fleet);

        List<Fleet.Move> moves = relieve(fleet, behind, 120).moves();

        assertThat(moves).hasSizeBetween(1, 16).allMatch(move -> behind.contains(move.from()));
        assertThat(fleet.moved()).isBetween(0.4 / PARTITIONS, 1.0 / workers);
    }

    @Test
    void aRescueWaitsUntilItsBudgetBuysHalfOfItAndThenGoesAllTheWay() {
        Fleet fleet = withLoadTimes(3, 0, 1, evenFleet(320));
        Set<Term> behind = ownersOfFirst(1, fleet);

        assertThat(relieve(fleet, behind, 38).changed()).isEmpty();
        assertThat(secondsToCopy(relieve(fleet, behind, 41), PARTITIONS * PARTITION_BYTES))
                .isLessThanOrEqualTo(2 * 41);
        assertThat(fleet.busiest()).isLessThan(1.15);
    }

    @Test
    void workersWithABacklogAreGivenNothing() {
        Fleet fleet = withLoadTimes(0.1, 1, 20, withLoadTimes(3, 0, 1, evenFleet(320)));
        Term behind = fleet.layout.getFirst().owner();
        Set<Term> busy = ownersOfFirst(20, fleet);

        fleet.adopt(Relief.plan(fleet.holdings(), fleet.workers, Map.of(behind, Long.MAX_VALUE), busy));

        assertThat(fleet.moves()).isNotEmpty().noneMatch(move -> busy.contains(move.to()));
        assertThat(fleet.busiest()).isLessThan(1.25);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5})
    void hotKeysThatShareAWorkerArePartedAtOnce(int seed) {
        Fleet fleet = new Fleet(1, 8 * RATE_PER_WORKER, seed)
                .withPartition(0, 8 * RATE_PER_WORKER, 80e9)
                .rescale(8);
        Term behind = fleet.layout.getFirst().owner();
        IntStream.rangeClosed(1, 3).forEach(key -> fleet.withHotKey(0, key * seed << 23, RATE_PER_WORKER));
        double before = fleet.busiest();

        relieve(fleet, Set.of(behind), 8);

        assertThat(fleet.busiest()).isLessThan(0.55 * before);
        assertThat(secondsToCopy(fleet, 80e9)).isLessThanOrEqualTo(2 * 8);
    }

    @ParameterizedTest
    @ValueSource(ints = {200, 260, 320})
    void replacingAWorkerMovesAboutOneShareThoughOnlyASixteenthOfThePartitionsHasLoad(int workers) {
        Fleet fleet = withLoadTimes(0, 20, PARTITIONS, evenFleet(workers)).loseOne();
        fleet.workers.add(new Term(1000));
        List<Holding> holdings = fleet.holdings();
        List<Placement> even = Planner.balance(holdings, fleet.workers);

        fleet.adopt(new NeededMoves(holdings, fleet.workers).within(BYTES_PER_SECOND, even));

        assertThat(fleet.moved()).isLessThan(1.5 / workers);
        assertThat(fleet.owners()).isEqualTo(workers);
        assertThat(fleet.adopt(even).moved()).as("by an even plan").isGreaterThan(0.05);
    }

    @ParameterizedTest
    @ValueSource(ints = {200, 260, 320})
    void aDrainMovesWhatItsWorkerHeldAndLeavesNobodyBusier(int workers) {
        Fleet fleet = evenFleet(workers).withRatesDifferingBy(0.3);
        double before = fleet.busiest();
        Term drained = fleet.workers.removeLast();
        List<Holding> holdings = fleet.holdings();

        fleet.adopt(new NeededMoves(holdings, fleet.workers)
                .within(BYTES_PER_SECOND, Planner.balance(holdings, fleet.workers)));

        assertThat(fleet.moves()).allMatch(move -> move.from().equals(drained));
        assertThat(fleet.busiest()).isLessThanOrEqualTo(before);
    }

    private static double secondsToCopy(Fleet fleet, double allBytes) {
        return fleet.moved() * allBytes / BYTES_PER_SECOND;
    }

    private static Fleet evenFleet(int workers) {
        return withLoadTimes(1, 0, PARTITIONS, new Fleet(PARTITIONS, 0, 1).withSettledNoise())
                .rescale(workers);
    }

    private static Fleet withLoadTimes(double factor, int from, int until, Fleet fleet) {
        IntStream.range(from, until)
                .forEach(partition -> fleet.withPartition(partition, factor * PARTITION_RATE, PARTITION_BYTES));
        return fleet;
    }

    private static Set<Term> ownersOfFirst(int partitions, Fleet fleet) {
        return fleet.layout.stream()
                .filter(placement -> placement.range().partition() < partitions)
                .map(Placement::owner)
                .collect(Collectors.toSet());
    }

    private static Fleet relieve(Fleet fleet, Set<Term> behind, int seconds) {
        return fleet.adopt(Relief.plan(
                fleet.holdings(),
                fleet.workers,
                behind.stream().collect(Collectors.toMap(worker -> worker, _ -> seconds * BYTES_PER_SECOND)),
                behind));
    }
}
