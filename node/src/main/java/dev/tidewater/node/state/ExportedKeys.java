package dev.tidewater.node.state;

import com.fasterxml.jackson.core.JsonGenerator;
import dev.tidewater.api.Codec;
import dev.tidewater.api.Stage;
import dev.tidewater.api.spi.KeyLayout;
import dev.tidewater.api.spi.KeySpelling;
import dev.tidewater.engine.storage.savepoint.Savepoint;
import dev.tidewater.engine.storage.schema.JobSchema;
import dev.tidewater.engine.storage.schema.KeyLayouts;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * The {@link KeyLayouts} and the {@link KeySpelling} of a savepoint, as fields of an export's first line. It lists the stages that do not go by the senders' bytes,
 * so an export of an earlier build, which has no such field, says the right thing too.
 */
final class ExportedKeys {
    private static final String LAYOUTS = "key_layouts";
    private static final String CANONICAL = "canonical_keys";

    /** An operator adds it to the export of a job whose keys are not canonical. */
    private static final String SORT = "sort_keys";

    private ExportedKeys() {}

    static void write(Savepoint savepoint, JsonGenerator out) throws IOException {
        if (savepoint.hasCanonicalKeys()) {
            out.writeBooleanField(CANONICAL, true);
        }
        Map<String, KeyLayout> layouts =
                new TreeMap<>(KeyLayouts.of(savepoint.writers(), false).recorded());
        layouts.values().removeIf(KeyLayout.SENDERS_BYTES::equals);
        if (!layouts.isEmpty()) {
            out.writeObjectFieldStart(LAYOUTS);
            for (Map.Entry<String, KeyLayout> stage : layouts.entrySet()) {
                out.writeStringField(stage.getKey(), wordFor(stage.getValue()));
            }
            out.writeEndObject();
        }
    }

    /** @param writers those in the same line. Without them, nothing shows that a stage is new */
    static KeyLayouts read(ExportLine header, List<JobSchema> writers) {
        Map<String, KeyLayout> layouts = new TreeMap<>();
        writers.forEach(writer -> writer.stageNames().forEach(stage -> layouts.put(stage, KeyLayout.SENDERS_BYTES)));
        if (header.fields().containsKey(LAYOUTS)) {
            ExportLine.of(header.fields().get(LAYOUTS))
                    .fields()
                    .forEach((stage, word) -> layouts.put(String.valueOf(stage), named(String.valueOf(word))));
        }
        return new KeyLayouts(layouts, !writers.isEmpty());
    }

    static KeySpelling spellingIn(ExportLine header) {
        return KeySpelling.of(header.optionalFlag(CANONICAL).orElse(false) || asksToSort(header));
    }

    static boolean asksToSort(ExportLine header) {
        return header.optionalFlag(SORT).orElse(false);
    }

    /** Bytes that the job's codec would not write again are of a key that is read back as another, which cannot be sorted. */
    static <K> byte[] sorted(Codec<K> asGiven, byte[] key) {
        try {
            K value = asGiven.decode(key, 0, key.length);
            return Arrays.equals(key, asGiven.encode(value))
                    ? asGiven.canonical().encode(value)
                    : key;
        } catch (RuntimeException e) {
            throw new IllegalArgumentException("its key cannot be sorted: " + e.getMessage(), e);
        }
    }

    /** The layouts are chosen before the files are read, by their first lines alone. */
    static void requireFollowed(KeyLayouts exported, Stage<?, ?> stage) {
        KeyLayout recorded = exported.recorded().get(stage.name());
        if (recorded == null && exported.choosesForOthers()) {
            return;
        }
        if ((recorded == KeyLayout.REKEYED) != (stage.keyLayout() == KeyLayout.REKEYED)) {
            throw new IllegalArgumentException(
                    "this export's stage " + stage.name() + " was "
                            + (recorded == KeyLayout.REKEYED ? "" : "not ")
                            + "re-keyed, and the import would lay it out otherwise."
                            + " Make this line the first of the first file, which must not be a pipe, and import with the exported job's key codec");
        }
    }

    private static String wordFor(KeyLayout layout) {
        return layout.name().toLowerCase(Locale.ROOT);
    }

    private static KeyLayout named(String word) {
        return Stream.of(KeyLayout.values())
                .filter(layout -> wordFor(layout).equals(word))
                .findFirst()
                .orElseThrow(() -> new IllegalArgumentException(
                        "a key layout is rekeyed, checked or senders_bytes, not '" + word + "'"));
    }
}
