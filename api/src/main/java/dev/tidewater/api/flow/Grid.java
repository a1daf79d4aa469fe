package dev.tidewater.api.flow;

import dev.tidewater.api.Timer;
import java.math.BigInteger;
import java.util.stream.LongStream;

/** The arithmetic of {@link Windows.Fixed}, in milliseconds. */
record Grid(long size, long slide, long offset) implements Tiling {
    static Grid of(Windows.Fixed windows) {
        return new Grid(
                windows.size().toMillis(),
                windows.slide().toMillis(),
                windows.offset().toMillis());
    }

    /** The start of the first window that holds a time. */
    long firstStart(long millis) {
        return floor(millis - size, slide) + slide;
    }

    /** The timer that falls due at a window's last instant. */
    Timer closing(long start) {
        return Timer.inEventTime(start + size - 1);
    }

    long startOfClosed(Timer closing) {
        return closing.atMillis() + 1 - size;
    }

    /** The widest stretch that no window begins or ends within, if time is cut evenly. */
    long pane() {
        return BigInteger.valueOf(size).gcd(BigInteger.valueOf(slide)).longValue();
    }

    long floor(long millis, long step) {
        return millis - Math.floorMod(millis - offset, step);
    }

    /** A window's number is its start. */
    @Override
    public LongStream windowsOf(long millis) {
        return LongStream.iterate(firstStart(millis), start -> start <= millis, start -> start + slide);
    }

    @Override
    public boolean isTumbling() {
        return size == slide;
    }

    @Override
    public long startOf(long window) {
        return window;
    }

    @Override
    public long endOf(long window) {
        return window + size;
    }

    @Override
    public String label() {
        return size + "-" + slide + (offset == 0 ? "" : "-" + offset);
    }
}
