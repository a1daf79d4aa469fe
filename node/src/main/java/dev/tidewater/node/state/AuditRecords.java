package dev.tidewater.node.state;

import com.fasterxml.jackson.core.JsonGenerator;
import dev.tidewater.api.Codec;
import dev.tidewater.api.Stage;
import dev.tidewater.engine.keyspace.PreloadOffsets;
import dev.tidewater.engine.protocol.Mend;
import dev.tidewater.engine.storage.cell.CellReader;
import java.io.IOException;
import java.time.Instant;
import java.util.Arrays;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Shows the audit records of mends, which reads and scans find as a map that every stage with state has. */
final class AuditRecords {
    static final String STATE = ":mends";

    private AuditRecords() {}

    /** Its values are shown as the stage's present code reads them, or else as bytes. */
    static void write(JsonGenerator out, Stage<?, ?> stage, CellReader cell) throws IOException {
        Mend.Audit audit = Mend.Audit.FORMAT.decode(
                Arrays.copyOfRange(cell.array(), cell.valueStart(), cell.valueStart() + cell.valueLength()));
        NamedState state = NamedState.asDeclared(stage, audit.state());
        out.writeStartObject();
        out.writeStringField("id", audit.id());
        out.writeStringField("reason", audit.reason());
        out.writeStringField("time", Instant.ofEpochMilli(audit.millis()).toString());
        out.writeNumberField("offset", PreloadOffsets.shown(audit.offset()));
        out.writeStringField("state", audit.state());
        if (audit.at().isPresent()) {
            write(out, "at", state.subKeyCodec(), audit.at());
        }
        out.writeStringField("version", audit.version());
        if (audit.before().isPresent() || audit.version().equals(Mend.NONE)) {
            write(out, "before", state.valueCodec(), audit.before());
        }
        write(out, "after", state.valueCodec(), audit.after());
        out.writeEndObject();
    }

    private static void write(JsonGenerator out, String field, @Nullable Codec<?> codec, Optional<byte[]> bytes)
            throws IOException {
        out.writeFieldName(field);
        if (bytes.isEmpty()) {
            out.writeNull();
        } else {
            JsonValues.write(out, codec, bytes.get(), 0, bytes.get().length);
        }
    }
}
