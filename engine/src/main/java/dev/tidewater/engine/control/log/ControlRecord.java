package dev.tidewater.engine.control.log;

import dev.tidewater.engine.port.Address;
import dev.tidewater.engine.wire.WireFormat;
import java.util.List;

/** One record of the control log. */
public sealed interface ControlRecord {
    WireFormat<ControlRecord> FORMAT = new WireFormat<>(ControlRecord.class, 5);

    /** Fences every earlier leader. Its offset is the generation of the records that may follow. */
    record Claim(Address controller) implements ControlRecord {}

    /** Counts if it has the latest claim's generation and the next number. With no events, it is a sign of life. */
    record Batch(long generation, long number, List<ControlEvent> events) implements ControlRecord {}
}
