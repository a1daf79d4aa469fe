package dev.tidewater.node.state;

import com.fasterxml.jackson.core.JsonGenerator;
import dev.tidewater.api.Codec;
import dev.tidewater.api.Job;
import dev.tidewater.api.MapSpec;
import dev.tidewater.api.Stage;
import dev.tidewater.api.spi.KeySpelling;
import dev.tidewater.api.spi.Stamped;
import dev.tidewater.api.spi.StoredExpiry;
import dev.tidewater.engine.keyspace.Keys;
import dev.tidewater.engine.port.ObjectStore;
import dev.tidewater.engine.port.TopicId;
import dev.tidewater.engine.protocol.Selection;
import dev.tidewater.engine.storage.cell.CellNames;
import dev.tidewater.engine.storage.cell.CellReader;
import dev.tidewater.engine.storage.checkpoint.Checkpoint;
import dev.tidewater.engine.storage.checkpoint.FutureRecord;
import dev.tidewater.engine.storage.checkpoint.LeaderEpochEnd;
import dev.tidewater.engine.storage.checkpoint.SlicePosition;
import dev.tidewater.engine.storage.checkpoint.StateNote;
import dev.tidewater.engine.storage.savepoint.SavedCells;
import dev.tidewater.engine.storage.savepoint.Savepoint;
import dev.tidewater.engine.storage.schema.Compatibility;
import dev.tidewater.engine.storage.schema.JobSchema;
import dev.tidewater.engine.storage.schema.KeyLayouts;
import dev.tidewater.engine.storage.schema.KeySchemaId;
import dev.tidewater.engine.time.KeyedTimer;
import dev.tidewater.engine.time.TimerHold;
import dev.tidewater.engine.time.WatermarkRule;
import dev.tidewater.engine.wire.WireFormat;
import java.io.IOException;
import java.io.OutputStream;
import java.time.Instant;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A savepoint as JSON lines: a header, then each range followed by its values, entries and timers, then an end. A line is
 * never more than one cell, so neither end needs the memory for a whole key.
 */
final class Export {
    static final int FORMAT = 1;
    static final String EXCERPT = "excerpt";
    static final WireFormat<JobSchema> WRITER = new WireFormat<>(JobSchema.class, 1);

    private final Savepoint savepoint;
    private final Optional<Job> job;
    private final KeySpelling spelling;
    private final JsonGenerator out;
    private final Map<String, Optional<NamedState>> statesOfPart = new HashMap<>();
    private final Map<Codec<?>, ExactJson> forms = new HashMap<>();
    private Map<String, StoredExpiry> expiring = Map.of();
    private long cells;

    private Export(Savepoint savepoint, Optional<Job> job, JsonGenerator out) {
        this.savepoint = savepoint;
        this.job = job;
        this.spelling = KeySpelling.of(savepoint.hasCanonicalKeys());
        this.out = out;
    }

    static void write(Savepoint savepoint, ObjectStore store, Optional<Job> job, OutputStream to) throws IOException {
        of(savepoint, store, job, Excerpt.ALL).writeTo(to);
    }

    /**
     * Refuses an excerpt that the savepoint does not have, before anything is written.
     *
     * @param job has the codecs; without it, or if it could not read the savepoint, keys and values are only bytes
     */
    static StoredSavepoints.Lines of(Savepoint savepoint, ObjectStore store, Optional<Job> job, Excerpt excerpt) {
        KeyLayouts layouts = KeyLayouts.of(savepoint.writers(), false);
        Optional<Job> codecs = job.map(it -> layouts.applyTo(it, List.of())).filter(it -> canDecode(it, savepoint));
        Set<String> stages = excerpt.stagesIn(savepoint, codecs.map(Job::stages).orElse(List.of()));
        return to -> {
            try (JsonGenerator out = JsonValues.FACTORY.createGenerator(to)) {
                // A line that an error cut short must not be made to look whole.
                out.disable(JsonGenerator.Feature.AUTO_CLOSE_JSON_CONTENT)
                        .disable(JsonGenerator.Feature.AUTO_CLOSE_TARGET)
                        .setRootValueSeparator(null);
                new Export(savepoint, codecs, out).writeAll(new SavedCells(store), excerpt, stages);
            }
        };
    }

    /** State that it does not declare is no obstacle here. */
    private static boolean canDecode(Job job, Savepoint savepoint) {
        List<String> names = savepoint.writers().stream()
                .flatMap(writer -> writer.stages().stream())
                .flatMap(stage -> stage.states().stream())
                .map(JobSchema.StateSchema::name)
                .toList();
        JobSchema reader = JobSchema.of(job, names);
        return Compatibility.ofDecoding(
                        reader,
                        savepoint.writers().stream()
                                .map(writer -> writer.inheritedBy(reader))
                                .toList())
                .isEmpty();
    }

