package dev.tidewater.engine.worker.task;

import dev.tidewater.api.UnknownSchemaException;
import dev.tidewater.engine.keyspace.Epoch;
import dev.tidewater.engine.keyspace.PartitionHistory;
import dev.tidewater.engine.keyspace.Slice;
import dev.tidewater.engine.keyspace.Source;
import dev.tidewater.engine.port.Records;
import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.protocol.CallSite;
import dev.tidewater.engine.protocol.Feature;
import dev.tidewater.engine.protocol.RangeStatus;
import dev.tidewater.engine.protocol.VerdictReport;
import dev.tidewater.engine.protocol.problem.Problem;
import dev.tidewater.engine.storage.checkpoint.Checkpoint;
import dev.tidewater.engine.storage.checkpoint.SlicePosition;
import dev.tidewater.engine.time.BoundedLateness;
import dev.tidewater.engine.time.Frontier;
import dev.tidewater.engine.time.TimeLeaps;
import dev.tidewater.engine.time.UsedTimes;
import dev.tidewater.engine.time.WatermarkRule;
import dev.tidewater.engine.worker.broadcast.DryCallGate;
import dev.tidewater.engine.worker.broadcast.RangeLookups;
import dev.tidewater.engine.worker.input.InputQueue;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * How one epoch reads one of its sources: where it starts, and which records' times it goes by. All the ranges that read a partition
 * must agree on those.
 */
final class SourceReader implements TimeLeaps.Surroundings {
    private final TaskContext context;
    private final Epoch epoch;
    private final Source source;
    private final int partition;
    private final InputQueue queue;
    private final PartitionHistory history;
    private final Frontier.Reader marks;
    private final Frontier.InputTimes inputTimes;
    private final SchemaGate schemas;
    private final @Nullable DryCallGate broadcasts;
    private final @Nullable RangeLookups lookups;
    private boolean awaitsBroadcasts;

    /** It remembers nothing for a range that has its partition to itself, since no other needs its agreement. */
    private final UsedTimes usedTimes;

    SourceReader(
            TaskContext context,
            Checkpoint start,
            Source source,
            InputQueue queue,
            Frontier.Reader marks,
            Frontier.InputTimes inputTimes,
            @Nullable RangeLookups lookups) {
        this.lookups = lookups;
        this.context = context;
        this.epoch = start.epoch();
        this.source = source;
        this.partition = queue.range().partition();
        this.queue = queue;
        this.history = context.inputs().layout().historyOf(epoch, start.range());
        this.marks = marks;
        this.inputTimes = inputTimes;
        this.schemas = new SchemaGate(context, partition);
        this.broadcasts = context.stages()
                .broadcasts()
                .newDryCallGate(
                        context.stages().of(partition).stage(),
                        context.termContext().ports().loop()::nanos);
        boolean isAlone = start.range().slice().equals(Slice.ALL) && !history.hasGrown();
        Checkpoint own = start.in(source);
        this.usedTimes = new UsedTimes(
                isAlone
                        ? Long.MAX_VALUE
                        : own.source().leads().stream()
                                .mapToLong(SlicePosition::offset)
                                .max()
                                .orElse(own.offset()));
    }

    /** Has its queue read from a checkpoint of the range on. */
    void startAt(Checkpoint checkpoint) {
        Optional<WatermarkRule> rule = context.stages()
                .newWatermarkRule(
                        partition,
                        history,
                        context.committer()::counted,
                        this::watched,
                        this,
                        usedTimes,
                        marks,
                        inputTimes,
                        lookups);
        rule.ifPresent(
                it -> it.awaitSendersFor(context.termContext().ports().log().reconnectTime()));
        queue.start(checkpoint.in(source), rule);
    }

    boolean reads(CallSite site) {
        return site.equals(context.stages().siteOf(partition, site.offset()));
    }

