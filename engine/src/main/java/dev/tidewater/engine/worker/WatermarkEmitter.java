package dev.tidewater.engine.worker;

import dev.tidewater.api.Job;
import dev.tidewater.api.Stage;
import dev.tidewater.engine.protocol.Feature;
import dev.tidewater.engine.protocol.JobTopology;
import dev.tidewater.engine.time.Envelope;
import dev.tidewater.engine.time.RangeWatermark;
import dev.tidewater.engine.time.TurnMarks;
import dev.tidewater.engine.time.WatermarkRule;
import dev.tidewater.engine.worker.commit.BatchBudget;
import dev.tidewater.engine.worker.task.RangeProcessor;
import dev.tidewater.engine.worker.task.RangeTask;
import dev.tidewater.engine.worker.task.TaskContext;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Passes a term's watermarks on to later stages, in one record for each partition of each internal topic. A mark is an
 * output like any other, so it is published exactly once, behind all that its range has emitted.
 *
 * <p>Topics on the way to a join get marks of progress in the same way, and those on the way to a job's timers get marks of the
 * senders' input clocks. On the way to a broadcast lookup, a {@link TurnFeed} adds to the watermarks.
 *
 * <p>A later stage's timers wait for the watermarks, so where there are timers those ride along with every commit's records. A <em>round</em>
 * also reaches the quiet partitions, and comes as often as the {@link BatchBudget} allows. Other topics, and a term that has nothing
 * else to commit, get one every few commit intervals at most. Only marks that events wait for bring a commit forward.
 *
 * <p>A round grows with the square of the partitions. One that is large goes to a few partitions at a time, at a bounded rate.
 * While the {@linkplain JobIdleness job is idle}, rounds that no timer waits for are rare.
 */
final class WatermarkEmitter {
    private static final int COMMITS_PER_ROUND = 4;

    /** The marks that events wait for cost a worker at most a thousand batches a second in each topic. */
    private static final long NANOS_PER_URGENT_MARK = 1_000_000;

    private static final int MAX_BYTES_AT_ONCE = 256 << 10;

    /** What a part of a large round costs in time until the next, which makes 700 KB a second for each topic. Restatements add a quarter. */
    private static final long NANOS_PER_BYTE = 1_430;

    private final TaskContext taskContext;
    private final Collection<RangeTask> ranges;
    private final SavepointHandler cuts;
    private final JobIdleness idleness;
    private final List<Feed> feeds = new ArrayList<>();
    private final long repeatNanos;
    private final Job job;

    /** When some worker last wished for progress. */
    private long wishedMillis = WatermarkRule.NONE;

    /** What a mark tells of its range. */
    private enum Kind {
        WATERMARK,

        /** Stands in for the watermark where a stage has no event time, but takes turns. */
        NO_TIME,

        /** Progress for a stage that takes turns in some other worker's code, though not in this one's. */
        NO_TURNS,
        PROGRESS,
        INPUT_TIME;

        /** Whether such marks are sent only on a wish, and then at once. */
        boolean isWishedFor() {
            return this == PROGRESS || this == INPUT_TIME || this == NO_TURNS;
        }

        long of(RangeProcessor range) {
            if (this == NO_TIME) {
                return WatermarkRule.NONE;
            }
            if (this == WATERMARK) {
                return range.marks().isLoadingVersions()
                        ? WatermarkRule.NONE
                        : range.marks().nextMark();
            }
            if (this == INPUT_TIME) {
                return range.inputTime().nextMark();
            }
            return Objects.requireNonNull(range.tables().progress()).deliveredMillis();
        }

        byte[] encode(List<RangeWatermark> marks) {
            return switch (this) {
                case WATERMARK, NO_TIME -> Envelope.ofMarks(marks);
                case NO_TURNS -> Envelope.of(new TurnMarks(List.of(), List.of(), marks));
                case PROGRESS -> Envelope.ofProgress(marks);
                case INPUT_TIME -> Envelope.ofInputTimes(marks);
            };
        }
    }

    /** One internal topic, with the marks of one kind that it was last told. */
    private static final class Feed {
        /** The partitions of the stages that write to it. */
        final BitSet senders = new BitSet();

