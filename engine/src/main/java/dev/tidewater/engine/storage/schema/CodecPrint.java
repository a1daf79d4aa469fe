package dev.tidewater.engine.storage.schema;

import dev.tidewater.api.Codec;
import dev.tidewater.api.Job;
import dev.tidewater.api.ListSpec;
import dev.tidewater.api.MapSpec;
import dev.tidewater.api.Stage;
import dev.tidewater.api.StateSpec;
import dev.tidewater.api.ValueSpec;
import dev.tidewater.api.spi.RecordFormat;
import dev.tidewater.engine.storage.schema.JobSchema.Formats;
import dev.tidewater.engine.storage.schema.JobSchema.StageSchema;
import dev.tidewater.engine.wire.Field;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;

/**
 * The fingerprint of a hand-written codec. Stored bytes do not show what they mean, so such a codec may change only together
 * with its format, or if its examples or an operator vouch for it.
 *
 * @param hash see {@link CodecCode}
 */
public record CodecPrint(@Field(1) Place place, @Field(2) String hash) {
    /**
     * Where a codec is used.
     *
     * @param state empty for the stage's internal topic
     */
    public record Place(
            @Field(1) String stage,
            @Field(2) String state,
            @Field(3) boolean isOfKeys) {
        String name() {
            return state.isEmpty() ? stage : state;
        }
    }

    static List<CodecPrint> allIn(Job job) {
        return of(codecsIn(job));
    }

    static List<CodecPrint> allIn(String stage, StateSpec spec) {
        return of(codecsIn(stage, spec));
    }

    /** Those of all that the job declares and stores. */
    static Map<Place, Codec<?>> codecsIn(Job job) {
        Map<Place, Codec<?>> codecs = new LinkedHashMap<>();
        for (Stage<?, ?> stage : job.stages()) {
            if (stage.isInternal()) {
                codecs.put(new Place(stage.name(), "", true), stage.keyCodec());
                codecs.put(new Place(stage.name(), "", false), stage.valueCodec());
            }
            stage.states().forEach(spec -> codecs.putAll(codecsIn(stage.name(), spec)));
        }
        return codecs;
    }

    static Map<Place, Codec<?>> codecsIn(String stage, StateSpec spec) {
        Map<Place, Codec<?>> codecs = new LinkedHashMap<>();
        Place values = new Place(stage, spec.name(), false);
        switch (spec) {
            case ValueSpec<?> value -> codecs.put(values, value.codec());
            case ListSpec<?> list -> codecs.put(values, list.codec());
            case MapSpec<?, ?> map -> {
                codecs.put(new Place(stage, spec.name(), true), map.keyCodec());
                codecs.put(values, map.valueCodec());
            }
        }
        return codecs;
    }

    /**
     * Why changed code must not follow these writers, if it must not. Any of them that claims the same format may be its equal.
     *
     * @param isProven whether something else shows that the codec in a place is sound
     */
    static Optional<String> obstacle(JobSchema reader, List<JobSchema> writers, Predicate<Place> isProven) {
        List<Map<Place, Formats>> stored =
                writers.stream().map(CodecPrint::placesIn).toList();
        for (Map.Entry<Place, Formats> use : placesIn(reader).entrySet()) {
            Place place = use.getKey();
            List<String> hashes = new ArrayList<>();
            for (int i = 0; i < writers.size(); i++) {
                Formats then = stored.get(i).get(place);
                if (then != null && claimsNoChange(use.getValue(), then)) {
                    hashes.add(hashAt(place, writers.get(i)));
                }
            }
            if (!hashes.isEmpty()
                    && !hashes.contains(hashAt(place, reader))
                    && !reader.sameFields().contains(place.name())
                    && !isProven.test(place)) {
                String what =
                        hashes.stream().allMatch(String::isEmpty) ? "was not recorded for earlier code" : "has changed";
                return Optional.of(
                        "its stage %s keeps %s with a hand-written codec that %s, and its format() does not say whether stored bytes mean what they did. If they do, give --same-fields %s. If not, give the new layout a format() of its own, and list the stored one in olderFormats()"
                                .formatted(place.stage(), place.name(), what, place.name()));
            }
        }
        return Optional.empty();
    }

    /** A wrapper's format changes with the fields of a record inside it, which says nothing about the wrapper. */
    private static boolean claimsNoChange(Formats now, Formats then) {
        return now.older().equals(then.older())
                && (JobSchema.areAlike(now.written(), then.written())
                        || RecordFormat.areVersions(now.written(), then.written()));
    }

    private static String hashAt(Place place, JobSchema schema) {
        return schema.prints().stream()
                .filter(print -> print.place().equals(place))
                .map(CodecPrint::hash)
                .findFirst()
                .orElse("");
    }

    private static Map<Place, Formats> placesIn(JobSchema schema) {
        Map<Place, Formats> places = new LinkedHashMap<>();
        Formats ofKeys = new Formats("", List.of());
        for (StageSchema stage : schema.stages()) {
            stage.records().ifPresent(records -> {
                places.put(new Place(stage.name(), "", true), ofKeys);
                places.put(new Place(stage.name(), "", false), records);
            });
            for (JobSchema.StateSchema state : stage.states()) {
                places.put(new Place(stage.name(), state.name(), true), ofKeys);
                places.put(new Place(stage.name(), state.name(), false), state.values());
            }
        }
        return places;
    }

    private static List<CodecPrint> of(Map<Place, Codec<?>> codecs) {
        return codecs.entrySet().stream()
                .flatMap(use ->
                        CodecCode.hashOf(use.getValue()).map(hash -> new CodecPrint(use.getKey(), hash)).stream())
                .toList();
    }
}
