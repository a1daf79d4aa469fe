package dev.tidewater.node.state;

import com.fasterxml.jackson.core.JsonGenerator;
import dev.tidewater.api.Codecs;
import dev.tidewater.api.Stage;
import dev.tidewater.api.spi.MendRule;
import dev.tidewater.engine.keyspace.PreloadOffsets;
import dev.tidewater.engine.protocol.Mend;
import dev.tidewater.engine.protocol.ReadAnswer;
import dev.tidewater.engine.storage.cell.CellReader;
import dev.tidewater.engine.storage.schema.ReadersBytes;
import java.io.IOException;
import java.util.Optional;

/**
 * Shows what a read or a scan has found for one key.
 *
 * @param state empty for the stage's view
 * @param showsVersions whether each value has the version that a mend of it must name
 */
record ResultWriter(Stage<?, ?> stage, Optional<NamedState> state, boolean showsVersions) {
    ResultWriter {
        if (showsVersions && state.isEmpty()) {
            throw new IllegalArgumentException("a view has no version; name the state");
        }
    }

    void write(JsonGenerator out, byte[] key, ReadAnswer answer) throws IOException {
        out.writeStartObject();
        byte[] found = answer.view().orElse(new byte[0]);
        boolean mayDecode = found.length > 0 || ReadersBytes.areSafeFor(stage.keyCodec());
        out.writeFieldName("key");
        JsonValues.write(out, mayDecode ? stage.keyCodec() : Codecs.STRING, key, 0, key.length);
        out.writeNumberField("epoch", answer.epoch().number());
        if (answer.partition().isPresent()) {
            out.writeNumberField("partition", answer.partition().get());
        }
        out.writeNumberField("offset", PreloadOffsets.shown(answer.offset()));

        CellReader cell = new CellReader().reset(found);
        if (state.isPresent() && !state.get().isValue()) {
            writeEntries(out, state.get(), cell);
        } else if (found.length == 0) {
            out.writeNullField("value");
            if (showsVersions) {
                out.writeStringField("version", Mend.NONE);
            }
        } else if (state.isPresent() && cell.next()) {
            writeValue(out, state.get(), cell);
        } else {
            out.writeFieldName("value");
            if (!JsonValues.copyIfJson(out, found, 0, found.length)) {
                JsonValues.write(out, Codecs.STRING, found, 0, found.length);
            }
        }
        out.writeEndObject();
    }

    private void writeEntries(JsonGenerator out, NamedState named, CellReader cell) throws IOException {
        out.writeArrayFieldStart("entries");
        boolean more = cell.next();
        for (; more && !cell.isDeletion(); more = cell.next()) {
            out.writeStartObject();
            out.writeFieldName("at");
            named.writeSubKey(out, cell);
            writeValue(out, named, cell);
            out.writeEndObject();
        }
        out.writeEndArray();
        if (more) {
            out.writeFieldName("next");
            named.writeBound(out, cell);
        }
    }

    private void writeValue(JsonGenerator out, NamedState named, CellReader cell) throws IOException {
        out.writeFieldName("value");
        if (named.storedName().equals(MendRule.RECORDS.name())) {
            AuditRecords.write(out, stage, cell);
        } else {
            named.writeValue(out, cell);
        }
        if (showsVersions) {
            out.writeStringField("version", Mend.versionOf(cell.array(), cell.valueStart(), cell.valueLength()));
        }
    }
}
