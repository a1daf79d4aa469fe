package dev.tidewater.engine.worker.broadcast;

import dev.tidewater.engine.port.Records;
import dev.tidewater.engine.storage.checkpoint.TableCut;
import dev.tidewater.engine.storage.checkpoint.Turn;
import dev.tidewater.engine.time.RecordWindow;
import dev.tidewater.engine.time.WatermarkRule;
import dev.tidewater.engine.worker.input.Arrivals;
import dev.tidewater.engine.worker.input.InputBatch;
import dev.tidewater.engine.worker.input.InputQueue;
import dev.tidewater.engine.worker.join.ConfirmedEnds;
import dev.tidewater.engine.worker.join.SteppedTime;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** The turns of a range that reads one of the job's inputs, which it finds for each of its sources. After two growths, several of those can read one partition. */
final class InputTurns implements TurnSource, Arrivals {
    private final List<PartitionTurns> sources;
    private final ConfirmedEnds ends;
    private final WindowCuts cuts;
    private final TurnSteps steps;
    private final BooleanSupplier areGiven;

    /** See {@link TurnLimit#of}. */
    private final LongSupplier lastDueMillis;

    /** If so, a rise by idleness may give calls their cuts, and the progress must not pass one that is overdue. */
    private final boolean leadsToTimers;

    /** The progress, by the watermark that the sources had when they made it. */
    private final SteppedTime progress = new SteppedTime();

    InputTurns(
            List<InputQueue> queues,
            ConfirmedEnds ends,
            WindowCuts cuts,
            TurnSteps steps,
            BooleanSupplier areGiven,
            LongSupplier lastDueMillis,
            boolean leadsToTimers) {
        this.leadsToTimers = leadsToTimers;
        this.lastDueMillis = lastDueMillis;
        this.cuts = cuts;
        this.steps = steps;
        this.areGiven = areGiven;
        this.ends = ends;
        this.sources = queues.stream()
                .map(queue -> {
                    PartitionTurns turns = new PartitionTurns(queue, ends.windows(), cuts, steps, areGiven);
                    queue.listenWith(turns);
                    return turns;
                })
                .toList();
    }

    @Override
    public Turn turnOf(int partition, Records records, int index) {
        return sourceOf(partition, records, index).turnAt(records.offsets()[index]);
    }

    @Override
    public boolean admits(InputBatch batch, long offset) {
        boolean admits = true;
        for (int i = 0; i < sources.size(); i++) {
            admits &= sources.get(i).partition() != batch.partition()
                    || sources.get(i).advanceThrough(offset);
        }
        return admits;
    }

    @Override
    public boolean isWithinLimit(InputBatch batch, int index) {
        return !isLimited()
                || turnOf(batch.partition(), batch.records(), index).dueMillis() <= lastDueMillis.getAsLong();
    }

    @Override
    public boolean isLimited() {
        return lastDueMillis.getAsLong() != TurnLimit.NONE;
    }

    @Override
    public long watermarkLimit() {
        long limit = watermarkWithinLimit();
        for (int i = 0; i < sources.size(); i++) {
            if (!sources.get(i).catchUp()) {
                limit = Math.min(limit, sources.get(i).knownWatermark());
            }
        }
        return limit;
    }

    @Override
    public long knownWatermark() {
        return sources.stream().mapToLong(PartitionTurns::knownWatermark).reduce(watermarkWithinLimit(), Math::min);
    }

    /** With several sources the range's watermark rises only between batches, so records that it has taken may have yet to fire their timers. */
    @Override
    public long progressMillis(long mark) {
        long dueMillis = Long.MAX_VALUE;
        long watermark = Long.MAX_VALUE;
        long idleMillis = Long.MAX_VALUE;
        for (int i = 0; i < sources.size(); i++) {
            if (!sources.get(i).catchUp()) {
                return WatermarkRule.NONE;
            }
            dueMillis = Math.min(dueMillis, sources.get(i).dueMillis());
            watermark = Math.min(watermark, sources.get(i).watermark());
            idleMillis = leadsToTimers ? Math.min(idleMillis, sources.get(i).idleRiseMillis()) : idleMillis;
        }
        long millis = Math.min(ends.deliveredMillisIfPast(dueMillis), idleMillis);
        if (isLimited()) {
            // Any further, and timers in processing time would reach later polls.
            millis = Math.min(millis, lastDueMillis.getAsLong() + 1);
        }
        progress.add(Math.min(watermark, watermarkWithinLimit()), millis);
        return progress.advanceTo(mark);
    }

    @Override
    public boolean areRecorded() {
        return areGiven.getAsBoolean() && ends.windows().areRecorded();
    }

    @Override
    public @Nullable RecordWindow windowOf(InputQueue source, long offset, int leaderEpoch) {
        RecordWindow window = wholeWindowOf(source, offset, leaderEpoch);
        return window == null ? null : cuts.inOrderOf(window, turnsOf(source).turnAt(offset));
    }

    @Override
    public @Nullable RecordWindow windowOfUnread(InputQueue source, long offset, int leaderEpoch, long stampMillis) {
        RecordWindow window = wholeWindowOf(source, offset, leaderEpoch);
        return window == null ? null : cuts.inOrderOfStamp(window, stampMillis);
    }

    private @Nullable RecordWindow wholeWindowOf(InputQueue source, long offset, int leaderEpoch) {
        return turnsOf(source).advanceThrough(offset)
                ? ends.windows().find(source.range().partition(), offset, leaderEpoch)
                : null;
    }

    @Override
    public long endOf(RecordWindow window, InputQueue source, long offset) {
        long end = ends.windows().endOfWindowAt(source.range().partition(), offset);
        return window.isGap() ? turnsOf(source).endOfTurnAt(offset, end) : end;
    }

    @Override
    public long unreadAfterMillis(InputQueue source) {
        return turnsOf(source).advanceThrough(source.readOffset() - 1)
                ? ends.unreadAfterMillis(source)
                : WatermarkRule.NONE;
    }

    @Override
    public Optional<Boolean> surelyPrecedes(
            InputQueue source, long offset, int leaderEpoch, InputQueue other, long otherOffset, boolean readsTicks) {
        return ends.windows()
                .surelyPrecedes(
                        source.range().partition(),
                        offset,
                        leaderEpoch,
                        other.range().partition(),
                        otherOffset,
                        readsTicks);
    }

    @Override
    public long watermarkWithin(TableCut cut, long dueMillis) {
        return Math.min(knownWatermark(), Math.max(steps.watermarkWithin(cut), steps.watermarkBefore(dueMillis)));
    }

    private long watermarkWithinLimit() {
        return isLimited() ? steps.watermarkBefore(lastDueMillis.getAsLong() + 1) : Long.MAX_VALUE;
    }

    private PartitionTurns turnsOf(InputQueue source) {
        return sources.stream().filter(turns -> turns.isOf(source)).findAny().orElseThrow();
    }

    long aheadMillis() {
        return cuts.aheadMillis();
    }

    /** The first that reads the partition, unless the record is a later one's. */
    private PartitionTurns sourceOf(int partition, Records records, int index) {
        PartitionTurns found = null;
        for (int i = 0; i < sources.size(); i++) {
            PartitionTurns source = sources.get(i);
            if (source.partition() == partition && (found == null || source.hasQueued(records, index))) {
                found = source;
            }
        }
        if (found != null) {
            return found;
        }
        throw new IllegalArgumentException("the range reads no partition with the id " + partition);
    }
}