        final Kind kind;
        final JobTopology.Input input;

        /** Whether a join, or the timers of its stage or a later one, wait for the marks. */
        final boolean isAwaited;

        /** Null unless it has watermarks for a stage that leads to a broadcast lookup. */
        @Nullable
        TurnFeed turns;

        List<RangeWatermark> sent = List.of();
        long sentNanos;
        long sentInCommit;

        /** Where the round goes on, or 0 if it is over. */
        int nextPartition;

        long nextPartNanos;

        /** What last went along with records, outside a round. */
        List<RangeWatermark> ridden = List.of();

        long nextRideNanos;

        Feed(Kind kind, IntStream senders, JobTopology.Input input, boolean isAwaited, long nowNanos) {
            this.kind = kind;
            senders.forEach(this.senders::set);
            this.input = input;
            this.isAwaited = isAwaited;
            this.sentNanos = nowNanos;
            this.nextPartNanos = nowNanos;
            this.nextRideNanos = nowNanos;
        }
    }

    WatermarkEmitter(
            TaskContext taskContext,
            Job job,
            JobTopology layout,
            Collection<RangeTask> ranges,
            SavepointHandler cuts,
            JobIdleness idleness) {
        this.job = job;
        this.idleness = idleness;
        this.cuts = cuts;
        this.taskContext = taskContext;
        this.ranges = ranges;
        this.repeatNanos = taskContext.termContext().settings().failureTimeout().toNanos() / 2;
        for (int i = 0; i < job.stages().size(); i++) {
            Stage<?, ?> stage = job.stages().get(i);
            boolean leadsToLookups = taskContext.stages().joins().leadsToLookups(i);
            if (stage.isInternal() && (job.hasEventTime(stage) || leadsToLookups)) {
                boolean isAwaited = layout.inputs().stream().skip(i).anyMatch(JobTopology.Input::timers);
                Feed feed = new Feed(
                        job.hasEventTime(stage) ? Kind.WATERMARK : Kind.NO_TIME,
                        taskContext.stages().sendersTo(stage),
                        layout.inputs().get(i),
                        isAwaited,
                        nanos());
                feed.turns = leadsToLookups ? new TurnFeed(i, () -> sendersOf(feed)) : null;
                feeds.add(feed);
            }
            if (stage.isInternal() && taskContext.stages().joins().mayInvolve(i)) {
                feeds.add(new Feed(
                        Kind.PROGRESS,
                        taskContext.stages().sendersTo(stage),
                        layout.inputs().get(i),
                        true,
                        nanos()));
            }
            if (taskContext.inputClocks().readsMarks(i)) {
                feeds.add(new Feed(
                        Kind.INPUT_TIME,
                        taskContext.stages().sendersTo(stage),
                        layout.inputs().get(i),
                        true,
                        nanos()));
            }
        }
    }

    /**
     * In a rolling upgrade that adds or removes a broadcast table, the log says that a stage takes turns although this code has no lookup
     * behind it. Other workers then wait for these ranges too. Those give no turns, so they have come as far as anybody asks.
     */
    void onProgressWanted(long clockMillis) {
        wishedMillis = Math.max(wishedMillis, clockMillis);
        List<JobTopology.Input> inputs = taskContext.inputs().layout().inputs();
        for (int i = 0; i < inputs.size(); i++) {
            JobTopology.Input input = inputs.get(i);
            if (input.state().takesTurns() && !taskContext.stages().joins().leadsToLookups(i)) {
                if (feeds.stream()
                        .noneMatch(feed ->
                                feed.kind == Kind.NO_TURNS && feed.input.stage().equals(input.stage()))) {
                    feeds.add(new Feed(
                            Kind.NO_TURNS,
                            taskContext.stages().sendersTo(job.stages().get(i)),
                            input,
                            true,
                            nanos()));
                }
                taskContext.wake().run();
            }
        }
    }

