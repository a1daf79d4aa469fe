package dev.tidewater.engine.keyspace;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * The table of a job's partition ids. An id stands for one Kafka partition of one stage's input, and a {@link Range}'s partition
 * is such an id. Ids are in checkpoints and in the topics between stages, so an id keeps its meaning for as long as the job runs.
 *
 * <p>A new job numbers its stages' partitions one after another. A partition that is appended later takes the next free id, whatever
 * its stage. A stage that an upgrade adds takes the next free ids too, and those of a stage that it drops are never used again. So a stage's
 * ids need not be consecutive, and there may be gaps:
 *
 * <pre>
 * id         0  1  2  3  4 | 5  6
 * stage      0  0  1  1  1 | 0  2
 * index      0  1  0  1  2 | 2  0
 * </pre>
 */
public final class PartitionIds {
    /** Far more than a Kafka cluster can have. It keeps a damaged count from exhausting the heap. */
    private static final int MAX_PARTITIONS = 1 << 22;

    /**
     * Marks the id of a partition that is no key's {@linkplain PartitionHistory home}. The bits below have its stage's first id and its index. A
     * stage's number would not do, since workers of a former graph still report such ids.
     */
    private static final int ADDED = 1 << 30;

    private static final int INDEX_BITS = 14;

    private final List<StageIds> stages = new ArrayList<>();
    private final int[] stageById;
    private final int[] indexById;

    /**
     * @param counts of each stage's partitions, appended ones included
     * @param appendedIds for each stage, the ids of the partitions that it has gained since the job was created
     */
    public PartitionIds(List<Integer> counts, List<List<Integer>> appendedIds) {
        this(counts, appendedIds, Collections.nCopies(counts.size(), Optional.empty()), 0);
    }

    /**
     * @param firstIds for each stage, its first id, unless that follows the ids that the stage before it began with
     * @param droppedIds how many belong to no stage any more
     */
    public PartitionIds(
            List<Integer> counts, List<List<Integer>> appendedIds, List<Optional<Integer>> firstIds, int droppedIds) {
        if (droppedIds < 0 || droppedIds > MAX_PARTITIONS) {
            throw new IllegalArgumentException("a job cannot have dropped " + droppedIds + " partitions");
        }
        int first = 0;
        int total = droppedIds;
        for (int stage = 0; stage < counts.size(); stage++) {
            first = firstIds.get(stage).orElse(first);
            StageIds ids = new StageIds(first, counts.get(stage), appendedIds.get(stage));
            if (ids.partitions() < ids.appendedIds().size() || ids.partitions() > MAX_PARTITIONS - total) {
                throw new IllegalArgumentException(
                        "stage " + stage + " cannot have " + ids.partitions() + " partitions");
            }
            stages.add(ids);
            first += ids.originalPartitions();
            total += ids.partitions();
        }
        stageById = new int[total];
        indexById = new int[total];
        Arrays.fill(stageById, -1);
        for (int stage = 0; stage < stages.size(); stage++) {
            enter(stage);
        }
    }

    /** Those of a new job, given the number of partitions of each stage. */
    public static PartitionIds consecutive(List<Integer> counts) {
        return new PartitionIds(counts, Collections.nCopies(counts.size(), List.of()));
    }

    private void enter(int stage) {
        StageIds ids = stages.get(stage);
        int previous = -1;
        for (int index = 0; index < ids.partitions(); index++) {
            int id = ids.idOf(index);
            if (id <= previous || id >= count() || stageById[id] >= 0) {
                throw new IllegalArgumentException(
                        "partition " + index + " of stage " + stage + " cannot have id " + id);
            }
            stageById[id] = stage;
            indexById[id] = index;
            previous = id;
        }
    }

    /** How many ids have ever been given out, which is also the next free one. */
    public int count() {
        return stageById.length;
    }

    /** Whether an id stands for a partition of one of the present stages. */
    public boolean has(int id) {
        return id >= 0 && id < count() && stageById[id] >= 0;
    }

    /** Those of the present stages, ascending. */
    public IntStream all() {
        return IntStream.range(0, count()).filter(this::has);
    }

    public List<StageIds> stages() {
        return Collections.unmodifiableList(stages);
    }

    public StageIds ofStage(int stage) {
        return stages.get(stage);
    }

    public int idOf(int stage, int index) {
        return stages.get(stage).idOf(index);
    }

    /**
     * As {@link #idOf}, but also for a partition that the stage's topic has gained. That has no ranges and no row in the table, and its id
     * is never stored.
     */
    public int idOfSource(int stage, int index) {
        return idOfSource(stages.get(stage), index);
    }

    /** The same for whoever has only that stage's row. */
    public static int idOfSource(StageIds row, int index) {
        if (index < row.partitions()) {
            return row.idOf(index);
        }
        if (index >= 1 << INDEX_BITS || row.idOf(0) >= ADDED >> INDEX_BITS) {
            throw new IllegalArgumentException(
                    "the stage of partition " + row.idOf(0) + " cannot follow its topic to partition " + index);
        }
        return ADDED | (row.idOf(0) << INDEX_BITS) | index;
    }

    public int stageOf(int id) {
        return stageById[id >= ADDED ? (id - ADDED) >> INDEX_BITS : id];
    }

    /** The partition's number in its stage. That is also its number in Kafka, unless the stage has {@link SharedLogs}. */
    public int indexOf(int id) {
        return id >= ADDED ? id & ((1 << INDEX_BITS) - 1) : indexById[id];
    }

    /** The same keys, as a table with the same stages and partitions numbers them. */
    public Range translate(Range range, PartitionIds other) {
        int id = range.partition();
        return new Range(other.idOf(stageOf(id), indexOf(id)), range.slice());
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof PartitionIds ids && stages.equals(ids.stages) && count() == ids.count();
    }

    @Override
    public int hashCode() {
        return stages.hashCode();
    }

    @Override
    public String toString() {
        return stages.toString();
    }
}
