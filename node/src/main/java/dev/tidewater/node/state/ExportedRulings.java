package dev.tidewater.node.state;

import com.fasterxml.jackson.core.JsonGenerator;
import dev.tidewater.engine.storage.savepoint.Savepoint;
import dev.tidewater.engine.storage.schema.SchemaVerdict;
import dev.tidewater.engine.wire.WireFormat;
import dev.tidewater.node.importing.Import;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * What a job had settled about records of its inputs, as fields of an export's first line. Ranges of one partition are at different
 * offsets, and those that are behind must treat a record as the others did. Thread-safe.
 */
final class ExportedRulings {
    private static final WireFormat<SchemaVerdict> VERDICT = new WireFormat<>(SchemaVerdict.class, 1);

    private final Map<String, List<SchemaVerdict>> verdicts = new HashMap<>();
    private final List<Savepoint.Timeless> timeless = new ArrayList<>();

    static void write(Savepoint savepoint, JsonGenerator out) throws IOException {
        if (savepoint.inputs().stream().anyMatch(input -> !input.verdicts().isEmpty())) {
            out.writeArrayFieldStart("verdicts");
            for (Savepoint.Input input : savepoint.inputs()) {
                for (SchemaVerdict verdict : input.verdicts()) {
                    out.writeStartObject();
                    out.writeStringField("stage", input.stage());
                    out.writeBinaryField("verdict", VERDICT.encode(verdict));
                    out.writeEndObject();
                }
            }
            out.writeEndArray();
        }
        if (!savepoint.timeless().isEmpty()) {
            out.writeArrayFieldStart("timeless");
            for (Savepoint.Timeless record : savepoint.timeless()) {
                out.writeStartObject();
                out.writeStringField("stage", record.stage());
                out.writeNumberField("partition", record.partition());
                out.writeNumberField("offset", record.offset());
                out.writeEndObject();
            }
            out.writeEndArray();
        }
    }

    synchronized void read(ExportLine header, Import into) {
        header.objects("verdicts")
                .forEach(line -> verdicts.computeIfAbsent(stageOf(line, into), _ -> new ArrayList<>())
                        .add(verdictIn(line)));
        header.objects("timeless")
                .forEach(line -> timeless.add(
                        new Savepoint.Timeless(stageOf(line, into), line.count("partition"), line.number("offset"))));
    }

    synchronized List<SchemaVerdict> verdictsOf(String stage) {
        return List.copyOf(verdicts.getOrDefault(stage, List.of()));
    }

    synchronized List<Savepoint.Timeless> timeless() {
        return List.copyOf(timeless);
    }

    private static String stageOf(ExportLine line, Import into) {
        var _ = into.stageOrItsBack(line.text("stage"));
        return line.text("stage");
    }

    private static SchemaVerdict verdictIn(ExportLine line) {
        try {
            return VERDICT.decode(Base64.getDecoder().decode(line.text("verdict")));
        } catch (RuntimeException e) {
            throw new IllegalArgumentException("its \"verdicts\" are not as an export wrote them", e);
        }
    }
}
