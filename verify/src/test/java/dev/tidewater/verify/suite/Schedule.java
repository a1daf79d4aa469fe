package dev.tidewater.verify.suite;

import dev.tidewater.verify.suite.Batch.Kind;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedSet;
import java.util.TreeSet;

/**
 * Decides when each batch starts, and on which cores. It starts nothing itself, and reads no clock.
 *
 * <p>A batch that runs in real time gets a <i>lane</i>: cores on which nothing else runs. The others share the rest. Cores
 * that no lane will need again become shared, and stay so. A machine that is too small to be divided runs one batch at a time.
 */
final class Schedule {
    /** On four or fewer, {@code tidewater up} would choose other settings. */
    static final int CORES_PER_LANE = 5;

    /** A chaos run's ten JVMs need six to catch up after a storm. */
    static final int CORES_FOR_CHAOS = 8;

    private static final int FEWEST_SHARED_CORES = 2;

    /** The long searches have serial stretches, so one core in this many is theirs from the start. */
    private static final int SHARED_ONE_IN = 6;

    /** Besides its test, a simulator's JVM keeps a compiler busy. */
    private static final int CORES_PER_SHARING_BATCH = 2;

    /** Chaos runs and searches take longest. Among the rest, a long source is taken to mean a long run. */
    private static final Comparator<Batch> LONGEST_FIRST = Comparator.comparing((Batch batch) -> !batch.isChaos())
            .thenComparing(batch -> batch.kind() != Kind.SEARCH)
            .thenComparing(batch -> !batch.followsItsCores())
            .thenComparing(batch -> -batch.source().length());

    record Start(Batch batch, List<Integer> cores) {}

    private final int mostLanes;
    private final boolean isDivided;
    private final List<Batch> waiting;
    private final SortedSet<Integer> free = new TreeSet<>();
    private final SortedSet<Integer> shared = new TreeSet<>();
    private final Map<Batch, List<Integer>> lanes = new HashMap<>();
    private final List<Batch> sharing = new ArrayList<>();

    /** @param mostLanes as many as the memory allows, or the user wants. It also limits the batches that share cores. */
    Schedule(List<Integer> cores, int mostLanes, List<Batch> batches) {
        this.mostLanes = mostLanes;
        isDivided = mostLanes > 1 && cores.size() >= CORES_FOR_CHAOS + FEWEST_SHARED_CORES;
        waiting = new ArrayList<>(batches);
        free.addAll(cores);
        if (isDivided) {
            waiting.sort(LONGEST_FIRST);
            share(Math.max(FEWEST_SHARED_CORES, cores.size() / SHARED_ONE_IN));
        }
    }

    /** What is to start now. Ask again after each {@link #ended}. */
    List<Start> next() {
        if (!isDivided) {
            return lanes.isEmpty() && !waiting.isEmpty()
                    ? List.of(openLane(waiting.getFirst(), free.size()))
                    : List.of();
        }
        List<Start> starts = new ArrayList<>();
        for (Batch batch : List.copyOf(waiting)) {
            int cores = batch.isChaos() ? CORES_FOR_CHAOS : CORES_PER_LANE;
            if (batch.needsALane() && lanes.size() < mostLanes && cores <= free.size()) {
                starts.add(openLane(batch, cores));
            }
        }
        share(spareCores());
        int mostSharing = Math.min(mostLanes, shared.size() / CORES_PER_SHARING_BATCH);
        for (Batch batch : List.copyOf(waiting)) {
            if (!batch.needsALane() && sharing.size() < mostSharing) {
                waiting.remove(batch);
                sharing.add(batch);
                starts.add(new Start(batch, sharedCores()));
            }
        }
        return starts;
    }

    void ended(Batch batch) {
        if (!sharing.remove(batch)) {
            free.addAll(lanes.remove(batch));
        }
    }

    boolean isOver() {
        return waiting.isEmpty() && lanes.isEmpty() && sharing.isEmpty();
    }

    /** They only ever grow, so a process that has not heard of the latest is still on no lane. */
    List<Integer> sharedCores() {
        return List.copyOf(shared);
    }

    boolean isSharing(Batch batch) {
        return sharing.contains(batch);
    }

    private Start openLane(Batch batch, int count) {
        List<Integer> cores = free.stream().limit(count).toList();
        cores.forEach(free::remove);
        waiting.remove(batch);
        lanes.put(batch, cores);
        return new Start(batch, cores);
    }

    /** How many of the free cores no lane will need. */
    private int spareCores() {
        if (waiting.stream().anyMatch(Batch::isChaos)) {
            return 0;
        }
        if (waiting.stream().noneMatch(Batch::needsALane)) {
            return free.size();
        }
        int unshared =
                free.size() + lanes.values().stream().mapToInt(List::size).sum();
        int needed = Math.min(mostLanes, unshared / CORES_PER_LANE) * CORES_PER_LANE;
        return Math.min(free.size(), unshared - needed);
    }

    private void share(int count) {
        for (int i = 0; i < count; i++) {
            shared.add(free.removeLast());
        }
    }
}
