package dev.tidewater.node.state;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tidewater.api.Codec;
import dev.tidewater.api.Stage;
import dev.tidewater.api.StateSpec;
import dev.tidewater.api.spi.KeySpelling;
import dev.tidewater.api.spi.StoredState;
import dev.tidewater.engine.protocol.Mend;
import dev.tidewater.engine.storage.schema.JobSchema;
import dev.tidewater.node.http.Request;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The body of {@code POST /v1/mend}. Its value is read as an import would read it, so no number is rounded on the way. */
public final class MendOrder {
    private static final List<String> FIELDS = List.of("id", "reason", "version", "value", "delete");

    private MendOrder() {}

    /** @param value as JSON; empty to delete */
    public static byte[] write(String id, String reason, String version, Optional<String> value) {
        Map<String, @Nullable Object> fields =
                new LinkedHashMap<>(Map.of("id", id, "reason", reason, "version", version));
        value.ifPresentOrElse(
                json -> fields.put("value", parse(json.getBytes(UTF_8), "the value")),
                () -> fields.put("delete", true));
        try {
            return JsonTree.toBytes(fields);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Throws {@link IllegalArgumentException} unless the request names one cell, and says what it is to become. */
    static Mend read(Request request, Stage<?, ?> stage, String name, KeySpelling spelling) {
        List<byte[]> keys = request.bytesOf("key").toList();
        List<byte[]> entries = request.bytesOf("at").toList();
        if (keys.size() != 1 || entries.size() > 1) {
            throw new IllegalArgumentException("name one key, and for a map one entry, as in ?key=a&name=totals&at=b");
        }
        StateSpec stored = StoredState.mendable(stage, name, !entries.isEmpty());
        ExportLine order = ExportLine.of(parse(request.body(), "the body"));
        for (Object field : order.fields().keySet()) {
            if (!FIELDS.contains(String.valueOf(field))) {
                throw new IllegalArgumentException("the body has the field \"" + field + "\"; it may have " + FIELDS);
            }
        }
        boolean deletes = order.optionalFlag("delete").orElse(false);
        if (deletes ? order.fields().containsKey("value") : order.fields().get("value") == null) {
            throw new IllegalArgumentException("give either a value that is not null, or \"delete\": true");
        }
        NamedState state = NamedState.asDeclared(stage, name).in(spelling);
        Codec<?> values = Objects.requireNonNull(state.valueCodec());
        return new Mend(
                stage.name(),
                KeyText.toKey(stage, keys.getFirst(), spelling),
                order.text("id"),
                order.text("reason"),
                name,
                entries.stream().findFirst().map(at -> KeyText.toBound(state.subKeyCodec(), at)),
                order.text("version"),
                deletes ? Optional.empty() : Optional.of(new ExactJson(values).read(order.fields(), "value")),
                JobSchema.formatsOf(stored));
    }

    private static @Nullable Object parse(byte[] json, String what) {
        try {
            return JsonTree.parse(json, 0, json.length);
        } catch (IOException e) {
            throw new IllegalArgumentException(what + " is not JSON; a string needs its own double quotes", e);
        }
    }
}
