package dev.tidewater.engine.storage.schema;

import java.util.Optional;
import java.util.function.IntPredicate;
import java.util.stream.Stream;

/** Only an outer side of an interval join notes which of its records have had no partner. That cannot be worked out later, when the partners are gone. */
final class OuterSides {
    private static final String UNMATCHED = "-unmatched";

    private OuterSides() {}

    /** Why code that makes a side an outer one needs an operator's word, if it does. */
    static Optional<String> doubtAbout(JobSchema reader, JobSchema lastWriter, IntPredicate isKept) {
        return reader.stages().stream()
                .filter(stage -> !reader.sameFields().contains(stage.name())
                        && gainsOne(stage.name(), reader, lastWriter)
                        && isKept.test(reader.stages().indexOf(stage)))
                .findFirst()
                .map(stage ->
                        "its stage %s makes a side of an interval join an outer one, so the records that wait there now would still be paired, but never reported as without a partner. To accept that, give --same-fields %s"
                                .formatted(stage.name(), Vouching.forShell(stage.name())));
    }

    private static boolean gainsOne(String stage, JobSchema reader, JobSchema writer) {
        return Stream.of(stage + ".left", stage + ".right")
                .anyMatch(records -> writer.declares(stage, records)
                        && !writer.declares(stage, records + UNMATCHED)
                        && reader.declares(stage, records + UNMATCHED));
    }
}
