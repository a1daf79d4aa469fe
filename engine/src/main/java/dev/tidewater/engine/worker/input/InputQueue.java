package dev.tidewater.engine.worker.input;

import dev.tidewater.engine.keyspace.PreloadOffsets;
import dev.tidewater.engine.keyspace.Range;
import dev.tidewater.engine.keyspace.SourceFilter;
import dev.tidewater.engine.port.Records;
import dev.tidewater.engine.protocol.ArrivalTimes;
import dev.tidewater.engine.protocol.CallSite;
import dev.tidewater.engine.protocol.RangeStatus;
import dev.tidewater.engine.protocol.SourceStatus;
import dev.tidewater.engine.protocol.Wait;
import dev.tidewater.engine.protocol.problem.Problem;
import dev.tidewater.engine.storage.checkpoint.AddedSource;
import dev.tidewater.engine.storage.checkpoint.Checkpoint;
import dev.tidewater.engine.storage.checkpoint.FutureRecord;
import dev.tidewater.engine.storage.checkpoint.LeaderEpochEnd;
import dev.tidewater.engine.storage.checkpoint.PendingTombstones;
import dev.tidewater.engine.storage.checkpoint.SlicePosition;
import dev.tidewater.engine.storage.checkpoint.SourceFloor;
import dev.tidewater.engine.time.Idleness;
import dev.tidewater.engine.time.Watermark;
import dev.tidewater.engine.time.WatermarkRule;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.SequencedCollection;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The records that one range has read from one source and not yet processed, without other ranges' keys. */
public final class InputQueue implements RangeInput {
    /** A watermark that holds if the partition has no record at this offset. */
    record IdleClaim(InputQueue queue, long offset, long watermark) {}

    /** A record that it has read only to learn where it lies. */
    record Glimpse(long offset, int leaderEpoch, long stampMillis) {}

    /** The range's records in one batch. */
    static final class Share {
        final InputBatch batch;
        final int[] indices;

        /** The watermarks before and after each, or null if the range has none. */
        final Watermark @Nullable [] before;

        final Watermark @Nullable [] after;

        final int count;

        /** Where the next read begins. */
        final long untilOffset;

        /** The partition's own watermark before each, or null if it is the one in {@link #before}. */
        Watermark @Nullable [] ofPartition;

        int taken;

        private int seenForCalls;
        private int seenForKeys;

        Share(
                InputBatch batch,
                int[] indices,
                Watermark @Nullable [] before,
                Watermark @Nullable [] after,
                int count,
                long untilOffset) {
            this.batch = batch;
            this.indices = indices;
            this.before = before;
            this.after = after;
            this.count = count;
            this.untilOffset = untilOffset;
        }

        long offsetOf(int record) {
            return batch.records().offsets()[indices[record]];
        }

        int see(Seeker seeker) {
            int next = nextUnseen(seeker);
            switch (seeker) {
                case CALLS -> seenForCalls = next + 1;
                case KEYS -> seenForKeys = next + 1;
            }
            return next;
        }

        int nextUnseen(Seeker seeker) {
            return Math.max(taken, seeker == Seeker.CALLS ? seenForCalls : seenForKeys);
        }

        /** The watermark after one of them, unless it is known not to raise that. */
        @Nullable
        Watermark raisedBy(int record) {
            return before == null || after == null || before[record].equals(after[record]) ? null : after[record];
        }

        boolean awaitsJudgement(int record) {
            Watermark raised = raisedBy(record);
            return raised != null && raised.awaitsJudgement();
        }
    }

    private static final long UNSEEN = -1;
    private static final long LONGEST_IDLE_READ_NANOS = 600_000_000;
    private static final long HELD_RETRY_NANOS = 1_000_000_000;
    private static final long BRIEFLY_HELD_RETRY_NANOS = 20_000_000;

    /** A record's time may take a call of the job's function, so a batch is given this long. The rest of it is read again. */
    private static final long MAX_NANOS_PER_BATCH = 100_000_000;

    private static final int RECORDS_PER_CLOCK_READING = 16;

    /** The objects and array headers of a queued batch. A quiet partition's batches have little else. */
    private static final int BYTES_PER_BATCH = 400;

