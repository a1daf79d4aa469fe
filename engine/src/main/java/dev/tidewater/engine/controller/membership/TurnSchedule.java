package dev.tidewater.engine.controller.membership;

import dev.tidewater.engine.keyspace.Term;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Spreads the partitions that each worker gains over a few turns. A range's events nearly all miss until its keys' briefs have come. If a
 * worker's ranges all began together they would share the link, and all of them would miss for the whole time that the briefs take.
 */
final class TurnSchedule {
    /** The last turn ends by then, which leaves room within the five seconds in which workers are to carry their shares. */
    private static final Duration ALL_TURNS = Duration.ofMillis(3500);

    private static final int MAX_TURNS = 5;

    /** A handover itself takes longer. */
    private static final Duration MIN_TURN = Duration.ofMillis(50);

    /** @param canWait whether its partition may have any turn but the first */
    record Transfer(int partition, Term from, Term to, long bytes, boolean canWait) {}

    private record Slot(Term worker, int turn) {}

    private final Map<Slot, Long> received = new HashMap<>();
    private final Map<Slot, Long> sent = new HashMap<>();

    private TurnSchedule() {}

    /**
     * By partition, since its ranges may be split and joined, and a new epoch needs all of its predecessors closed.
     *
     * @param bytesPerSecond at which briefs are copied. They are no larger than the state, so small ranges get short turns.
     */
    static Map<Integer, Duration> delaysOf(List<Transfer> transfers, long bytesPerSecond) {
        int turns = turnsFor(transfers);
        TurnSchedule schedule = new TurnSchedule();
        Map<Integer, Integer> turnByPartition = new TreeMap<>();
        transfers.stream()
                .collect(Collectors.groupingBy(Transfer::partition, TreeMap::new, Collectors.toList()))
                .values()
                .stream()
                .sorted(Comparator.<List<Transfer>, Boolean>comparing(
                                group -> group.getFirst().canWait())
                        .thenComparingLong(group ->
                                -group.stream().mapToLong(Transfer::bytes).sum()))
                .forEachOrdered(group -> turnByPartition.put(
                        group.getFirst().partition(),
                        schedule.place(group, group.getFirst().canWait() ? turns : 1)));
        long mostBytes = schedule.received.values().stream().reduce(0L, Math::max);
        long turnMillis = Math.min(1000 * mostBytes / bytesPerSecond, ALL_TURNS.toMillis() / turns);
        Map<Integer, Duration> delays = new TreeMap<>();
        turnByPartition.forEach((partition, turn) -> {
            if (turn > 0 && turnMillis >= MIN_TURN.toMillis()) {
                delays.put(partition, Duration.ofMillis(turn * turnMillis));
            }
        });
        return delays;
    }

    private static int turnsFor(List<Transfer> transfers) {
        return transfers.stream()
                .collect(Collectors.groupingBy(
                        Transfer::to, Collectors.mapping(Transfer::partition, Collectors.toSet())))
                .values()
                .stream()
                .mapToInt(partitions -> Math.min(partitions.size(), MAX_TURNS))
                .max()
                .orElse(1);
    }

    /** Takes the turn in which the new owners have least to do; and of those, the old owners. */
    private int place(List<Transfer> group, int turns) {
        int best = IntStream.range(0, turns)
                .boxed()
                .min(Comparator.<Integer>comparingLong(turn -> group.stream()
                                .mapToLong(it -> received.getOrDefault(new Slot(it.to(), turn), 0L))
                                .sum())
                        .thenComparingLong(turn -> group.stream()
                                .mapToLong(it -> sent.getOrDefault(new Slot(it.from(), turn), 0L))
                                .sum()))
                .orElseThrow();
        for (Transfer transfer : group) {
            received.merge(new Slot(transfer.to(), best), transfer.bytes(), Long::sum);
            sent.merge(new Slot(transfer.from(), best), transfer.bytes(), Long::sum);
        }
        return best;
    }
}
