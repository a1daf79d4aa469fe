package dev.tidewater.engine.worker.task;

import dev.tidewater.api.Partitioner;
import dev.tidewater.api.Stage;
import dev.tidewater.engine.journal.JournalRecord;
import dev.tidewater.engine.keyspace.Keys;
import dev.tidewater.engine.keyspace.PartitionHistory;
import dev.tidewater.engine.keyspace.Source;
import dev.tidewater.engine.port.Loop;
import dev.tidewater.engine.protocol.JobTopology;
import dev.tidewater.engine.protocol.ReadAnswer;
import dev.tidewater.engine.storage.checkpoint.AddedSource;
import dev.tidewater.engine.storage.checkpoint.Checkpoint;
import dev.tidewater.engine.storage.checkpoint.FutureRecord;
import dev.tidewater.engine.storage.checkpoint.LeaderEpochEnd;
import dev.tidewater.engine.storage.checkpoint.StateNote;
import dev.tidewater.engine.storage.schema.UndeclaredStates;
import dev.tidewater.engine.worker.commit.ChangedCells;
import dev.tidewater.engine.worker.commit.Committer;
import dev.tidewater.engine.worker.input.InputQueue;
import dev.tidewater.engine.worker.input.RangeInput;
import dev.tidewater.engine.worker.lsm.RangeManifest;
import dev.tidewater.engine.worker.migration.RangeState;
import dev.tidewater.engine.worker.order.RangePosition;
import dev.tidewater.engine.worker.order.TableGate;
import dev.tidewater.engine.worker.state.KeyHandle;
import dev.tidewater.engine.worker.term.TermContext;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/** Seals one epoch's section of each commit, and knows where the range stood at the last that was sealed and the last that counts. */
public final class RangeCheckpoints {
    private final TermContext termContext;
    private final Committer committer;
    private final Loop loop;
    private final RangePosition position;
    private final @Nullable SentPosition sent;
    private final InputQueue home;
    private final RangeInput input;
    private final RangeState state;
    private final ChangedCells changes;
    private final TableGate tables;
    private final UndeclaredStates.OfRange undeclared;
    private final boolean isBetweenStages;
    private final Partitioner partitioner;
    private final PartitionHistory history;
    private final int homeIndex;
    private final StoredPosition stored = new StoredPosition();

    /** The nonces of the skips of timers since the last commit was sealed. */
    private final List<Long> skippedTimers = new ArrayList<>();

    private Checkpoint sealed;
    private Checkpoint counted;
    private long sealedWatermark;
    private long countedWatermark;

    RangeCheckpoints(
            TaskContext taskContext,
            Checkpoint start,
            RangePosition position,
            @Nullable SentPosition sent,
            RangeState state,
            ChangedCells changes,
            TableGate tables,
            UndeclaredStates.OfRange undeclared) {
        this.termContext = taskContext.termContext();
        this.committer = taskContext.committer();
        this.loop = termContext.ports().loop();
        this.position = position;
        this.sent = sent;
        this.home = position.home();
        this.input = position.input();
        this.state = state;
        this.changes = changes;
        this.tables = tables;
        this.undeclared = undeclared;
        int partition = start.range().partition();
        Stage<?, ?> stage = taskContext.stages().of(partition).stage();
        JobTopology layout = taskContext.inputs().layout();
        this.isBetweenStages = stage.isInternal();
        this.partitioner = stage.partitioner();
        this.history = layout.inputs().get(layout.stageOf(partition)).history().asOf(start.epoch());
        this.homeIndex = layout.ids().indexOf(partition);
        this.sealed = start;
        this.counted = start;
        this.sealedWatermark = start.watermark();
        this.countedWatermark = start.watermark();
    }

    /** As of the last commit sealed, without its lineage. */
    public Checkpoint sealed() {
        return sealed;
    }

    /** As of the last commit that counts, without its lineage. */
    Checkpoint counted() {
        return counted;
    }