    private final Range range;
    private final PartitionCheck partitionCheck;
    private final LongSupplier nanos;
    private final Deque<Share> shares = new ArrayDeque<>();
    private final ArrivalTimes arrivals = new ArrivalTimes();
    private KeepingUp keepingUp = new KeepingUp();
    long openedJobNanos = Long.MAX_VALUE;
    private @Nullable Checkpoint start;
    private @Nullable WatermarkRule rule;
    private @Nullable AppendTimes appendTimes;

    /** Null unless its topic has gained partitions. */
    private @Nullable SourceFilter filter;

    private @Nullable ReadListener listener;
    private long readOffset;
    private ReadEnds readEnds = ReadEnds.NONE;

    /** The {@linkplain Records.Seal#visit visit} in which the log was last seen to have the batches of its read ends. */
    private long checkedVisit;

    private Watermark readWatermark = Watermark.NONE;

    /** What that would be without the {@link SourceFloor}. It is null once they are equal, or if there is no floor. */
    private @Nullable Watermark readOfPartition;

    private long idleWatermark = WatermarkRule.NONE;
    private long endOffset = UNSEEN;
    private long offeredNanos;
    private long queuedBytes;
    private int nextRecordBytes;

    /** Whether the last read gave nothing although the partition goes on, as it does at an open transaction. */
    private boolean heldBack;

    /** The mean size of the records in the last answer, if that found the queue empty and was taken whole. Otherwise it is 0. */
    int awaitedRecordBytes;

    Optional<Problem> problem = Optional.empty();

    /** Why the watermark stands still although the partition seems idle. */
    Optional<Problem> idleProblem = Optional.empty();

    /** How many of its topic's {@link FollowerWatch#stalls} it has been told of. */
    long stallsHeeded;

    /** When a read of its partition was last answered, or else when it was opened. */
    long answeredNanos;

    boolean hasLastReadFailed;

    long retryAtNanos = Long.MIN_VALUE;

    RangeStatus.Reading reading = RangeStatus.Reading.UNKNOWN;

    /** Whether a read of its partition has been answered since {@link InputFetcher#watchEnds} last looked. */
    boolean offered = true;

    /** Where its partition ended when last asked, while no read could tell. */
    long watchedEnd = UNSEEN;

    /** Where it last stood before a record that needs more room than its share. */
    long largeRecordOffset = Long.MIN_VALUE;

    /** Whether its range goes by a {@link CutOrder}, so that it keeps no large record before that has been promised its turn. */
    BooleanSupplier isOrdered = () -> false;

    private @Nullable Glimpse glimpse;

    /** The offset of the last large record that has been promised its turn. */
    long promisedOffset = Long.MIN_VALUE;

    /** Its place in the line for room for a large record, or 0. */
    long loanTicket;

    /** Its records from here on cannot be processed yet, since they may have to follow those of another source. */
    long clearedUntil = Long.MAX_VALUE;

    /** It takes no record from here on, until its range has passed the cut of a growth. */
    private long pauseOffset = Long.MAX_VALUE;

    /** Whether a growth has added it, so that its watermark may be above its partition's own. It is set before the start. */
    boolean isAdded;

    /** Whether it has yet to pass the cut of that growth; see {@link CutPassage}. */
    boolean awaitsFloor;

    /** How many partitions lie in the log that it reads. */
    int readersOfLog = 1;

    /** Whether the epoch of the record before its offset has been asked for. */
    boolean lookedBack;

    /** Reading begins at a guess, or not at all if that is negative, until {@link #start} gives the true offset. */
    InputQueue(Range range, long offsetHint, PartitionCheck partitionCheck, LongSupplier nanos) {
        this.nanos = nanos;
        this.offeredNanos = nanos.getAsLong();
        this.partitionCheck = partitionCheck;
        this.range = range;
        this.readOffset = offsetHint;
    }

