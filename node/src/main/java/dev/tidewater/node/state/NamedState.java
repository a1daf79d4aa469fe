package dev.tidewater.node.state;

import com.fasterxml.jackson.core.JsonGenerator;
import dev.tidewater.api.Codec;
import dev.tidewater.api.Codecs;
import dev.tidewater.api.ListSpec;
import dev.tidewater.api.MapSpec;
import dev.tidewater.api.Stage;
import dev.tidewater.api.StateSpec;
import dev.tidewater.api.ValueSpec;
import dev.tidewater.api.spi.KeySpelling;
import dev.tidewater.api.spi.MendRule;
import dev.tidewater.api.spi.Stamped;
import dev.tidewater.api.spi.StoredExpiry;
import dev.tidewater.api.spi.StoredState;
import dev.tidewater.engine.port.JobFailure;
import dev.tidewater.engine.protocol.Selection;
import dev.tidewater.engine.storage.cell.CellNames;
import dev.tidewater.engine.storage.cell.CellReader;
import dev.tidewater.engine.storage.schema.JobSchema;
import dev.tidewater.engine.wire.ByteWriter;
import java.io.IOException;
import java.util.Arrays;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * One state of a stage, as far as this node's code knows it.
 *
 * @param name as its author gave it
 * @param spec how it is stored; null if the stage does not declare it, so that its cells are only bytes
 */
record NamedState(String name, @Nullable StateSpec spec) {
    static NamedState of(Stage<?, ?> stage, String name) {
        boolean isAudit = name.equals(AuditRecords.STATE) && !stage.states().isEmpty();
        return new NamedState(name, StoredState.of(stage).getOrDefault(name, isAudit ? MendRule.RECORDS : null));
    }

    /** For values that have no stamp, whether or not the state has a time to live. */
    static NamedState asDeclared(Stage<?, ?> stage, String name) {
        StoredExpiry expiry = StoredExpiry.of(stage).get(name);
        return expiry == null ? of(stage, name) : new NamedState(name, expiry.declared());
    }

    /** The state that cells of this name hold; empty if they only keep the books of a time to live. */
    static Optional<NamedState> storedAs(Stage<?, ?> stage, String storedName) {
        if (stage.states().stream().noneMatch(spec -> spec.name().equals(storedName))) {
            return Optional.of(new NamedState(storedName, null));
        }
        return StoredState.of(stage).entrySet().stream()
                .filter(entry -> entry.getValue().name().equals(storedName))
                .map(entry -> new NamedState(entry.getKey(), entry.getValue()))
                .findFirst();
    }

    /** The same, with a map's keys in a job's spelling. */
    NamedState in(KeySpelling spelling) {
        return spec instanceof MapSpec<?, ?> map
                ? new NamedState(name, new MapSpec<>(map.name(), spelling.applyTo(map.keyCodec()), map.valueCodec()))
                : this;
    }

    /** Bounds are a map's keys or a list's positions, as typed. */
    Selection select(Optional<byte[]> from, Optional<byte[]> until, int limit) {
        if (isValue() && (from.isPresent() || until.isPresent())) {
            throw new IllegalArgumentException("the state '" + name + "' is one value, so it takes no bounds");
        }
        Selection all = selectAll(isValue() ? 1 : limit);
        return new Selection(
                from.map(this::cellName).orElse(all.from()),
                until.map(this::cellName).orElse(all.until()),
                all.limit(),
                all.reader());
    }

    Selection selectAll(int limit) {
        if (spec != null) {
            return Selection.allOf(spec, limit);
        }
        byte[] start = CellNames.startOf(name);
        return new Selection(start, CellNames.endOfState(start), limit, JobSchema.Formats.of(Codecs.BYTES));
    }

    boolean isValue() {
        return spec instanceof ValueSpec<?>;
    }

    /** Whether a cell says nothing that the others do not. */
    boolean isBookkeeping(CellReader cell) {
        return spec instanceof ListSpec<?> && cell.isWholeState();
    }

    /** A map entry's key, or a list element's position. */
    void writeSubKey(JsonGenerator out, CellReader cell) throws IOException {
        int start = CellNames.stateLength(cell.name(), cell.nameLength());
        JsonValues.write(out, subKeyCodec(), cell.name(), start, cell.nameLength() - start);
    }

    /** The same, in a form that can be given as a bound. */
    void writeBound(JsonGenerator out, CellReader cell) throws IOException {
        int start = CellNames.stateLength(cell.name(), cell.nameLength());
        KeyText.writeBound(out, subKeyCodec(), Arrays.copyOfRange(cell.name(), start, cell.nameLength()));
    }

    /** State with a time to live is followed by a field that says when it ends. */
    void writeValue(JsonGenerator out, CellReader cell) throws IOException {
        Codec<?> codec = valueCodec();
        if (codec != null && !storedName().equals(name) && decode(codec, cell) instanceof Stamped<?> stamped) {
            JsonValues.writeDecoded(out, stamped.value(), cell.array(), cell.valueStart(), cell.valueLength());
            if (stamped.value() != null) {
                out.writeNumberField("expires", stamped.endMillis());
            }
        } else {
            JsonValues.write(out, codec, cell.array(), cell.valueStart(), cell.valueLength());
        }
    }

    @Nullable
    Codec<?> valueCodec() {
        return switch (spec) {
            case null -> null;
            case ValueSpec<?> value -> value.codec();
            case MapSpec<?, ?> map -> map.valueCodec();
            case ListSpec<?> list -> list.codec();
        };
    }

    private static @Nullable Object decode(Codec<?> codec, CellReader cell) {
        try {
            return codec.decode(cell.array(), cell.valueStart(), cell.valueLength());
        } catch (Throwable shownWithTheBytes) {
            JobFailure.passOnIfFatal(shownWithTheBytes);
            return null;
        }
    }

    String storedName() {
        return spec == null ? name : spec.name();
    }

    Codec<?> subKeyCodec() {
        return switch (spec) {
            case MapSpec<?, ?> map -> map.keyCodec();
            case ListSpec<?> _ -> Codecs.LONG;
            case null, default -> Codecs.BYTES;
        };
    }

    private byte[] cellName(byte[] typed) {
        return new ByteWriter(32)
                .write(CellNames.startOf(storedName()))
                .write(KeyText.toBound(subKeyCodec(), typed))
                .toArray();
    }
}
