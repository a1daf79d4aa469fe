package dev.tidewater.engine.storage.schema;

import dev.tidewater.engine.storage.schema.CodecPrint.Place;
import dev.tidewater.engine.wire.Field;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * What a job and its savepoints remember in order to judge hand-written codecs. Stored bytes do not show what they mean, and neither
 * does a codec's code, which may read a setting. So a new build needs stored examples that it decodes alike, or an operator's word.
 *
 * @param builds those that have been at work, with the latest last. It is empty for state from an import or an earlier release
 * @param examples the first bytes of each example in each format, so that a codec which adds a salt does not make it grow
 */
public record CodecHistory(
        @Field(1) List<String> builds, @Field(2) List<CodecExample> examples) {
    public static final CodecHistory NONE = new CodecHistory(List.of(), List.of());

    /** A new build that lacks an example has been vouched for, and that example is forgotten. */
    public CodecHistory with(Code code) {
        if (code.build().isEmpty()) {
            return withExamples(code.examples());
        }
        Stream<String> others = builds.stream().filter(build -> !build.equals(code.build()));
        return new CodecHistory(
                        Stream.concat(others, Stream.of(code.build())).toList(),
                        examples.stream()
                                .filter(stored -> builds.contains(code.build()) || gives(code, stored))
                                .toList())
                .withExamples(code.examples());
    }

    /** Without the examples of stages that a graph no longer has. */
    public CodecHistory carriedOverTo(JobSchema heir) {
        return new CodecHistory(
                builds,
                examples.stream()
                        .filter(example ->
                                heir.stageNamed(example.place().stage()).isPresent())
                        .toList());
    }

    public CodecHistory withExamples(List<CodecExample> more) {
        List<CodecExample> all = new ArrayList<>(examples);
        for (CodecExample example : more) {
            if (all.stream().noneMatch(example::repeats)) {
                all.add(example);
            }
        }
        return new CodecHistory(builds, List.copyOf(all));
    }

    /** Whether this code is known to be other than all that has been at work. */
    public boolean isUpgradedBy(Code code) {
        return !builds.isEmpty() && !code.build().isEmpty() && !builds.contains(code.build());
    }

    /** The examples that some code has to decode. It has read its own bytes already, so equal ones are left out. */
    public List<CodecExample> toBeDecodedBy(Code code) {
        return examples.stream()
                .filter(stored -> code.examples().stream()
                        .anyMatch(own -> own.hasTheValueOf(stored)
                                && own.formats().canRead(stored.formats().written())
                                && !own.hex().equals(stored.hex())))
                .toList();
    }

    /** Why a codec whose code has changed must not follow these writers, if it must not. */
    public Optional<String> obstacleToChanged(Code code, List<JobSchema> writers) {
        return CodecPrint.obstacle(code.schema(), writers, place -> speakFor(place, code, writers));
    }

    /** Why an upgrade needs an operator's word even for a codec whose code is the same, if it does. */
    Optional<String> doubtAbout(Code code, List<JobSchema> writers) {
        return code.schema().prints().stream()
                .map(CodecPrint::place)
                .filter(place -> isUpgradedBy(code)
                        && !code.schema().sameFields().contains(place.name())
                        && !speakFor(place, code, writers))
                .findFirst()
                .map(place ->
                        "its stage %s keeps %s with a hand-written codec, and no examples() show that stored bytes mean what they did, since this code or the last lacks them. If they do mean that, give --same-fields %s"
                                .formatted(place.stage(), place.name(), place.name()));
    }

    /** Whether the stored examples take the place of an operator's word, provided that the code decodes them alike. */
    private boolean speakFor(Place place, Code code, List<JobSchema> writers) {
        List<CodecExample> stored = at(place, examples);
        List<CodecExample> own = at(place, code.examples());
        boolean hasSameCode = code.schema().prints().stream()
                .filter(print -> print.place().equals(place))
                .anyMatch(print ->
                        writers.stream().anyMatch(writer -> writer.prints().contains(print)));
        return !stored.isEmpty()
                && !code.withoutExamples().contains(place)
                && stored.stream().allMatch(example -> gives(code, example))
                && own.stream().allMatch(example -> stored.stream().anyMatch(example::hasTheCodecOf))
                && (hasSameCode || own.stream().allMatch(example -> coverAChange(stored, example)));
    }

    /**
     * Changed code may misread an older format, so each needs an example. It must also write a format as before, since the old workers
     * beside it will read that.
     */
    private static boolean coverAChange(List<CodecExample> stored, CodecExample own) {
        List<String> formats = stored.stream()
                .filter(own::hasTheCodecOf)
                .map(example -> example.formats().written())
                .toList();
        return formats.containsAll(own.formats().older())
                && stored.stream()
                        .filter(own::repeats)
                        .allMatch(example -> example.hex().equals(own.hex()));
    }

    private static boolean gives(Code code, CodecExample stored) {
        return code.examples().stream().anyMatch(stored::hasTheValueOf);
    }

    private static List<CodecExample> at(Place place, List<CodecExample> all) {
        return all.stream().filter(example -> example.place().equals(place)).toList();
    }
}