    public void start(Checkpoint checkpoint, Optional<WatermarkRule> watermarkRule) {
        List<InputBatch> readEarly = shares.stream().map(share -> share.batch).toList();
        clear();
        start = checkpoint;
        keepingUp = new KeepingUp();
        rule = watermarkRule.orElse(null);
        watermarkRule.ifPresent(it -> it.onStart(checkpoint));
        readOffset = checkpoint.offset();
        readEnds = new ReadEnds(checkpoint.source().readEnds());
        appendTimes = new AppendTimes(checkpoint);
        checkedVisit = 0;
        readWatermark = Watermark.of(checkpoint.watermark());
        SourceFloor floor = checkpoint.source().floor().orElse(SourceFloor.NONE);
        readOfPartition = isAdded ? Watermark.of(SourceFloor.Point.highestAt(readOffset, floor.ofPartition())) : null;
        nextRecordBytes = 0;
        glimpse = null;
        promisedOffset = Long.MIN_VALUE;
        problem = Optional.empty();
        retryAtNanos = Long.MIN_VALUE;
        reading = RangeStatus.Reading.UNKNOWN;
        if (listener != null) {
            listener.onStart();
        }
        readEarly.forEach(this::offer);
    }

    /** Must come before {@link #start}. */
    public void listenWith(ReadListener one) {
        listener = one;
    }

    @Override
    public Range range() {
        return range;
    }

    @Override
    public void beginTurn() {}

    @Override
    public long headRank() {
        return position();
    }

    @Override
    public List<AddedSource.Advance> advances() {
        return List.of();
    }

    @Override
    public boolean hasAdvancedSince(Checkpoint sealed) {
        return false;
    }

    @Override
    public List<SourceStatus> sourcesAt(Checkpoint committed) {
        return List.of();
    }

    @Override
    public boolean isEmpty() {
        return shares.isEmpty();
    }

    @Override
    public InputBatch headBatch() {
        return shares.getFirst().batch;
    }

    @Override
    public int headIndex() {
        Share head = shares.getFirst();
        return head.indices[head.taken];
    }

    @Override
    public int peekHashes(int[] hashes) {
        Share head = shares.getFirst();
        int count = Math.min(hashes.length, head.count - head.taken);
        for (int i = 0; i < count; i++) {
            hashes[i] = head.batch.hashes()[head.indices[head.taken + i]];
        }
        return count;
    }

    @Override
    public void removeHead() {
        Share head = shares.getFirst();
        if (++head.taken == head.count) {
            queuedBytes -= shares.removeFirst().batch.bytes();
            // Until it is settled it may keep the batch, which no budget counts any more.
            var _ = watermark();
        }
    }

    /** Every record of the range before this offset has been removed. */
    public long position() {
        if (isEmpty()) {
            return readOffset;
        }
        // Before the start a batch is kept even if it has nothing for the range, or only a transaction's marker.
        return shares.getFirst().count == 0
                ? headBatch().fromOffset()
                : headBatch().records().offsets()[headIndex()];
    }

    /** Whether an end shows that its partition has lost records. Its position is then past ends whose records it has not read. */
    public boolean hasLostItsTail(long positionBeforeAsking, long end) {
        return end < positionBeforeAsking || reading == RangeStatus.Reading.TRUNCATED;
    }

    /** What has been seen of its partition, for a checkpoint at that position. */
    public List<LeaderEpochEnd> readEnds() {
        return readEnds.ends();
    }

    /** For a checkpoint at a position; see {@link dev.tidewater.engine.storage.checkpoint.SourcePosition#unreadSinceMillis}. */
    public long unreadSinceMillis(long position) {
        return appendTimes == null ? 0 : appendTimes.passTo(position);
    }

    @Override
    public Checkpoint withAppendTimes(Checkpoint sealed) {
        return sealed.withUnreadSince(unreadSinceMillis(sealed.offset()), loadEnd())
                .withPendingTombstones(pendingTombstones(sealed.offset()));
    }

    /** For a checkpoint at a position; see {@link dev.tidewater.engine.storage.checkpoint.SourcePosition#pendingTombstones}. */
    public Optional<PendingTombstones> pendingTombstones(long position) {
        return appendTimes == null ? Optional.empty() : appendTimes.pendingAt(position);
    }

    /** See {@link dev.tidewater.engine.storage.checkpoint.SourcePosition#loadEnd}. */
    long loadEnd() {
        return appendTimes == null ? 0 : appendTimes.loadEnd();
    }

    Optional<AppendTimes> appendTimes() {
        return Optional.ofNullable(appendTimes);
    }

    /** The record that it has stopped before, if later owners must do so too. */
    public Optional<FutureRecord> futureRecord() {
        return rule == null ? Optional.empty() : rule.futureRecord();
    }