    private void writeAll(SavedCells saved, Excerpt excerpt, Set<String> stages) throws IOException {
        boolean isWhole = excerpt.equals(Excerpt.ALL);
        // No build imports a line of another type, so an excerpt cannot become a savepoint that lacks state.
        begin(isWhole ? "savepoint" : EXCERPT);
        out.writeNumberField("format", FORMAT);
        out.writeStringField("id", savepoint.id().text());
        out.writeStringField("job", savepoint.job());
        out.writeStringField(
                "taken", Instant.ofEpochMilli(savepoint.takenMillis()).toString());
        out.writeBooleanField("decoded", job.isPresent());
        if (isWhole) {
            writeWhatAnImportNeeds();
        }
        end();
        for (Checkpoint part : savepoint.parts()) {
            Savepoint.Place place = savepoint.placeOf(part);
            if (isWhole) {
                writeRange(part, place);
            }
            if (stages.contains(place.input().stage())) {
                writeCells(saved, part, place.input().stage(), excerpt);
            }
        }
        begin("end");
        out.writeNumberField("cells", cells);
        end();
    }

    private void writeWhatAnImportNeeds() throws IOException {
        out.writeArrayFieldStart("writers");
        for (JobSchema writer : savepoint.writers()) {
            out.writeBinary(WRITER.encode(writer));
        }
        out.writeEndArray();
        if (!savepoint.outputSizes().isEmpty()) {
            out.writeArrayFieldStart("outputs");
            for (Savepoint.OutputSize size : savepoint.outputSizes()) {
                out.writeStartObject();
                out.writeStringField("topic", size.topic());
                out.writeNumberField("partitions", size.partitions());
                if (!size.keySchemaIds().isEmpty()) {
                    out.writeArrayFieldStart("key_schemas");
                    for (KeySchemaId schema : size.keySchemaIds()) {
                        out.writeStartObject();
                        out.writeStringField("subject", schema.subject());
                        out.writeNumberField("id", schema.id());
                        out.writeEndObject();
                    }
                    out.writeEndArray();
                }
                out.writeEndObject();
            }
            out.writeEndArray();
        }
        ExportedRulings.write(savepoint, out);
        ExportedSkips.write(savepoint, out);
        ExportedKeys.write(savepoint, out);
    }

    private void writeCells(SavedCells saved, Checkpoint part, String stageName, Excerpt excerpt) throws IOException {
        Optional<Stage<?, ?>> stage = job.stream()
                .flatMap(it -> it.stages().stream())
                .filter(it -> it.name().equals(stageName))
                .findFirst();
        statesOfPart.clear();
        expiring = stage.map(StoredExpiry::of).orElse(Map.of());
        SavedCells.Visitor write = (key, cell) -> writeCell(part, stageName, stage, key, cell);
        if (excerpt.state().isEmpty()) {
            saved.forEach(part, write);
            return;
        }
        String name = excerpt.state().get();
        Selection wanted = stage.map(it -> NamedState.of(it, name))
                .orElse(new NamedState(name, null))
                .selectAll(1);
        saved.forEach(part, wanted.from(), wanted.until(), write);
    }

    private void writeRange(Checkpoint part, Savepoint.Place place) throws IOException {
        begin("range");
        out.writeStringField("stage", place.input().stage());
        out.writeStringField("topic", place.input().topic());
        out.writeNumberField("partition", place.partition());
        writePosition(new SlicePosition(part.range().slice(), part.offset(), part.watermark()));
        out.writeNumberField("cut_at", part.offset());
        Optional<TopicId> topicId = place.input().topicId();
        if (topicId.isPresent()) {
            out.writeStringField("topic_id", topicId.get().toString());
        }
        if (!place.input().growths().isEmpty()) {
            out.writeNumberField("grown_to", place.input().growths().getLast().partitions());
        }
        ExportedPast.write(place.input().past(), out);
        ExportedPast.writeCuts(place.input().pendingCuts(), out);
        ExportedPast.writeBroadcast(part.broadcastPast(), out);
        ExportedPast.writeSweptDeletion(part, out);
        ExportedPast.writeLoad(part.source(), out);
        ExportedPast.writeConfirmation(part.source(), out);
        out.writeArrayFieldStart("ahead");
        for (SlicePosition lead : part.source().leads()) {
            out.writeStartObject();
            writePosition(lead);
            out.writeEndObject();
        }
        out.writeEndArray();
        if (!part.source().readEnds().isEmpty()) {
            out.writeArrayFieldStart("read_to");
            for (LeaderEpochEnd read : part.source().readEnds()) {
                out.writeStartObject();
                out.writeNumberField("offset", read.offset());
                out.writeNumberField("leader_epoch", read.leaderEpoch());
                if (read.hasLastBatch()) {
                    out.writeNumberField("last_batch", read.lastBatch());
                }
                out.writeEndObject();
            }
            out.writeEndArray();
        }
        if (!part.source().futureRecords().isEmpty()) {
            out.writeArrayFieldStart("future_records");
            for (FutureRecord record : part.source().futureRecords()) {
                out.writeStartObject();
                out.writeNumberField("offset", record.offset());
                out.writeNumberField("millis", record.millis());
                out.writeEndObject();
            }
            out.writeEndArray();
        }
        if (!part.notes().isEmpty()) {
            out.writeArrayFieldStart("undeclared");
            for (StateNote note : part.notes()) {
                out.writeStartObject();
                out.writeStringField("state", note.state());
                out.writeStringField("layout", note.layout());
                out.writeStringField("build", note.build());
                out.writeEndObject();
            }
            out.writeEndArray();
        }
        end();
    }