    void sendIfDue() {
        for (Feed feed : feeds) {
            sendAfter(roundNanos(feed), feed, false);
            if ((feed.kind.isWishedFor() || feed.turns != null)
                    && nanos() - feed.sentNanos >= sealingPauseNanos(feed, true)
                    && (feed.kind.isWishedFor() ? isNews(feed, marksFor(feed)) : hasNewTurns(feed))) {
                taskContext.committer().commitSoon();
            }
        }
    }

    /** For a commit that is about to be sealed. A mark in a batch that is sent anyway costs the brokers next to nothing. */
    void addToCommit() {
        for (Feed feed : feeds) {
            boolean hasNewTurns = hasNewTurns(feed);
            if (feed.isAwaited || hasNewTurns) {
                boolean isUrgent = feed.kind.isWishedFor() || hasNewTurns;
                sendAfter(sealingPauseNanos(feed, isUrgent), feed, isUrgent);
            }
            if (feed.isAwaited && feed.kind == Kind.WATERMARK) {
                rideAlong(feed);
            }
        }
    }

    /** A round follows in any case, so this changes nothing of what the feed counts as sent. */
    private void rideAlong(Feed feed) {
        if (feed.sentInCommit == taskContext.draft().number()
                || nanos() - feed.nextRideNanos < 0
                || taskContext.draft().countUnwrittenPartitions(feed.input.topic()) == feed.input.usedPartitions()
                || !taskContext.committer().hasRoom()) {
            return;
        }
        List<RangeWatermark> marks = marksFor(feed);
        if (marks.isEmpty() || marks.equals(feed.sent) || marks.equals(feed.ridden)) {
            return;
        }
        byte[] record = encode(feed, marks, false);
        if ((long) record.length * feed.input.usedPartitions() <= MAX_BYTES_AT_ONCE) {
            int partitions = taskContext.draft().addToWrittenPartitions(feed.input.topic(), record);
            feed.ridden = marks;
            feed.nextRideNanos = nanos() + pauseAfter(feed, partitions, record.length);
        }
    }

    private long sealingPauseNanos(Feed feed, boolean isUrgent) {
        return nanosPerMark(feed, isUrgent) * taskContext.draft().countUnwrittenPartitions(feed.input.topic());
    }

    private long nanosPerMark(Feed feed, boolean isUrgent) {
        return isUrgent
                ? NANOS_PER_URGENT_MARK
                : taskContext.committer().outputs().budget().nanosPerMark(feed.input.usedPartitions());
    }

    /** A reader that has just moved knows nothing, so even watermarks that have not changed are repeated. A join asks for what it lacks. */
    private boolean isNews(Feed feed, List<RangeWatermark> marks) {
        if (hasNewTurns(feed)) {
            return true;
        }
        if (feed.kind == Kind.WATERMARK && feed.nextPartition == 0 && canWait(feed, marks)) {
            return false;
        }
        boolean isRepeatDue = feed.kind == Kind.WATERMARK && nanos() - feed.sentNanos >= repeatNanos;
        return !marks.isEmpty() && (feed.nextPartition > 0 || isRepeatDue || !marks.equals(feed.sent));
    }

    private boolean hasNewTurns(Feed feed) {
        TurnFeed turns = turnsOf(feed);
        return turns != null && (feed.nextPartition > 0 || turns.hasNews());
    }

    private @Nullable TurnFeed turnsOf(Feed feed) {
        return taskContext.stages().joins().has(Feature.LOOKUP_CUTS) ? feed.turns : null;
    }

    /** A round that has moved a stage on by the whole interval is passed on at once, or each stage would fall behind by as much again. */
    private boolean canWait(Feed feed, List<RangeWatermark> marks) {
        Optional<Long> awaited = idleness.ofJob();
        return awaited.isPresent()
                && !feed.sent.isEmpty()
                && lowestOf(marks) < awaited.get()
                && lowestOf(marks) - JobIdleness.MARK_INTERVAL.toMillis() < lowestOf(feed.sent)
                && nanos() - feed.sentNanos < 2 * JobIdleness.MARK_INTERVAL.toNanos();
    }

    private static long lowestOf(List<RangeWatermark> marks) {
        return marks.stream().mapToLong(RangeWatermark::watermark).min().orElse(Long.MAX_VALUE);
    }