    /** Whether any of its keys has a watermark that comes from beyond this offset. In a joined range, some may be ahead of its reads. */
    public boolean hasReadPast(long offset) {
        return furthestRead() > offset;
    }

    public boolean hasQueued(Records records) {
        return shares.stream().anyMatch(share -> share.batch.records().equals(records));
    }

    /** The sources of a range that read one partition share its batches, and each record is one source's. */
    public boolean hasQueued(Records records, int index) {
        return shares.stream()
                .anyMatch(share -> share.batch.records().equals(records)
                        && Arrays.binarySearch(share.indices, 0, share.count, index) >= 0);
    }

    /** Whether it has read the record at this offset, and its position has yet to pass that. */
    public boolean hasQueued(long offset) {
        return position() <= offset && offset < readOffset;
    }

    @Override
    public boolean awaitsCommit() {
        return rule != null && rule.awaitsCommit();
    }

    @Override
    public long watermark() {
        return lazyWatermark().millis();
    }

    @Override
    public Watermark lazyWatermark() {
        Share head = shares.peekFirst();
        return head == null || head.before == null ? readWatermark : head.before[head.taken];
    }

    boolean hasWatermark() {
        return rule != null;
    }

    /**
     * Where a checkpoint has it. That is its position, unless its listener has yet to deal with other ranges' records before that, or with a rise
     * of the watermark. The next owner must then meet those again, since they decide which broadcast tables its timers see.
     */
    public ReadPoint resumePoint() {
        ReadPoint unfinished = unfinished();
        if (unfinished != null) {
            return unfinished;
        }
        Share head = shares.peekFirst();
        Watermark own = head == null ? readOfPartition : head.ofPartition == null ? null : head.ofPartition[head.taken];
        return new ReadPoint(position(), lazyWatermark(), own == null ? lazyWatermark() : own);
    }

    boolean isListenerFull() {
        return listener != null && listener.isFull();
    }

    @Nullable
    ReadPoint unfinished() {
        return listener == null ? null : listener.unfinished();
    }

    @Override
    public Watermark resumeWatermark() {
        return resumePoint().watermark();
    }

    @Override
    public boolean headRaisesWatermark() {
        Share head = shares.getFirst();
        Watermark raised = head.raisedBy(head.taken);
        return raised != null && raised.hasReached(watermark() + 1);
    }

    @Override
    public boolean headAwaitsJudgement() {
        Share head = shares.getFirst();
        return head.awaitsJudgement(head.taken);
    }

    @Override
    public void onHeadAccepted() {
        Share head = shares.getFirst();
        Watermark raised = head.raisedBy(head.taken);
        if (raised != null) {
            raised.onAccepted();
        }
    }

    @Override
    public long readWatermark() {
        return readWatermark.millis();
    }

    /** In a shared log, that is its partition's share of the offsets. */
    public long lag() {
        return Math.ceilDiv(distance(position(), endOffset), readersOfLog);
    }

    @Override
    public long ageNanos(Checkpoint committed, long nowNanos) {
        return heldBack && isEmpty() ? 0 : arrivals.ageNanos(committed.offset(), nowNanos);
    }

    @Override
    public long unreadNanos(long nowNanos) {
        long sinceNanos = nowNanos - offeredNanos;
        return isEmpty() && sinceNanos > LONGEST_IDLE_READ_NANOS ? sinceNanos : 0;
    }

    /** How much is left of a preload file cannot be told from its offsets, so it counts as the whole partition. */
    private static long distance(long offset, long end) {
        return PreloadOffsets.contains(offset) ? Math.max(1, end) : Math.max(0, end - offset);
    }

    @Override
    public long reportedLag(Checkpoint committed) {
        return reportedLag(committed.offset());
    }

    public long reportedLag(long committedOffset) {
        long end = Math.max(endOffset, watchedEnd);
        return end == UNSEEN || isBlocked() ? RangeStatus.UNKNOWN : distance(committedOffset, end);
    }

    @Override
    public Optional<Wait> waitsFor() {
        if (problem.isPresent() || isBlocked() || endOffset == UNSEEN) {
            return Optional.of(Wait.INPUT);
        }
        return reportedLag(position()) == 0 ? Optional.empty() : Optional.of(heldBack ? Wait.TRANSACTION : Wait.INPUT);
    }