    /** What has only been queued counts as read, since it may be committed at any moment. What was passed without being used does not. */
    boolean hasUsedTimeOf(CallSite site, Checkpoint sealed) {
        boolean wasPassedUnused = site.offset() < sealed.in(source).offset() && !usedTimes.mayInclude(site.offset());
        return reads(site) && queue.hasReadPast(site.offset()) && !wasPassedUnused;
    }

    boolean hasQueued(CallSite site) {
        return reads(site) && queue.reading() == RangeStatus.Reading.WELL && queue.hasQueued(site.offset());
    }

    Stream<VerdictReport> verdictReports() {
        return schemas.reports(epoch, source, queue.furthestRead());
    }

    @Override
    public CallSite siteOf(long offset) {
        return context.stages().siteOf(partition, offset);
    }

    @Override
    public boolean isBelieved(long offset) {
        // Below that level nobody could answer the question.
        return !context.termContext().features().has(Feature.BELIEVED_TIMES)
                || queue.hasReadPast(offset)
                || context.skips().vouchesForTime(siteOf(offset));
    }

    @Override
    public BoundedLateness.Timestamps inAdvance(BoundedLateness.Timestamps timestamps) {
        BoundedLateness.Timestamps guarded = schemas.guard((records, index) -> {
            try {
                return timestamps.of(records, index);
            } catch (UnknownSchemaException unknown) {
                if (unknown.isPending()) {
                    throw unknown;
                }
                return BoundedLateness.NONE;
            }
        });
        return (records, index) -> mayRunAhead(siteOf(records, index)) && !schemas.withholdsTime(records, index)
                ? context.running().timeOf(guarded, partition, records, index)
                : BoundedLateness.NONE;
    }

    @Override
    public void read(long offset, int maxBytes, Consumer<Result<Records>> then) {
        context.termContext().ports().log().read(context.inputs().layout().source(partition), offset, maxBytes, then);
    }

    @Override
    public long nanos() {
        return context.termContext().ports().loop().nanos();
    }

    private boolean mayRunAhead(CallSite site) {
        Skips skips = context.skips();
        return skips.isEmpty() || !(skips.forbidsAhead(site) || skips.withholdsTime(site) || skips.pausesTime(site));
    }

    /**
     * A record that is skipped by force gives no time, and nor does one that hung before any range had read its time. Either could otherwise
     * stop every range of its partition. Until that is settled the range waits before the record, since all must agree on the watermark.
     */
    private BoundedLateness.Timestamps watched(BoundedLateness.Timestamps timestamps) {
        Skips skips = context.skips();
        BoundedLateness.Timestamps guarded = schemas.guard(timestamps);
        return new BoundedLateness.Timestamps() {
            @Override
            public long of(Records records, int index) {
                return context.running().timeOf(guarded, partition, records, index);
            }

            @Override
            public boolean isWithheld(Records records, int index) {
                return isSkipped(records, index) || schemas.withholdsTime(records, index);
            }

            @Override
            public boolean isPaused(Records records, int index) {
                schemas.onNextRecord();
                awaitsBroadcasts = broadcasts != null && !broadcasts.admits(records, index);
                return schemas.awaitsOutputSchemas()
                        || (!skips.isEmpty() && skips.pausesTime(siteOf(records, index)))
                        || (!isSkipped(records, index) && schemas.awaitsVerdict(records, index))
                        || awaitsBroadcasts;
            }

            @Override
            public boolean waitsBriefly() {
                return schemas.waitsBriefly()
                        || (awaitsBroadcasts && broadcasts != null && broadcasts.hasWaitedBriefly());
            }

            @Override
            public Optional<Problem> problem() {
                return schemas.problem();
            }

            private boolean isSkipped(Records records, int index) {
                return !skips.isEmpty() && skips.withholdsTime(siteOf(records, index));
            }
        };
    }

    private CallSite siteOf(Records records, int index) {
        return siteOf(records.offsets()[index]);
    }
}