    /** The highest that its calls have seen in a sealed commit. With several sources, a checkpoint's can be higher. */
    long sealedWatermark() {
        return sealedWatermark;
    }

    /** The same for a commit that counts. */
    long countedWatermark() {
        return countedWatermark;
    }

    /** As of the last commit sealed. */
    Checkpoint latest() {
        return state.lineage().describe(sealed);
    }

    /** The latest checkpoint that needs no journal. There is none until it has saved what it inherited. */
    public Optional<Checkpoint> stored() {
        return stored.find(sealed, state.lineage());
    }

    /** With the offsets that it has processed up to, sealed or not. */
    Checkpoint reached() {
        return sealed.advancedTo(position.offset(), sealed.source().watermark()).advancedBy(position.advances());
    }

    /** Where its sources must be read again from, if what is queued is dropped. */
    Checkpoint rereadFrom() {
        return sealed.advancedTo(
                        position.offset(), home.resumePoint().watermark().millis())
                .withReadEnds(home.readEnds().stream())
                .advancedBy(position.advances());
    }

    /** Whether a commit that counts covers every event that it has processed. */
    boolean isAllCounted() {
        return position.offset() == counted.offset()
                && position.advances().stream()
                        .allMatch(advance ->
                                advance.offset() == counted.in(advance.source()).offset());
    }

    /**
     * Labels what a key's state gives now with the input that it reflects, or with the part of that which counts.
     *
     * @param asSent the key as a sender would write it
     */
    public ReadAnswer answer(Optional<byte[]> view, KeyHandle key, byte[] asSent, boolean countedOnly) {
        ReadAnswer answer = answerAt(countedOnly ? counted : reached(), view, key.bytes());
        return sent == null ? answer : sent.label(answer, key, asSent, countedOnly);
    }

    /** The same for any key and its cells, as of the last commit sealed. The function is thread-safe. */
    public BiFunction<byte[], byte[], ReadAnswer> sealedAnswers() {
        Checkpoint commit = sealed;
        BiFunction<ReadAnswer, byte[], ReadAnswer> labels =
                sent == null ? (answer, _) -> answer : sent.labelsAt(commit);
        return (key, cells) -> labels.apply(answerAt(commit, Optional.of(cells), key), key);
    }

    /** It names the partition to which a sender would write the key now, which need not be its home once the topic has grown. */
    private ReadAnswer answerAt(Checkpoint point, Optional<byte[]> view, byte[] key) {
        int hash = Keys.hash(key);
        ReadAnswer answer = new ReadAnswer(view, point.epoch(), point.offsetOf(hash));
        if (isBetweenStages || partitioner == Partitioner.NONE) {
            return answer;
        }
        Source latest = history.laneOf(partitioner, key, 0, key.length).source();
        return point.added().stream().map(AddedSource::source).anyMatch(latest::equals)
                ? answer.at(latest.partition(), point.in(latest).offsetOf(hash))
                : answer.at(homeIndex, answer.offset());
    }

    /** The next offset of the range's own input for one key, sealed or not. */
    long offsetOf(int hash) {
        return Math.max(position.offset(), sealed.offsetOf(hash));
    }

    /** The commit that holds a key's last call, or 0 if that is known to count. */
    public long lastCommitOf(KeyHandle key) {
        return changes.lastCommitOf(key);
    }

    public boolean hasUnsealedWrites() {
        return !changes.isEmpty();
    }

    void onTimerSkipped(List<Long> nonces) {
        skippedTimers.addAll(nonces);
    }

    /** @param hadEvents whether it has processed any since the last call */
    void commitSoonIfAdvanced(boolean hadEvents) {
        boolean hasMoved = position.offset() != sealed.offset();
        if ((hasMoved && (hadEvents || !isBetweenStages))
                || input.hasAdvancedSince(sealed)
                || !changes.isEmpty()
                || input.awaitsCommit()
                || unsealedFutureRecord().isPresent()) {
            committer.commitSoon();
        } else if (hasMoved) {
            committer.commitOffsets();
        }
    }