    /**
     * Whether its topic has gained partitions, so that its range may apply no event and fire no timer. It first finishes its preload
     * file, whose records are older than any growth, and in which none can start.
     */
    public boolean isBlocked() {
        return partitionCheck.hasGrown() && !PreloadOffsets.contains(position());
    }

    public PartitionCheck partitionCheck() {
        return partitionCheck;
    }

    @Override
    public RangeStatus.Reading reading() {
        return reading;
    }

    String topic() {
        return partitionCheck.topic();
    }

    @Override
    public Optional<Problem> problem() {
        return isBlocked() ? partitionCheck.problem() : readProblem().or(partitionCheck::problem);
    }

    @Override
    public Optional<CallSite> questioned() {
        return rule == null ? Optional.empty() : rule.questioned();
    }

    private Optional<Problem> readProblem() {
        return problem.or(() -> idleProblem).or(() -> rule == null ? Optional.empty() : rule.problem(topic()));
    }

    @Override
    public void lookAhead(Seeker seeker, Predicate<InputBatch> isReady, Lookout lookout) {
        for (Share share : shares) {
            if (share.nextUnseen(seeker) < share.count && !isReady.test(share.batch)) {
                return;
            }
            while (share.nextUnseen(seeker) < share.count) {
                int next = share.see(seeker);
                Watermark watermark = share.before == null ? readWatermark : share.before[next];
                int index = share.indices[next];
                if (!lookout.see(
                        share.batch,
                        index,
                        share.batch.records().offsets()[index],
                        watermark,
                        share.awaitsJudgement(next))) {
                    return;
                }
            }
        }
    }

    @Override
    public long watermarkReaching(long millis) {
        for (Share share : shares) {
            if (share.before != null && share.before[share.count - 1].hasReached(millis)) {
                int notFound = Arrays.binarySearch(
                        share.before,
                        share.taken,
                        share.count,
                        Watermark.NONE,
                        (each, _) -> each.hasReached(millis) ? 1 : -1);
                return share.before[-1 - notFound].millis();
            }
        }
        return readWatermark();
    }

    int partition() {
        return range.partition();
    }

    /** Must come before {@link #start}. */
    void takeOnly(SourceFilter own) {
        filter = own;
    }

    void pauseAt(long offset) {
        if (offset > pauseOffset) {
            retryAtNanos = Long.MIN_VALUE;
        }
        pauseOffset = offset;
    }

    /** Oldest first. */
    SequencedCollection<Share> shares() {
        return shares;
    }

    /** Its partition is known to go at least this far. */
    public long seenEnd() {
        return Math.max(endOffset, readOffset);
    }

    /** Says that its partition goes this far, so that it reads on at once. */
    void onEnd(long offset) {
        endOffset = Math.max(endOffset, offset);
    }

    /** Where its next read begins. */
    public long readOffset() {
        return readOffset;
    }

    /** The leader epoch that its next read must name. */
    int readEpoch() {
        return readEnds.epochToName();
    }

    /** Takes the end of a read that began just before its offset, if it has seen nothing else. */
    void onLookBack(Records records) {
        if (readEnds.ends().isEmpty() && records.nextOffset() >= readOffset) {
            readEnds = readEnds.after(records);
            checkedVisit = 0;
        }
    }

    /** What the range had seen that cannot be of the same log as a batch which it would otherwise take. */
    Optional<LeaderEpochEnd> contradictedBy(InputBatch batch) {
        return reaches(batch) ? readEnds.contradictedBy(batch) : Optional.empty();
    }

    /** What must be found in the log again, after this read, before the range may take it. */
    List<LeaderEpochEnd> toRecheckFor(long fromOffset, Records records) {
        long visit = records.seal().visit();
        boolean reached = readOffset >= fromOffset && readOffset <= records.nextOffset();
        return visit == 0 || visit == checkedVisit || !reached
                ? List.of()
                : readEnds().stream().filter(LeaderEpochEnd::hasLastBatch).toList();
    }