    /** @param mayAddTwice whether to add them even to a commit that has older ones */
    private void sendAfter(long pauseNanos, Feed feed, boolean mayAddTwice) {
        long sinceNanos = nanos() - feed.sentNanos;
        // When commits are slow, a round every tenth of a second would take up much of each.
        boolean isInDraft = feed.sentInCommit == taskContext.draft().number();
        boolean isMidway = feed.nextPartition > 0;
        boolean isDue = (isMidway || sinceNanos >= pauseNanos) && nanos() - feed.nextPartNanos >= 0;
        if (isDue && (mayAddTwice || !isInDraft) && taskContext.committer().hasRoom()) {
            List<RangeWatermark> marks = marksFor(feed);
            if (isNews(feed, marks)) {
                send(feed, marks);
            }
        }
    }

    private List<RangeWatermark> marksFor(Feed feed) {
        List<RangeWatermark> marks = new ArrayList<>();
        for (RangeProcessor range : sendersOf(feed)) {
            long through = feed.kind == Kind.NO_TURNS ? wishedMillis : feed.kind.of(range);
            if (through != WatermarkRule.NONE) {
                marks.add(new RangeWatermark(range.range(), through));
            }
        }
        return marks;
    }

    private List<RangeProcessor> sendersOf(Feed feed) {
        // A savepoint must not find a later stage's time ahead of this one's cut.
        List<RangeProcessor> senders = new ArrayList<>();
        // Asked at every step while nothing changes, so without a stream.
        for (RangeTask range : ranges) {
            if (feed.senders.get(range.range().partition()) && !cuts.isPaused(range)) {
                range.whileOpen().ifPresent(senders::add);
            }
        }
        return senders;
    }

    private byte[] encode(Feed feed, List<RangeWatermark> marks, boolean beginsRound) {
        TurnFeed turns = turnsOf(feed);
        return turns == null
                ? feed.kind.encode(marks)
                : turns.encode(
                        marks,
                        beginsRound,
                        feed.input.usedPartitions(),
                        taskContext.stages().joins().has(Feature.PACKED_STEPS));
    }

    private void send(Feed feed, List<RangeWatermark> marks) {
        if (feed.kind.isWishedFor() || hasNewTurns(feed)) {
            taskContext.committer().commitSoon();
        } else {
            taskContext.committer().commitInTime();
        }
        TurnFeed turns = turnsOf(feed);
        byte[] record = encode(feed, marks, feed.nextPartition == 0);
        int partitions = feed.input.usedPartitions();
        int from = feed.nextPartition;
        int until = Math.min(partitions, from + Math.max(1, MAX_BYTES_AT_ONCE / record.length));
        boolean haveAll = taskContext.draft().addToPartitions(feed.input.topic(), from, until, record);
        if (turns != null && !haveAll) {
            turns.onPartitionLeftOut();
        }
        feed.sentInCommit = taskContext.draft().number();
        feed.nextPartition = until % partitions;
        if (until - from < feed.input.partitions()) {
            // Steps pile up until a round ends, so a pause for them would make each round longer than the last.
            int pacedBytes = record.length - (turns == null ? 0 : Envelope.stepBytesOf(record));
            feed.nextPartNanos = nanos() + pauseAfter(feed, until - from, pacedBytes);
        }
        if (turns != null && feed.nextPartition == 0) {
            turns.onRoundEnded();
        }
        if (from == 0) {
            feed.sent = marks;
            feed.sentNanos = nanos();
        }
    }

    /** Every reader of a shared log works through each mark, so sharing makes a round no cheaper for them. */
    private static long pauseAfter(Feed feed, int partitions, int bytes) {
        return NANOS_PER_BYTE * partitions * feed.input.logs().mostReaders() * bytes;
    }

    private long roundNanos(Feed feed) {
        return Math.max(
                COMMITS_PER_ROUND
                        * taskContext.termContext().settings().commitInterval().toNanos(),
                nanosPerMark(feed, feed.kind.isWishedFor()) * feed.input.usedPartitions());
    }

    private long nanos() {
        return taskContext.termContext().ports().loop().nanos();
    }
}
