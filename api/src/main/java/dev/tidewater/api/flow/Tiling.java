package dev.tidewater.api.flow;

import java.util.stream.LongStream;

/** Windows whose bounds do not depend on the records. Each has a number, which rises with its start. */
interface Tiling {
    /** The numbers of the windows that hold a time. */
    LongStream windowsOf(long millis);

    /** Whether a time is in just one window. */
    boolean isTumbling();

    long startOf(long window);

    long endOf(long window);

    /** Part of a state's name, so that what was stored for one tiling is never read as another's. */
    String label();
}
