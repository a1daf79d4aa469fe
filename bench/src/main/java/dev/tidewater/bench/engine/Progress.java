package dev.tidewater.bench.engine;

import java.util.List;
import java.util.Map;

/**
 * An engine's state, as far as a scenario cares.
 *
 * @param workers how many have a share of the job
 * @param carrying whether each of the workers that there should be is processing its whole share
 * @param finished whether, besides, the last byte has moved and released workers are gone
 * @param counters running totals that show how the engine went about it, by the name to print; those whose name ends
 *     in "bytes" are printed as sizes
 */
public record Progress(
        int workers,
        boolean carrying,
        boolean finished,
        long bytesLeft,
        Map<String, Long> counters,
        List<String> problems) {

    /** The counter of workers that came back under an id that had been seen before. */
    public static final String REJOINS = "rejoins";

    public static final String MOVED_BYTES = "moved bytes";

    public static final String MISSES = "cache misses";

    /** The counter of misses for which a whole range had to wait. */
    public static final String STOPPING_MISSES = "misses that stopped a range";

    /** For whoever does not ask. */
    public static final Progress UNKNOWN = new Progress(0, false, false, 0, Map.of(), List.of());
}
