package dev.tidewater.api.spi;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.MapSpec;
import dev.tidewater.api.StateSpec;
import java.util.regex.Pattern;

/**
 * Where a sliding window keeps merged spans of its panes: among those panes, under keys that are later than any time. So they
 * are erased with the panes. A job has no need of this class.
 */
public final class PaneSpans {
    private static final long MIDDLE = 3L << 61;
    private static final long MAX_PANE = 1L << 54;
    private static final Pattern STATE = Pattern.compile("[\\w-]+\\.panes-\\d+-\\d+(--?\\d+)?");

    private PaneSpans() {}

    /** Whether a span may begin at the pane of this number. */
    public static boolean canBeginAt(long pane) {
        return Math.abs(pane) < MAX_PANE;
    }

    /** Spans sort by their first pane. This one has 2 to the power of its level. */
    public static long keyOf(long firstPane, int level) {
        return MIDDLE + firstPane * Long.SIZE + level;
    }

    /** A span only saves work. An import leaves it out, since its panes may have been edited. */
    public static boolean isSpan(StateSpec state, byte[] mapKey) {
        return state instanceof MapSpec<?, ?> map
                && map.keyCodec().equals(Codecs.LONG)
                && STATE.matcher(state.name()).matches()
                && Codecs.LONG.decode(mapKey, 0, mapKey.length) >= keyOf(-MAX_PANE, 0);
    }
}
