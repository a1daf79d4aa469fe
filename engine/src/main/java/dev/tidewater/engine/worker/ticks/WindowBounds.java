package dev.tidewater.engine.worker.ticks;

import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.storage.checkpoint.TableCut;
import dev.tidewater.engine.time.RecordWindow;
import dev.tidewater.engine.time.SourceTime;
import dev.tidewater.engine.time.WatermarkRule;
import dev.tidewater.engine.time.ticks.Tick;
import java.util.Comparator;
import java.util.List;

/**
 * What one party, a range or the controllers, knows of the arrival of some records that follow each other.
 *
 * @param cutMillis when the cut was answered, which is never before {@code byMillis}
 * @param untilOffset the records from here on arrived later
 */
record WindowBounds(
        long afterMillis, long byMillis, long cutMillis, TableCut cutBefore, TableCut cut, long untilOffset) {

    private static final long NEVER = Long.MAX_VALUE;

    static WindowBounds ofTicks(List<Tick> ticks, Partition partition, long offset, int leaderEpoch) {
        long afterMillis = ticks.stream()
                .filter(tick -> tick.lacks(partition, offset, leaderEpoch))
                .mapToLong(Tick::askedMillis)
                .max()
                .orElse(WatermarkRule.NONE);
        // A tick that lacks the record may still have found its tables after the record had come.
        TableCut cutBefore = TableCut.NONE;
        for (Tick tick : ticks) {
            if (tick.answeredMillis() <= afterMillis && tick.lacks(partition, offset, leaderEpoch)) {
                cutBefore = tick.cut().laterOf(cutBefore);
            }
        }
        List<Tick> having = ticks.stream()
                .filter(tick -> tick.has(partition, offset, leaderEpoch))
                .sorted(Comparator.comparingLong(Tick::answeredMillis))
                .toList();
        if (having.isEmpty()) {
            return new WindowBounds(afterMillis, NEVER, NEVER, cutBefore, TableCut.NONE, Long.MAX_VALUE);
        }
        long byMillis = having.getFirst().answeredMillis();
        TableCut cut = TableCut.NONE;
        long untilOffset = Long.MAX_VALUE;
        for (Tick tick : having) {
            untilOffset = Math.min(untilOffset, tick.endOf(partition));
            // A table that the first tick left out may come from another, unless that would make its version too late.
            if (isPrompt(afterMillis, tick.answeredMillis()) || !isPrompt(afterMillis, byMillis)) {
                cut = cut.earlierOf(tick.cut());
            }
        }
        // Controllers whose clocks disagree leave the start unknown.
        return new WindowBounds(
                afterMillis <= byMillis ? afterMillis : WatermarkRule.NONE,
                byMillis,
                byMillis,
                cutBefore,
                cut,
                untilOffset);
    }

    private static boolean isPrompt(long afterMillis, long millis) {
        return millis <= afterMillis + SourceTime.PROMPT_MILLIS;
    }

    boolean isGap() {
        return !isPrompt(afterMillis, cutMillis);
    }

    /**
     * A range's own bounds, narrowed by those of the ticks. Cuts are offsets, and hold whatever the clocks say. The ticks' times count only if
     * they overlap the range's own.
     */
    RecordWindow narrowedBy(WindowBounds ticks) {
        boolean doClocksAgree = ticks.afterMillis <= byMillis && afterMillis <= ticks.byMillis;
        long after = doClocksAgree ? Math.max(afterMillis, ticks.afterMillis) : afterMillis;
        long by = doClocksAgree ? Math.min(byMillis, ticks.byMillis) : byMillis;
        boolean isOwnPrompt = isPrompt(after, cutMillis);
        boolean areTicksPrompt = !ticks.isGap() || (doClocksAgree && isPrompt(after, ticks.cutMillis));
        TableCut end;
        if (isOwnPrompt == areTicksPrompt) {
            end = ticks.cut.earlierOf(cut);
        } else {
            end = isOwnPrompt ? cut : ticks.cut;
        }
        return new RecordWindow(after, by, !isOwnPrompt && !areTicksPrompt, cutBefore.laterOf(ticks.cutBefore), end);
    }

    WindowBounds withoutCuts() {
        return new WindowBounds(afterMillis, byMillis, cutMillis, TableCut.NONE, TableCut.NONE, untilOffset);
    }

    RecordWindow toWindow() {
        return new RecordWindow(afterMillis, byMillis, isGap(), cutBefore, cut);
    }
}