    /** That counts only if the range has read nothing else meanwhile. */
    void onRechecked(long fromOffset, Records records, List<LeaderEpochEnd> found) {
        if (found.equals(toRecheckFor(fromOffset, records))) {
            checkedVisit = records.seal().visit();
        }
    }

    private boolean reaches(InputBatch batch) {
        return readOffset >= batch.fromOffset() && readOffset <= batch.records().nextOffset();
    }

    /** How far its partition must once have gone. */
    long furthestOffset() {
        return Math.max(furthestRead(), readEnds.furthest());
    }

    /** The first offset that none of its keys has passed. In a joined range, some may be ahead of its reads. */
    public long furthestRead() {
        long furthest = readOffset;
        if (start != null) {
            for (SlicePosition lead : start.source().leads()) {
                furthest = Math.max(furthest, lead.offset());
            }
        }
        return furthest;
    }

    /** Until then its offset is only a guess. */
    boolean hasStarted() {
        return start != null;
    }

    boolean isAtStart() {
        return start != null
                && readOffset == start.offset()
                && start.source().leads().isEmpty();
    }

    long queuedBytes() {
        return queuedBytes;
    }

    /** The memory that it keeps in use. A batch counts in full for each queue that has it. */
    long heldBytes() {
        return queuedBytes + (long) shares.size() * BYTES_PER_BATCH;
    }

    /** The limit that its next read needs, or 0 if that is not known. */
    int nextRecordBytes() {
        return nextRecordBytes;
    }

    long unreadOffsets() {
        return Math.max(endOffset, readOffset) - readOffset;
    }

    boolean isPausedForFloor() {
        return awaitsFloor && readOffset >= pauseOffset;
    }

    /** The large record that it stands before, if it has had a glimpse of that and must not read it again yet. */
    @Nullable
    Glimpse recordAwaitingTurn() {
        boolean awaits = glimpse != null && glimpse.offset == readOffset && promisedOffset != readOffset;
        return awaits && isOrdered.getAsBoolean() ? glimpse : null;
    }

    /** A range that cannot get to a large record at once would only keep others waiting. It gives back at once one that it only looks at. */
    boolean canUseLoan() {
        return hasStarted() && isEmpty() && (isOrdered.getAsBoolean() || readOffset < clearedUntil);
    }

    /** Until it has seen the end of its partition, it may be. */
    boolean isBehind() {
        return readOffset < endOffset || endOffset == UNSEEN;
    }

    void clear() {
        shares.clear();
        queuedBytes = 0;
        readWatermark = Watermark.of(readWatermark.atLeast());
    }

    void offer(InputBatch batch) {
        offer(batch, Records.NO_EPOCH);
    }

    /**
     * Takes from a batch what follows on from the records that it has, if anything does.
     *
     * @param namedEpoch what the broker checked, at the offset where the read began
     */
    void offer(InputBatch batch, int namedEpoch) {
        Records records = batch.records();
        keepingUp.onAnswer(!isBehind(), records.endOffset());
        endOffset = Math.max(endOffset, records.endOffset());
        arrivals.onEnd(endOffset, batch.readNanos());
        offeredNanos = batch.readNanos();
        offered = true;
        watchedEnd = UNSEEN;
        if (!reaches(batch) || reading == RangeStatus.Reading.TRUNCATED) {
            return;
        }
        boolean checked = batch.fromOffset() == readOffset && namedEpoch == readEpoch();
        if (!(checked || readEnds.areContinuedBy(records))
                || contradictedBy(batch).isPresent()
                || !toRecheckFor(batch.fromOffset(), records).isEmpty()) {
            return;
        }
        checkedVisit = records.seal().visit();
        reading = RangeStatus.Reading.WELL;
        problem = Optional.empty();
        if (takesOnlyAGlimpseOf(batch)) {
            readOffset = records.offsets()[0];
            largeRecordOffset = readOffset;
            glimpse = new Glimpse(readOffset, records.leaderEpoch(), records.timestamps()[0]);
            readEnds = readEnds.after(records);
            awaitedRecordBytes = 0;
            return;
        }
        nextRecordBytes = records.nextRecordBytes();
        heldBack =
                batch.fromOffset() == records.nextOffset() && readOffset < records.endOffset() && nextRecordBytes == 0;
        awaitedRecordBytes = 0;
        if (readOffset < records.nextOffset()) {
            BatchWatermarks beforeAll = listener == null || rule == null
                    ? null
                    : new BatchWatermarks(records.count(), readOfPartition != null);
            Share share = rule == null || start == null ? shareOf(batch) : timedShareOf(batch, rule, start, beforeAll);
            if (listener != null && start != null) {
                listener.onRead(records, readOffset, share.untilOffset, beforeAll, share.count > 0);
            }
            readOffset = share.untilOffset;
            if (shares.isEmpty() && readOffset == records.nextOffset()) {
                awaitedRecordBytes = batch.bytes() / Math.max(1, records.count());
            }
            nextRecordBytes = readOffset == records.nextOffset() ? nextRecordBytes : 0;
            readEnds = readEnds.after(records);
            idleWatermark = WatermarkRule.NONE;
            idleProblem = Optional.empty();
            if (share.count > 0 || start == null) {
                shares.add(share);
                queuedBytes += batch.bytes();
            }
        } else if (rule != null && records.count() == 0 && readOffset >= records.endOffset()) {
            rule.wasGrantedAt(openedJobNanos);
            idleWatermark = rule.atEnd(batch.askedMillis(), batch.readJobNanos());
            if (rule.atEndOfJob(readOffset) != WatermarkRule.NONE) {
                raiseIdleWatermark(rule.atEndOfJob(readOffset));
            }
        }
    }