    private void writePosition(SlicePosition position) throws IOException {
        out.writeStringField("slice", position.slice().toString());
        out.writeNumberField("offset", position.offset());
        if (position.watermark() != WatermarkRule.NONE) {
            out.writeNumberField("watermark", position.watermark());
        }
    }

    private void writeCell(
            Checkpoint part, String stageName, Optional<Stage<?, ?>> stage, byte[] holder, CellReader cell)
            throws IOException {
        NamedState state = statesOfPart
                .computeIfAbsent(
                        CellNames.stateOf(cell.name(), cell.nameLength()),
                        stored -> stage.isPresent()
                                ? NamedState.storedAs(stage.get(), stored)
                                : Optional.of(new NamedState(stored, null)))
                .orElse(null);
        if (state == null || state.isBookkeeping(cell)) {
            return;
        }
        cells++;
        byte[] name = cell.copyName();
        Optional<KeyedTimer> timer = KeyedTimer.isTimer(name) ? Optional.of(KeyedTimer.named(name)) : Optional.empty();
        boolean isEntry = !cell.isWholeState() || state.spec() instanceof MapSpec<?, ?>;
        begin(timer.isPresent() ? "timer" : isEntry ? "entry" : "value");
        byte[] key = timer.map(KeyedTimer::key).orElse(holder);
        out.writeStringField("stage", stageName);
        writeField("key", stage.isPresent() ? spelling.keysOf(stage.get()) : null, key);
        out.writeNumberField("offset", part.offsetOf(Keys.hash(key)));
        if (timer.isPresent()) {
            out.writeStringField("domain", timer.get().timer().domain().name().toLowerCase(Locale.ROOT));
            out.writeNumberField("at", timer.get().timer().atMillis());
            out.writeStringField("tag", timer.get().timer().tag());
            Optional<TimerHold> hold = TimerHold.read(cell.array(), cell.valueStart(), cell.valueLength());
            if (hold.isPresent()) {
                out.writeNumberField("held_from", hold.get().fromMillis());
                out.writeNumberField("held_until", hold.get().untilMillis());
            }
        } else {
            out.writeStringField("state", state.name());
            if (state.spec() == null && expiring.containsKey(state.name())) {
                // These cells are from before the name was given a time to live.
                out.writeBooleanField("abandoned", true);
            }
            if (isEntry) {
                writeField(
                        "at",
                        state.spec() == null ? null : spelling.applyTo(state.subKeyCodec()),
                        Arrays.copyOfRange(name, CellNames.stateLength(name, name.length), name.length));
            }
            writeValue(state, cell);
        }
        end();
    }

    private void writeValue(NamedState state, CellReader cell) throws IOException {
        StoredExpiry expiry = state.spec() == null ? null : expiring.get(state.name());
        if (expiry == null) {
            writeField(
                    "value",
                    state.valueCodec(),
                    Arrays.copyOfRange(cell.array(), cell.valueStart(), cell.valueStart() + cell.valueLength()));
            return;
        }
        Stamped<byte[]> stamped = StoredExpiry.unstamp(cell.array(), cell.valueStart(), cell.valueLength());
        byte[] value = stamped.value();
        if (value == null) {
            out.writeNullField("value");
        } else {
            writeField("value", new NamedState(state.name(), expiry.declared()).valueCodec(), value);
            out.writeNumberField("expires", stamped.endMillis());
        }
    }

    /** Bytes are shown as they are, even if they look like JSON, where no codec is known. */
    private void writeField(String field, @Nullable Codec<?> codec, byte[] bytes) throws IOException {
        if (codec == null) {
            out.writeFieldName(field);
            JsonValues.write(out, bytes);
        } else {
            forms.computeIfAbsent(codec, ExactJson::new).write(out, field, bytes);
        }
    }

    private void begin(String type) throws IOException {
        out.writeStartObject();
        out.writeStringField("type", type);
    }

    private void end() throws IOException {
        out.writeEndObject();
        out.writeRaw('\n');
    }
}