    /** Empty if the commit has nothing to say of this range. */
    Optional<JournalRecord.Section> seal(long commit, long seekOffset) {
        long offset = position.offset();
        if (offset < sealed.offset()) {
            throw new IllegalStateException(
                    sealed.range() + " would commit offset " + offset + " after " + sealed.offset());
        }
        long watermark = position.homeWatermark();
        long seenWatermark = position.watermark();
        List<AddedSource.Advance> added = unsealedAdvances();
        List<LeaderEpochEnd> readEnds = home.readEnds();
        boolean firstSight = sealed.source().readEnds().isEmpty() && !readEnds.isEmpty();
        Optional<FutureRecord> future = unsealedFutureRecord();
        restateIfNeededAt(offset);
        if (offset == sealed.offset()
                && watermark == sealed.source().watermark()
                && added.isEmpty()
                && changes.isEmpty()
                && !firstSight
                && !tables.hasNews()
                && future.isEmpty()) {
            sealed = input.withAppendTimes(sealed);
            return Optional.empty();
        }
        List<Long> skipped = List.copyOf(skippedTimers);
        skippedTimers.clear();
        Checkpoint before = sealed;
        List<StateNote> notes = undeclared.drain();
        if (!notes.isEmpty()) {
            // The controller learns of undeclared state from restatements, and must know of it before an upgrade.
            committer.afterNextCommit(committer::restateSoon);
        }
        byte[] groups = changes.drain();
        JournalRecord.Section section = new JournalRecord.Section(
                sealed.epoch(),
                offset,
                watermark,
                groups,
                readEnds,
                skipped,
                future,
                notes,
                added,
                tables.sealBroadcastPast(),
                tables.confirmation(),
                tables.sweptDeletionMillis() > sealed.sweptDeletionMillis() ? tables.sweptDeletionMillis() : 0,
                sent == null
                        ? Optional.empty()
                        : sent.seal(!sealed.source().leads().isEmpty()));
        sealed = input.withAppendTimes(section.applyTo(sealed));
        sealedWatermark = seenWatermark;
        if (groups.length > 0) {
            termContext.localFiles().uploadPace().onChanges(groups.length);
            state.lineage()
                    .add(new RangeManifest.Change(
                            commit, seekOffset, termContext.counters().journalBytes, loop.nanos(), groups));
            state.ancestry().onChanges(groups);
            stored.onChange(commit, before, state.lineage());
        }
        boolean beforeLanding = groups.length > 0 && !state.hasLanded();
        committer.afterNextCommit(() -> {
            counted = counted.advancedTo(offset, watermark).advancedBy(added);
            countedWatermark = seenWatermark;
            changes.onCounted(commit);
            termContext.counters().commitsBeforeLanding += beforeLanding ? 1 : 0;
        });
        return Optional.of(section);
    }

    private void restateIfNeededAt(long offset) {
        // Only restatements carry it. An earlier time is still true of a later offset.
        long unreadSinceMillis = home.unreadSinceMillis(offset);
        // Nor may a row be committed before the place of its tombstone is.
        boolean hasNewTombstones = home.pendingTombstones(offset).isPresent()
                && !home.pendingTombstones(offset).equals(sealed.source().pendingTombstones());
        if (hasNewTombstones || (sealed.source().unreadSinceMillis() == 0 && unreadSinceMillis != 0)) {
            committer.restateSoon();
        }
    }

    private List<AddedSource.Advance> unsealedAdvances() {
        if (sealed.added().isEmpty()) {
            return List.of();
        }
        List<AddedSource.Advance> news = new ArrayList<>(position.advances());
        news.removeIf(advance -> !advance.isNewsTo(sealed.positionIn(advance.source())));
        return news;
    }

    private Optional<FutureRecord> unsealedFutureRecord() {
        return home.futureRecord()
                .filter(record -> !sealed.source().futureRecords().contains(record));
    }
}