    private boolean takesOnlyAGlimpseOf(InputBatch batch) {
        Records records = batch.records();
        return readOffset == largeRecordOffset
                && readOffset != promisedOffset
                && readOffset == batch.fromOffset()
                && records.count() > 0
                && records.offsets()[0] < pauseOffset
                && isOrdered.getAsBoolean();
    }

    /**
     * The watermark that would hold if the partition really ends where the last read said, unless that is no gain. A claim is
     * also made while there is a problem, since only its answer can end that.
     */
    Optional<IdleClaim> takeIdleClaim() {
        long watermark = idleWatermark;
        idleWatermark = WatermarkRule.NONE;
        return !readWatermark.hasReached(watermark) || idleProblem.isPresent()
                ? Optional.of(new IdleClaim(this, readOffset, watermark))
                : Optional.empty();
    }

    /** Empty also until the range has started. */
    public Optional<Idleness> idleness() {
        return rule == null ? Optional.empty() : rule.idleness();
    }

    boolean isGoingIdle() {
        return rule != null && rule.isGoingIdle();
    }

    /** See {@link WatermarkRule#onSlowWrite}. */
    void onSlowWrite(long jobNanos) {
        idleWatermark = WatermarkRule.NONE;
        if (rule != null) {
            rule.onSlowWrite(jobNanos);
        }
    }

    /** See {@link WatermarkRule#onInterruption}. */
    void onInterruption(long jobNanos) {
        keepingUp.onInterruption();
        idleWatermark = WatermarkRule.NONE;
        if (rule != null) {
            rule.onInterruption(jobNanos);
        }
    }

    /** Time has passed with no record, so the rise ends in the present. */
    void raiseIdleWatermark(long watermark) {
        if (listener != null && !readWatermark.hasReached(watermark)) {
            listener.onRaise(
                    new ReadPoint(readOffset, readWatermark, readOfPartition == null ? readWatermark : readOfPartition),
                    watermark);
        }
        raiseWatermark(watermark);
    }

    void raiseWatermark(long watermark) {
        readWatermark = readWatermark.raisedTo(watermark);
    }

    private Share shareOf(InputBatch batch) {
        int[] indices = new int[batch.records().count()];
        int count = 0;
        for (int i = 0; i < indices.length; i++) {
            if (isOwn(batch, i)) {
                indices[count++] = i;
            }
        }
        return new Share(batch, indices, null, null, count, batch.records().nextOffset());
    }

