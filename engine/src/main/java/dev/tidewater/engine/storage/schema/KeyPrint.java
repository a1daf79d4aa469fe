package dev.tidewater.engine.storage.schema;

import dev.tidewater.api.Codec;
import dev.tidewater.engine.storage.schema.CodecPrint.Place;
import dev.tidewater.engine.wire.Field;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * How a codec writes one field of the keys that a job stores; see {@link Codec#keyPrints}. A trial of stored cells would miss a change
 * that only a few keys have.
 *
 * @param part which of the innermost codecs it is of
 * @param path empty for the whole key
 */
public record KeyPrint(
        @Field(1) Place place,
        @Field(2) int part,
        @Field(3) String path,
        @Field(4) String hash) {

    static List<KeyPrint> allIn(Map<Place, Codec<?>> codecs) {
        List<KeyPrint> prints = new ArrayList<>();
        codecs.forEach((place, codec) -> {
            List<Codec<?>> parts = place.isOfKeys() ? JobSchema.innermost(codec).toList() : List.of();
            for (int i = 0; i < parts.size(); i++) {
                int part = i;
                new TreeMap<>(parts.get(part).keyPrints())
                        .forEach((path, hash) -> prints.add(new KeyPrint(place, part, path, hash)));
            }
        });
        return List.copyOf(prints);
    }

    /** Why some code would not find all the keys that other code has stored, if it would not. Earlier releases took no prints. */
    static Optional<String> obstacle(JobSchema reader, JobSchema writer) {
        return obstacle(reader.keyPrints().stream(), writer);
    }

    /** The same without the keys of maps, which a controller does not look for. */
    static Optional<String> obstacleInStages(JobSchema reader, JobSchema writer) {
        return obstacle(
                reader.keyPrints().stream().filter(print -> print.place.state().isEmpty()), writer);
    }

    private static Optional<String> obstacle(Stream<KeyPrint> prints, JobSchema writer) {
        return prints.filter(now -> writer.keyPrints().stream().anyMatch(now::contradicts))
                .findFirst()
                .map(KeyPrint::refusal);
    }

    private boolean contradicts(KeyPrint other) {
        return place.equals(other.place) && part == other.part && path.equals(other.path) && !hash.equals(other.hash);
    }

    private String refusal() {
        return ("its stage %s would write %s%s in other bytes, at least for some values such as null, so the state of those keys would not be found."
                        + " Put back the annotations and the mapper's settings that the keys had; other values can have a mapper of their own")
                .formatted(
                        place.stage(),
                        path.isEmpty() ? "" : "the field '" + path + "' of ",
                        place.state().isEmpty() ? "its keys" : "the keys in the state '" + place.state() + "'");
    }
}
