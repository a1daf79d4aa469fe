package dev.tidewater.node.state;

import com.fasterxml.jackson.core.JsonGenerator;
import dev.tidewater.engine.storage.checkpoint.BroadcastPast;
import dev.tidewater.engine.storage.checkpoint.InputPast;
import dev.tidewater.engine.storage.checkpoint.JoinOrder;
import dev.tidewater.engine.storage.checkpoint.TombstoneRetention;
import dev.tidewater.engine.wire.MalformedException;
import java.io.IOException;
import java.util.Base64;
import java.util.Optional;

/** An {@link InputPast} as fields of each range of its stage. Gaps that an operator has accepted are left out, and asked about again. */
final class ExportedPast {
    private static final String BEGUN = "begun";
    private static final String LOAD_START = "load_start";
    private static final String KEPT = "tombstones_kept_ms";
    private static final String EXPIRED_BEFORE = "tombstones_expired_before";
    private static final String JOIN_ORDER = "join_order";

    private static final String BROADCAST = "broadcast";

    private ExportedPast() {}

    static void write(InputPast past, JsonGenerator out) throws IOException {
        if (past.hasBegun().isPresent()) {
            out.writeBooleanField(BEGUN, past.hasBegun().get());
        }
        if (past.loadStartMillis().isPresent()) {
            out.writeNumberField(LOAD_START, past.loadStartMillis().get());
        }
        if (past.joinOrder().isPresent()) {
            out.writeStringField(JOIN_ORDER, past.joinOrder().get().word());
        }
        if (past.retention().isPresent()) {
            out.writeNumberField(KEPT, past.retention().get().keptMillis());
            out.writeNumberField(EXPIRED_BEFORE, past.retention().get().expiredBeforeMillis());
        }
    }

    static InputPast read(ExportLine line) {
        return new InputPast(
                line.optionalFlag(BEGUN),
                numberIn(line, LOAD_START),
                numberIn(line, KEPT).map(kept -> new TombstoneRetention(kept, line.number(EXPIRED_BEFORE))),
                Optional.empty(),
                line.optionalText(JOIN_ORDER).map(JoinOrder::named));
    }

    /** It is the range's own, and nothing in it is for editing. */
    static void writeBroadcast(Optional<BroadcastPast> past, JsonGenerator out) throws IOException {
        if (past.isPresent()) {
            out.writeBinaryField(BROADCAST, BroadcastPast.FORMAT.encode(past.get()));
        }
    }

    static Optional<BroadcastPast> readBroadcast(ExportLine line) {
        try {
            return line.optionalText(BROADCAST).map(Base64.getDecoder()::decode).map(BroadcastPast.FORMAT::decode);
        } catch (MalformedException | IllegalArgumentException e) {
            throw new IllegalArgumentException("its field broadcast has been changed; restore it, or leave it out", e);
        }
    }

    private static Optional<Long> numberIn(ExportLine line, String name) {
        return line.optionalNumber(name).stream().boxed().findAny();
    }
}
