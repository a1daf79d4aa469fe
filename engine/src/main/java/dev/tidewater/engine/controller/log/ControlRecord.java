package dev.tidewater.engine.controller.log;

import dev.tidewater.engine.journal.Addressed;
import dev.tidewater.engine.journal.RecordPart;
import dev.tidewater.engine.port.Address;
import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.wire.Case;
import dev.tidewater.engine.wire.Field;
import dev.tidewater.engine.wire.WireFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** One record of the control log. */
public sealed interface ControlRecord {
    WireFormat<ControlRecord> FORMAT = WireFormat.leveled(ControlRecord.class, 7, Map.of());

    /** Fences every earlier leader. Its offset is the generation of the records that may follow. */
    @Case(1)
    record Claim(@Field(1) Address controller) implements ControlRecord {}

    /**
     * Counts if it has the latest claim's generation and the next number. With no events, it is a sign of life.
     *
     * @param alone whether the leader hears no worker
     * @param unreached a few partitions that failovers wait for, and that the leader does not get through to
     * @param leader with a restatement, since the claim is then trimmed away
     */
    @Case(2)
    record Batch(
            @Field(1) long generation,
            @Field(2) long number,
            @Field(3) List<ControlEvent> events,
            @Field(value = 33, optional = true) long address,
            @Field(value = 72, optional = true) boolean alone,
            @Field(90) List<Partition> unreached,
            @Field(350) Optional<Address> leader)
            implements ControlRecord, Addressed {
        public Batch(long generation, long number, List<ControlEvent> events) {
            this(generation, number, events, 0, false, List.of(), Optional.empty());
        }
    }

    /** Means nothing. A standby appends it to learn whether the log would have taken a leader's record. */
    @Case(3)
    record Probe() implements ControlRecord {}

    /**
     * Part of a batch that the topic would not take whole.
     *
     * @param writer the leader's generation
     */
    @Case(460)
    record Part(
            @Field(1) long writer,
            @Field(2) long address,
            @Field(3) RecordPart.Piece piece) implements ControlRecord, RecordPart {}
}
