package dev.tidewater.engine.protocol;

import dev.tidewater.engine.keyspace.Epoch;
import dev.tidewater.engine.keyspace.Growth;
import dev.tidewater.engine.keyspace.GrowthCut;
import dev.tidewater.engine.port.TopicId;
import dev.tidewater.engine.storage.checkpoint.Checkpoint;
import dev.tidewater.engine.storage.checkpoint.InputPast;
import dev.tidewater.engine.storage.schema.SchemaVerdict;
import dev.tidewater.engine.wire.Field;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * What the control log says about the topic that one stage reads. Partitions are numbered as Kafka numbers them.
 *
 * @param topicId the topic that the offsets of current epochs belong to
 * @param unread the partitions from which a new job has consumed nothing, with the offsets that it is to start at
 * @param truncated the partitions that have lost records which the job had read; nobody reads them until they are reset
 * @param resets oldest first; each partition's latest, and others for as long as an epoch from before one is remembered
 * @param backlogEnds where the partitions that had records ended when the job began to read this topic. What compaction has
 *     removed before there was never the job's to count
 * @param awaits the stages, senders first, that must catch up before this one may process anything. There are none once they have
 * @param lateEnds for a topic between stages, the offsets before which an operator has said to drop the bad records that are late
 * @param tableLoad present for a table that the job has read from its start
 * @param verdicts on schemas that the job does not know
 * @param loadsVersions whether late records before its backlog's ends keep their own times
 * @param growths the steps in which the topic has gained partitions since the job began, oldest first
 * @param countsKnownUpTo an operator has said that the job has missed no number of partitions below this one
 * @param countUsedByAll an operator has said that no producer goes by fewer partitions than this any more
 * @param takesTurns whether its stage may hold records until their turns before a broadcast lookup. It stays so if an upgrade removes the table
 * @param recordedPast see {@link #past}
 * @param pendingCuts those of the growths that a leader has seen and the job has yet to follow, oldest first
 */
public record InputState(
        @Field(1) TopicId topicId,
        @Field(2) List<Position> unread,
        @Field(3) List<Integer> truncated,
        @Field(4) List<Reset> resets,
        @Field(5) List<Position> backlogEnds,
        @Field(47) List<Integer> awaits,
        @Field(162) List<Position> lateEnds,
        @Field(210) Optional<TableLoad> tableLoad,
        @Field(250) List<SchemaVerdict> verdicts,
        @Field(value = 251, optional = true) boolean loadsVersions,
        @Field(380) List<Growth> growths,
        @Field(value = 700, optional = true) int countsKnownUpTo,
        @Field(value = 820, optional = true) int countUsedByAll,
        @Field(value = 920, optional = true) boolean takesTurns,
        @Field(110) Optional<InputPast> recordedPast,
        @Field(940) List<GrowthCut> pendingCuts) {
    public InputState(TopicId topicId, List<Position> unread, List<Integer> truncated, List<Reset> resets) {
        this(
                topicId,
                unread,
                truncated,
                resets,
                List.of(),
                List.of(),
                List.of(),
                Optional.empty(),
                List.of(),
                false,
                List.of(),
                0,
                0,
                false,
                Optional.empty(),
                List.of());
    }

    /** An offset in one partition. */
    public record Position(
            @Field(1) int partition, @Field(2) long offset) {}

    /**
     * Keys of a partition whose next offset is at least {@code from}, and below {@code until}, go on at {@code to} instead.
     *
     * @param firstEpoch it applies where an epoch before this hands over to one that is not. Its plan gave every range of
     *     the partition a new epoch, so each key passes that point exactly once, however its range is later cut or joined.
     * @param millis the time of day when it was ordered, or 0
     */
    public record Reset(
            @Field(1) int partition,
            @Field(2) Epoch firstEpoch,
            @Field(3) long from,
            @Field(4) long until,
            @Field(5) long to,
            @Field(value = 920, optional = true) long millis) {
        public boolean liesBetween(Epoch predecessor, Epoch successor) {
            return predecessor.compareTo(firstEpoch) < 0 && successor.compareTo(firstEpoch) >= 0;
        }

        /** Whether other records may have the offsets that were read. Any other reset only skips forward in the same log. */
        public boolean rewinds() {
            return until == Long.MAX_VALUE;
        }

        /** To pass over deleted records is not to accept a lost tail, so the log beyond them must still be the one that was seen. */
        Checkpoint applyTo(Checkpoint closing) {
            return closing.withOffsets(this::apply)
                    .withReadEnds(closing.source().readEnds().stream().filter(end -> end.offset() > until));
        }

        long apply(long offset) {
            return offset >= from && offset < until ? to : offset;
        }
    }

    public static InputState of(TopicId topicId) {
        return new InputState(topicId, List.of(), List.of(), List.of());
    }

    /** Whether a partition has been reset since an epoch was made, so that its offsets may now be those of other records. */
    public boolean hasBeenResetSince(int partition, Epoch epoch) {
        return resets.stream()
                .anyMatch(reset -> reset.partition() == partition && epoch.compareTo(reset.firstEpoch()) < 0);
    }

    /** Names a partition's latest reset, or is 0 if it has had none. */
    public long lastResetOf(int partition) {
        long last = 0;
        for (Reset reset : resets) {
            last = reset.partition == partition ? reset.firstEpoch.number() : last;
        }
        return last;
    }

    public InputState withUnread(List<Position> positions) {
        return edited(copy -> copy.unread = List.copyOf(positions));
    }

    public InputState withTruncated(List<Integer> partitions) {
        return edited(copy -> copy.truncated = List.copyOf(partitions));
    }

    public InputState withBacklogEnds(List<Position> positions) {
        return edited(copy -> copy.backlogEnds = List.copyOf(positions));
    }

    public InputState withAwaits(List<Integer> stages) {
        return edited(copy -> copy.awaits = List.copyOf(stages));
    }

    public InputState withLateEnds(List<Position> positions) {
        return edited(copy -> copy.lateEnds = List.copyOf(positions));
    }

    public InputState withTableLoad(Optional<TableLoad> load) {
        return edited(copy -> copy.tableLoad = load);
    }

    public InputState withVerdicts(List<SchemaVerdict> all) {
        return edited(copy -> copy.verdicts = List.copyOf(all));
    }

    public InputState withLoadsVersions(boolean loads) {
        return edited(copy -> copy.loadsVersions = loads);
    }

    public InputState withGrowths(List<Growth> steps) {
        return edited(copy -> copy.growths = List.copyOf(steps));
    }

    public InputState withPendingCuts(List<GrowthCut> cuts) {
        return edited(copy -> copy.pendingCuts = List.copyOf(cuts));
    }

    public InputState withCountsKnownUpTo(int count) {
        return edited(copy -> copy.countsKnownUpTo = count);
    }

    public InputState withCountUsedByAll(int count) {
        return edited(copy -> copy.countUsedByAll = count);
    }

    public InputPast past() {
        return recordedPast.orElse(InputPast.UNKNOWN);
    }

    /** Ticks from before this time say nothing of a record, since it may have taken the offset of one that was lost under the same leader epoch. */
    public long ticksCountFromMillis(int partition, long offset) {
        return resets.stream()
                .filter(reset -> reset.partition == partition && reset.rewinds() && offset >= reset.to)
                .mapToLong(Reset::millis)
                .max()
                .orElse(Long.MIN_VALUE);
    }

    public InputState takingTurns() {
        return edited(copy -> copy.takesTurns = true);
    }

    public InputState withPast(InputPast past) {
        return edited(copy -> copy.recordedPast = past.ifAny());
    }

    /**
     * When the load of a stage that streams wait for began. One that an earlier build created has no record of its own.
     *
     * @param createdMillis see {@link JobTopology#createdMillis}
     */
    public Optional<Long> loadStartMillis(long createdMillis) {
        long startedMillis =
                Math.max(createdMillis, tableLoad.map(TableLoad::startedMillis).orElse(0L));
        return past().loadStartMillis().or(() -> Optional.of(startedMillis).filter(millis -> millis > 0));
    }

    /** Without what the formats of a job's feature level have no place for. */
    public InputState asStoredIn(JobTopology job) {
        return job.has(Feature.TABLE_RECORDS) ? this : withPast(InputPast.UNKNOWN);
    }

    /** For a stream that need not wait for its tables any longer. */
    public InputState begun() {
        return withAwaits(List.of()).withPast(past().withBegun(true));
    }

    /** Whether nothing more is sent by the numbers from before a growth. The first growth is generation 1. */
    public boolean haveAllProducersReached(int generation) {
        return growths.get(generation - 1).partitions() <= countUsedByAll;
    }

    public List<TableLoad.Preload> preloads() {
        return tableLoad.map(TableLoad::preloads).orElse(List.of());
    }

    public Optional<TableLoad.Preload> preloadOf(int partition) {
        return preloads().isEmpty() ? Optional.empty() : Optional.of(preloads().get(partition));
    }

    /** Whether the stage's ranges are between their last epochs from before a growth and their first after it. */
    public boolean isGrowing() {
        return !growths.isEmpty() && growths.getLast().awaitsStarts();
    }

    public boolean dropsLateAt(int partition, long offset) {
        return lateEnds.stream().anyMatch(end -> end.partition() == partition && offset < end.offset());
    }

    public long backlogEndOf(int partition) {
        for (Position end : backlogEnds) {
            if (end.partition() == partition) {
                return end.offset();
            }
        }
        return 0;
    }

    private InputState edited(Consumer<Copy> edit) {
        Copy copy = new Copy();
        edit.accept(copy);
        return copy.toState();
    }

    /** The fields that change by themselves. */
    private final class Copy {
        List<Position> unread = unread();
        List<Integer> truncated = truncated();
        List<Position> backlogEnds = backlogEnds();
        List<Integer> awaits = awaits();
        List<Position> lateEnds = lateEnds();
        Optional<TableLoad> tableLoad = tableLoad();
        List<SchemaVerdict> verdicts = verdicts();
        boolean loadsVersions = loadsVersions();
        List<Growth> growths = growths();
        int countsKnownUpTo = countsKnownUpTo();
        int countUsedByAll = countUsedByAll();
        boolean takesTurns = takesTurns();
        Optional<InputPast> recordedPast = recordedPast();
        List<GrowthCut> pendingCuts = pendingCuts();

        InputState toState() {
            return new InputState(
                    topicId,
                    unread,
                    truncated,
                    resets,
                    backlogEnds,
                    awaits,
                    lateEnds,
                    tableLoad,
                    verdicts,
                    loadsVersions,
                    growths,
                    countsKnownUpTo,
                    countUsedByAll,
                    takesTurns,
                    recordedPast,
                    pendingCuts);
        }
    }
}
