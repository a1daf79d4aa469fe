package dev.tidewater.engine.worker;

import dev.tidewater.engine.keyspace.Range;
import dev.tidewater.engine.storage.checkpoint.PackedSteps;
import dev.tidewater.engine.storage.checkpoint.TurnStep;
import dev.tidewater.engine.time.Envelope;
import dev.tidewater.engine.time.RangeWatermark;
import dev.tidewater.engine.time.TurnMarks;
import dev.tidewater.engine.time.WatermarkRule;
import dev.tidewater.engine.worker.broadcast.RangeTurns;
import dev.tidewater.engine.worker.broadcast.TurnSteps;
import dev.tidewater.engine.worker.task.RangeProcessor;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Supplier;

/**
 * Adds steps and progress to the watermarks that a term sends to one stage on the way to a broadcast lookup. While the tables are quiet,
 * there are no steps, and the progress changes as seldom as that of an idle join.
 */
final class TurnFeed {
    /** A round with more steps than this for all its partitions together has them on a grid. */
    private static final int MAX_EXACT_STEPS = 4096;

    private record Sent(RangeTurns turns, long mark) {}

    private final int stage;
    private final Supplier<List<RangeProcessor>> senders;

    /** What the first part of the last round had. */
    private List<RangeWatermark> sentProgress = List.of();

    private List<Sent> sentMarks = List.of();

    /** @param senders the open ranges that write to the stage's topic, and may send marks now */
    TurnFeed(int stage, Supplier<List<RangeProcessor>> senders) {
        this.stage = stage;
        this.senders = senders;
    }

    boolean hasNews() {
        List<RangeWatermark> progress = progress();
        return !progress.isEmpty() && !progress.equals(sentProgress);
    }

    /** The record for one part of a round to so many partitions. */
    byte[] encode(List<RangeWatermark> watermarks, boolean isFirstPart, int partitions, boolean packs) {
        Map<Range, RangeTurns> byRange = new HashMap<>();
        senders.get().forEach(sender -> byRange.put(sender.range(), turnsOf(sender)));
        List<Sent> marks = watermarks.stream()
                .map(mark -> new Sent(Objects.requireNonNull(byRange.get(mark.range())), mark.watermark()))
                .toList();
        TurnSteps steps = new TurnSteps();
        marks.forEach(each -> each.turns.stepsFor(stage, each.mark).forEach(steps::add));
        List<RangeWatermark> progress = progress();
        if (isFirstPart) {
            sentProgress = progress;
            sentMarks = marks;
        }
        List<TurnStep> exact = steps.between(WatermarkRule.NONE, Long.MAX_VALUE);
        List<TurnStep> sent = (long) exact.size() * partitions <= MAX_EXACT_STEPS ? exact : steps.onGrid();
        return Envelope.of(new TurnMarks(packs ? PackedSteps.of(sent) : sent, watermarks, progress));
    }

    /** A later watermark replaces one that was left out, but each step is needed. So the next round has this one's too. */
    void onPartitionLeftOut() {
        sentMarks = List.of();
    }

    void onRoundEnded() {
        sentMarks.forEach(each -> each.turns.onDelivered(stage, each.mark));
        sentMarks = List.of();
    }

    private List<RangeWatermark> progress() {
        List<RangeWatermark> progress = new ArrayList<>();
        for (RangeProcessor sender : senders.get()) {
            long millis = turnsOf(sender)
                    .nextProgress(sender.marks().hasFiredAll(), sender.marks().firedThrough());
            if (millis != WatermarkRule.NONE) {
                progress.add(new RangeWatermark(sender.range(), millis));
            }
        }
        return progress;
    }

    private static RangeTurns turnsOf(RangeProcessor sender) {
        return Objects.requireNonNull(sender.tables().turns());
    }
}
