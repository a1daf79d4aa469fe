package dev.tidewater.engine.worker.order;

import dev.tidewater.engine.storage.checkpoint.AddedSource;
import dev.tidewater.engine.time.Watermark;
import dev.tidewater.engine.worker.input.InputQueue;
import dev.tidewater.engine.worker.input.RangeInput;
import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** How far a range has processed its input, as a checkpoint has it. It stands still once the range has stopped, when the input itself is closed. */
public final class RangePosition {
    private record Stop(long offset, long watermark, long homeWatermark, List<AddedSource.Advance> advances) {}

    private final InputQueue home;
    private final RangeInput input;
    private final UnaryOperator<Watermark> cap;
    private @Nullable Stop stop;

    /**
     * @param home the source that reads its own partition. That is all of its input, unless the topic has gained partitions
     * @param cap keeps a watermark behind the records that have left the input, and wait for their turns
     */
    public RangePosition(InputQueue home, RangeInput input, UnaryOperator<Watermark> cap) {
        this.cap = cap;
        this.home = home;
        this.input = input;
    }

    public InputQueue home() {
        return home;
    }

    public RangeInput input() {
        return input;
    }

    /** In its own partition. */
    public long offset() {
        return stop == null ? home.resumePoint().offset() : stop.offset();
    }

    /** Of all its sources together. */
    public long watermark() {
        return stop == null ? cap.apply(input.resumeWatermark()).millis() : stop.watermark();
    }

    public long homeWatermark() {
        return stop == null ? cap.apply(home.resumePoint().watermark()).millis() : stop.homeWatermark();
    }

    /** In each of its other sources. */
    public List<AddedSource.Advance> advances() {
        return stop == null ? input.advances() : stop.advances();
    }

    public boolean isStopped() {
        return stop != null;
    }

    public void stop() {
        stop = new Stop(offset(), watermark(), homeWatermark(), input.advances());
    }
}
