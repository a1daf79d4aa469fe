package dev.tidewater.engine.protocol;

import dev.tidewater.engine.keyspace.Range;
import dev.tidewater.engine.keyspace.SharedLogs;
import dev.tidewater.engine.keyspace.StageIds;
import dev.tidewater.engine.keyspace.Term;
import dev.tidewater.engine.port.Address;
import dev.tidewater.engine.protocol.problem.Problem;
import dev.tidewater.engine.protocol.problem.ProblemCode;
import dev.tidewater.engine.wire.Case;
import dev.tidewater.engine.wire.Embedded;
import dev.tidewater.engine.wire.Field;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * The job as its controller sees it. Figures are as old as each worker's last heartbeat.
 *
 * @param running whether every range has an owner that has taken it up
 * @param problems what an operator should know, one line each
 * @param history the last plans that are over, oldest first
 * @param unowned the ranges that no worker has now
 * @param skipped the latest records and timers that operators have skipped
 * @param hotKeys the hottest first
 * @param until present if the job is to end
 * @param gaps as in {@link Vitals}
 */
public record JobStatus(
        @Field(1) String job,
        @Field(2) Address controller,
        @Field(3) List<Stage> stages,
        @Field(4) int wantedWorkers,
        @Field(5) Capacity capacity,
        @Field(6) boolean running,
        @Field(7) Plan plan,
        @Field(8) List<Worker> workers,
        @Field(200) List<Problem> problems,
        @Field(10) List<PastPlan> history,
        @Field(11) List<RangeStatus> unowned,
        @Field(12) List<CallSite> skipped,
        @Field(220) Optional<FeatureStatus> features,
        @Field(1040) List<Vitals.HotKey> hotKeys,
        @Field(1200) Optional<Until> until,
        @Field(1422) List<Gap> gaps) {

    /** All of the job's, with or without an owner. */
    public List<RangeStatus> ranges() {
        return Stream.concat(workers.stream().flatMap(worker -> worker.ranges().stream()), unowned.stream())
                .toList();
    }

    public boolean has(ProblemCode code) {
        return problems.stream().anyMatch(problem -> problem.is(code));
    }

    public JobStatus mapRanges(UnaryOperator<RangeStatus> change) {
        List<Worker> changed = workers.stream()
                .map(it -> new Worker(
                        it.info(),
                        it.term(),
                        it.role(),
                        it.stance(),
                        it.ranges().stream().map(change).toList(),
                        it.counters()))
                .toList();
        return new JobStatus(
                job,
                controller,
                stages,
                wantedWorkers,
                capacity,
                running,
                plan,
                changed,
                problems,
                history,
                unowned.stream().map(change).toList(),
                skipped,
                features,
                hotKeys,
                until,
                gaps);
    }

    /** Of all stages together. */
    public int partitions() {
        return stages.stream().mapToInt(Stage::partitions).sum();
    }

    /**
     * @param senders the stages that write the topic, if it is internal
     * @param allowsOldCounts whether events wait for their keys' old partitions, since a producer may still send there
     * @param sharedLogs as in {@link JobTopology.Input}
     */
    public record Stage(
            @Field(1) String name,
            @Field(2) String topic,
            @Embedded StageIds ids,
            @Field(5) boolean eventTime,
            @Field(6) List<String> senders,
            @Field(value = 380, optional = true) int addedPartitions,
            @Field(value = 381, optional = true) int readFactor,
            @Field(value = 820, optional = true) boolean allowsOldCounts,
            @Field(value = 1160, optional = true) int sharedLogs) {
        public Stage(String name, String topic, StageIds ids, boolean eventTime, List<String> senders) {
            this(name, topic, ids, eventTime, senders, 0, 1, false, 0);
        }

        /** How far a range has come in its own partition, or {@link RangeStatus#UNKNOWN}. */
        public long homeOffsetOf(RangeStatus range) {
            return addedPartitions > 0 && range.sources().isEmpty()
                    ? RangeStatus.UNKNOWN
                    : range.bySource().getFirst().offset();
        }

        public boolean has(Range range) {
            return indexOf(range) >= 0;
        }

        /** The number of the range's partition in the stage. */
        public int indexOf(Range range) {
            return ids.indexOf(range.partition());
        }

        public int partitions() {
            return ids.partitions();
        }

        public SharedLogs logs() {
            return new SharedLogs(partitions(), sharedLogs > 0 ? sharedLogs : partitions());
        }

        /** As {@link JobTopology#firstInLogOf}. */
        public int firstInLogOf(int partition) {
            return sharedLogs > 0 ? ids.idOf(logs().firstIn(logs().logOf(ids.indexOf(partition)))) : partition;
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
            @Field(1) long number,
            @Field(2) String reason,
            @Field(3) long startedMillis,
            @Field(4) boolean finished,
            @Field(5) int movingRanges,
            @Field(6) long bytesLeft,
            @Field(7) int ranges,
            @Field(8) long bytesLanded) {}

    /**
     * For whatever starts machines.
     *
     * @param policy how the job's size is chosen, in words
     * @param wantedMachines how many workers should be running: more than the job wants shortly before a scheduled growth, so
     *     that spares are warm by then, and while released workers still hold state
     */
    public record Capacity(
            @Field(1) String policy,
            @Field(2) int wantedMachines,
            @Field(3) Optional<Scheduled> next) {}

    /** A change of size that is to come. */
    public record Scheduled(
            @Field(1) long atMillis, @Field(2) int workers) {}

    /** What a worker is for. */
    public enum Role {
        /** Joined, and waiting to be needed. */
        @Case(1)
        SPARE,
        @Case(2)
        ACTIVE,
        /** Released; it exits when nobody needs its state. */
        @Case(3)
        LEAVING,
        /** Being fenced. */
        @Case(4)
        FAILED
    }

    /** A worker and the ranges that are now its own. */
    public record Worker(
            @Field(1) WorkerInfo info,
            @Field(2) Term term,
            @Field(3) Role role,
            @Field(4) Readiness stance,
            @Field(5) List<RangeStatus> ranges,
            @Field(6) Counters counters) {}
}
