package dev.tidewater.engine.worker.order;

import dev.tidewater.engine.protocol.Wait;
import org.jspecify.annotations.Nullable;

/** Something that can keep a range from making any call. The same answer stops the range and appears in its status. */
public interface Hold {
    /** Null while it lets the range go on. */
    @Nullable
    Wait waitsFor();
}
