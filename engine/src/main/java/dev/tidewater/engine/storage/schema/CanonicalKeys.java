package dev.tidewater.engine.storage.schema;

import dev.tidewater.api.Codec;
import dev.tidewater.api.Job;
import dev.tidewater.api.MapSpec;
import dev.tidewater.api.Output;
import dev.tidewater.api.Stage;
import dev.tidewater.api.spi.KeySpelling;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * A job's {@link KeySpelling} only tells its codecs which form to use. A codec that gains or loses its canonical form would give a stored
 * key other bytes under the same format, so each version of the code records which of its codecs have one.
 */
public final class CanonicalKeys {
    private CanonicalKeys() {}

    /** If not, the job was built with codecs that have no canonical form yet, and must still find its keys once it is built with newer ones. */
    public static boolean canBeWrittenBy(Job job) {
        return job.stages().stream()
                .flatMap(stage -> Stream.of(
                                Stream.<Codec<?>>of(stage.keyCodec(), stage.valueCodec()),
                                stage.outputs().stream().<Codec<?>>map(Output::keyCodec),
                                storedKeysOf(stage).values().stream())
                        .flatMap(codecs -> codecs))
                .flatMap(JobSchema::innermost)
                .noneMatch(CanonicalKeys::isOlderJson);
    }

    /** Why some code would not find the keys that others have stored in a job whose keys are canonical, if it would not. */
    public static Optional<String> obstacle(JobSchema reader, List<JobSchema> writers) {
        return writers.stream()
                .flatMap(writer -> placesIn(writer)
                        .filter(place -> placesIn(reader).anyMatch(place::equals))
                        .filter(place -> reader.canonicalKeys().contains(place)
                                != writer.canonicalKeys().contains(place)))
                .findFirst()
                .map(place -> reader.canonicalKeys().contains(place)
                        ? "it would sort the keys of %s, which are stored as they were given. Add withUnsortedSets() to their codec, or for Protobuf withUnsortedMaps(). Or export a savepoint with the old code, add \"sort_keys\":true to its first line, and import that with this code"
                                .formatted(place)
                        : "it would not sort the keys of %s, which are stored sorted. Leave withUnsortedSets() and withUnsortedMaps() out of their codec, and build the job with this release's tidewater-codecs"
                                .formatted(place));
    }

    /** Those of a job's stored keys whose codecs have a canonical form. */
    static List<String> in(Job job) {
        return job.stages().stream()
                .flatMap(stage -> storedKeysOf(stage).entrySet().stream())
                .filter(keys -> KeySpelling.mattersTo(keys.getValue()))
                .map(Map.Entry::getKey)
                .toList();
    }

    /** A stage that a change of the graph adds has stored nothing. */
    static List<String> carriedOver(JobSchema writer, JobSchema heir) {
        return placesIn(heir)
                .filter(place -> (placesIn(writer).anyMatch(place::equals) ? writer : heir)
                        .canonicalKeys()
                        .contains(place))
                .toList();
    }

    private static Map<String, Codec<?>> storedKeysOf(Stage<?, ?> stage) {
        Map<String, Codec<?>> codecs = new TreeMap<>();
        if (stage.isInternal()) {
            codecs.put(placeOf(stage.name()), stage.keyCodec());
        }
        stage.states().forEach(state -> {
            if (state instanceof MapSpec<?, ?> map) {
                codecs.put(placeOf(stage.name(), map.name()), map.keyCodec());
            }
        });
        return codecs;
    }

    private static Stream<String> placesIn(JobSchema schema) {
        return schema.stages().stream()
                .flatMap(stage -> Stream.concat(
                        stage.records().map(_ -> placeOf(stage.name())).stream(),
                        stage.states().stream()
                                .filter(state -> state.kind() == JobSchema.Kind.MAP)
                                .map(state -> placeOf(stage.name(), state.name()))));
    }

    private static String placeOf(String stage) {
        return "stage " + stage;
    }

    private static String placeOf(String stage, String map) {
        return "the map '" + map + "' in stage " + stage;
    }

    private static boolean isOlderJson(Codec<?> codec) {
        try {
            return codec.format().equals("json")
                    && codec.getClass().getPackageName().equals("dev.tidewater.codecs")
                    && codec.getClass().getMethod("canonical").isDefault();
        } catch (NoSuchMethodException e) {
            throw new AssertionError(e);
        }
    }
}
