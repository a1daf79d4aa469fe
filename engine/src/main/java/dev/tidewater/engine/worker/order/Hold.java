package dev.tidewater.engine.worker.order;

import org.jspecify.annotations.Nullable;
import dev.tidewater.engine.protocol.Wait;

/** Something that can keep a range from making any call. The same answer stops the range and appears in its status. */
public interface Hold {
    /** Null while it lets the range go on. */
    @Nullable
    Wait waitsFor();
}
