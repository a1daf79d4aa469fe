package dev.tidewater.engine.storage.schema;

import dev.tidewater.api.BroadcastTable;
import dev.tidewater.api.Codec;
import dev.tidewater.api.Job;
import dev.tidewater.api.Stage;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/**
 * Which stages wait at a key that has an {@linkplain Codec#unreadFieldIn unread field}. Those that have run without that check go on, since
 * they have merged such keys all along. So each version of the code records where its codecs can tell: in a stage's input, by the stage's
 * name, or in {@linkplain #placeOf one of its broadcast tables}. It also records the tables in which they cannot, so that a table
 * which later code adds is known to be new.
 */
public final class KeyFieldChecks {
    private static final String READS = " reads ";
    private static final String TABLES_ARE_LISTED = "(all tables are listed)";
    private static final String UNCHECKED = "(unchecked) ";
    private static final int MAX_NAME_CHARS = 100;

    private KeyFieldChecks() {}

    public static boolean arePossibleIn(Stage<?, ?> stage) {
        return !stage.isInternal() && canTell(stage.keyCodec());
    }

    public static String placeOf(Stage<?, ?> stage, BroadcastTable<?, ?> table) {
        return stage.name() + READS + table.topic();
    }

    /** The places that all this code has checked since they began. */
    public static List<String> keptBy(JobSchema code, List<JobSchema> writers) {
        return code.keyFieldChecks().stream()
                .filter(place -> !isRemark(place))
                .filter(place -> writers.stream().allMatch(writer -> mergedNothingIn(place, writer)))
                .toList();
    }

    /** Follows "its key has". */
    public static String describe(String field, boolean waits) {
        return ("the field '%s', which the job's type lacks, so keys that differ only in it %s taken for one."
                        + " If that is right, upgrade to code that names it in @JsonIgnoreProperties, or for Avro gives its sender's schema to fingerprinted(...)."
                        + " If not, declare it in the key's type")
                .formatted(field.substring(0, Math.min(field.length(), MAX_NAME_CHARS)), waits ? "would be" : "are");
    }

    /** The remarks come first, as they do once it is carried over. */
    static List<String> in(Job job) {
        List<String> places = new ArrayList<>(List.of(TABLES_ARE_LISTED));
        for (Stage<?, ?> stage : job.stages()) {
            if (arePossibleIn(stage)) {
                places.add(stage.name());
            }
            stage.broadcastTables()
                    .forEach(table -> places.add((canTell(table.keyCodec()) ? "" : UNCHECKED) + placeOf(stage, table)));
        }
        places.sort(Comparator.comparing(place -> !isRemark(place)));
        return List.copyOf(places);
    }

    /** A stage that a change of the graph or an import adds has merged nothing. */
    public static List<String> carriedOver(JobSchema writer, JobSchema heir) {
        Stream<String> checked = heir.keyFieldChecks().stream()
                .filter(place -> !isRemark(place))
                .filter(place -> mergedNothingIn(place, writer)
                        || writer.stageNames().stream()
                                .noneMatch(stage -> place.equals(stage) || place.startsWith(stage + READS)));
        return Stream.concat(writer.keyFieldChecks().stream().filter(KeyFieldChecks::isRemark), checked)
                .toList();
    }

    private static boolean mergedNothingIn(String place, JobSchema writer) {
        List<String> listed = writer.keyFieldChecks();
        return listed.contains(place)
                || (place.contains(READS) && listed.contains(TABLES_ARE_LISTED) && !listed.contains(UNCHECKED + place));
    }

    private static boolean isRemark(String entry) {
        return entry.equals(TABLES_ARE_LISTED) || entry.startsWith(UNCHECKED);
    }

    /** A job brings its own codecs, which may be of a release that could not. */
    private static boolean canTell(Codec<?> keys) {
        try {
            return !keys.getClass()
                    .getMethod("unreadFieldIn", byte[].class, int.class, int.class)
                    .isDefault();
        } catch (NoSuchMethodException e) {
            throw new AssertionError(e);
        }
    }
}
