package dev.tidewater.engine.protocol;

import dev.tidewater.engine.keyspace.Range;
import dev.tidewater.engine.keyspace.Term;
import dev.tidewater.engine.port.Address;
import java.util.List;
import java.util.Optional;

/**
 * The job as its controller sees it. Figures are as old as each worker's last heartbeat.
 *
 * @param running whether every range has an owner that has taken it up
 * @param problems what an operator should know, one line each
 * @param history the last plans that are over, oldest first
 */
public record JobStatus(
        String job,
        Address controller,
        List<Stage> stages,
        int wantedWorkers,
        Capacity capacity,
        boolean running,
        Plan plan,
        List<Worker> workers,
        List<String> problems,
        List<PastPlan> history) {

    /** Of all stages together. */
    public int partitions() {
        return stages.stream().mapToInt(Stage::partitions).sum();
    }

    /**
     * @param firstPartition the number that the job gives to partition 0 of the topic
     * @param senders the stages that write the topic, if it is internal
     */
    public record Stage(
            String name, String topic, int firstPartition, int partitions, boolean eventTime, List<String> senders) {

        public boolean has(Range range) {
            return range.partition() >= firstPartition && range.partition() < firstPartition + partitions;
        }
    }

    /**
     * The latest plan.
     *
     * @param finished whether its last byte has moved and the workers that it released have been dismissed
     * @param bytesLeft an estimate, until every moving range has begun
     * @param ranges all that it moves, with those that it took over from the plan before; {@code movingRanges} have yet to land
     */
    public record Plan(
            long number,
            String reason,
            long startedMillis,
            boolean finished,
            int movingRanges,
            long bytesLeft,
            int ranges,
            long bytesLanded) {}

    /**
     * For whatever starts machines.
     *
     * @param policy how the job's size is chosen, in words
     * @param wantedMachines how many workers should be running: more than the job wants shortly before a scheduled growth, so
     *     that spares are warm by then, and while released workers still hold state
     */
    public record Capacity(String policy, int wantedMachines, Optional<Scheduled> next) {}

    /** A change of size that is to come. */
    public record Scheduled(long atMillis, int workers) {}

    /** What a worker is for. */
    public enum Role {
        /** Joined, and waiting to be needed. */
        SPARE,
        ACTIVE,
        /** Released; it exits when nobody needs its state. */
        LEAVING,
        /** Being fenced. */
        FAILED
    }

    /** A worker and the ranges that are now its own. */
    public record Worker(
            WorkerInfo info, Term term, Role role, Stance stance, List<RangeStatus> ranges, Counters counters) {}
}