    /** @param beforeAll is filled with the watermark before each record, of any key */
    private Share timedShareOf(
            InputBatch batch, WatermarkRule clock, Checkpoint from, @Nullable BatchWatermarks beforeAll) {
        Records records = batch.records();
        int[] indices = new int[records.count()];
        Watermark[] beforeEach = new Watermark[indices.length];
        Watermark[] afterEach = new Watermark[indices.length];
        Watermark[] ofPartition = readOfPartition == null ? null : new Watermark[indices.length];
        int count = 0;
        long untilOffset = records.nextOffset();
        long deadlineNanos = nanos.getAsLong() + MAX_NANOS_PER_BATCH;
        for (int i = 0; i < indices.length; i++) {
            long offset = records.offsets()[i];
            long after = WatermarkRule.NONE;
            // An oversized record will be rejected, and tells nothing of the time.
            boolean whole = !records.isOversized(i);
            if (offset >= readOffset) {
                if (offset >= pauseOffset) {
                    untilOffset = offset;
                    readAgainLater(batch, clock);
                    break;
                }
                // A preload file mixes partitions, and the times of one would make the records of another late.
                after = whole && !PreloadOffsets.contains(offset) ? clock.after(records, i) : WatermarkRule.NONE;
            }
            if (after == WatermarkRule.HOLD) {
                untilOffset = offset;
                readAgainLater(batch, clock);
                break;
            }
            Watermark before = from.source().leads().isEmpty()
                    ? readWatermark
                    : readWatermark.raisedTo(from.source().watermarkAt(offset));
            // Before the cut, what it has from its range must not lengthen a step or hide a leap.
            Watermark measuredFrom = awaitsFloor && readOfPartition != null ? readOfPartition : before;
            if (offset >= readOffset && clock.questions(measuredFrom, after, records, i, keepingUp.hasMet(offset))) {
                untilOffset = offset;
                readAgainLater(batch, clock);
                break;
            }
            if (beforeAll != null) {
                beforeAll.set(i, before, readOfPartition == null ? before : readOfPartition);
            }
            if (ofPartition != null && readOfPartition != null) {
                ofPartition[count] = readOfPartition;
                readOfPartition = clock.raise(readOfPartition, after, records, i);
            }
            readWatermark = awaitsFloor && readOfPartition != null
                    ? readOfPartition.raisedTo(before.atLeast())
                    : clock.raise(before, after, records, i);
            if (isOwn(batch, i) && (!whole || clock.isEvent(records, i))) {
                beforeEach[count] = before;
                afterEach[count] = readWatermark;
                indices[count++] = i;
            }
            boolean readsClock = !readWatermark.equals(before) || i % RECORDS_PER_CLOCK_READING == 0;
            if (readsClock && offset >= readOffset && i + 1 < indices.length && nanos.getAsLong() > deadlineNanos) {
                untilOffset = records.offsets()[i + 1];
                break;
            }
        }
        readWatermark = readWatermark.raisedTo(from.source().watermarkAt(untilOffset));
        if (beforeAll != null) {
            beforeAll.endWith(readWatermark);
        }
        if (count == 0) {
            // The batch is not queued, so the watermark must not keep it either.
            var _ = readWatermark.millis();
        }
        // While it pauses, its floor may still be to come.
        if (readOfPartition != null && readOfPartition.millis() >= readWatermark() && pauseOffset == Long.MAX_VALUE) {
            readOfPartition = null;
        }
        Share share = new Share(batch, indices, beforeEach, afterEach, count, untilOffset);
        share.ofPartition = ofPartition;
        return share;
    }

    void onOutage(long jobNanos) {
        onInterruption(jobNanos);
        if (rule != null) {
            rule.onOutage(jobNanos);
        }
    }

    private void readAgainLater(InputBatch batch, WatermarkRule clock) {
        retryAtNanos = batch.readNanos() + (clock.holdsBriefly() ? BRIEFLY_HELD_RETRY_NANOS : HELD_RETRY_NANOS);
    }

    /** Whether a later source of its range may have records of the same key. */
    boolean isOfAMovedKey(Records records, int index) {
        return filter == null
                || filter.mayPassOn(records.data(), records.keyStarts()[index], records.keyLengths()[index]);
    }

    boolean isOwn(InputBatch batch, int index) {
        Records records = batch.records();
        int hash = batch.hashes()[index];
        long offset = records.offsets()[index];
        return range.slice().contains(hash)
                && offset >= readOffset
                && (start == null || offset >= start.offsetOf(hash))
                && (filter == null
                        || filter.takes(
                                records.data(), records.keyStarts()[index], records.keyLengths()[index], hash, offset));
    }
}
