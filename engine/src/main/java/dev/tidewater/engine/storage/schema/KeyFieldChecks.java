package dev.tidewater.engine.storage.schema;

import dev.tidewater.api.Codec;
import dev.tidewater.api.Job;
import dev.tidewater.api.Stage;
import java.util.List;

/**
 * Which stages wait at a key that has an {@linkplain Codec#unreadFieldIn unread field}. Those that have run without that check go on, since
 * they have merged such keys all along. So each version of the code records the stages whose codecs can tell.
 */
public final class KeyFieldChecks {
    private KeyFieldChecks() {}

    /** A job brings its own codecs, which may be of a release that could not. */
    public static boolean arePossibleIn(Stage<?, ?> stage) {
        try {
            return !stage.isInternal()
                    && !stage.keyCodec()
                            .getClass()
                            .getMethod("unreadFieldIn", byte[].class, int.class, int.class)
                            .isDefault();
        } catch (NoSuchMethodException e) {
            throw new AssertionError(e);
        }
    }

    /** The stages that all this code has checked since they began. */
    public static List<String> keptBy(JobSchema code, List<JobSchema> writers) {
        return code.keyFieldChecks().stream()
                .filter(stage -> writers.stream()
                        .allMatch(writer -> writer.keyFieldChecks().contains(stage)))
                .toList();
    }

    static List<String> in(Job job) {
        return job.stages().stream()
                .filter(KeyFieldChecks::arePossibleIn)
                .map(Stage::name)
                .toList();
    }

    /** A stage that a change of the graph adds has merged nothing. */
    static List<String> carriedOver(JobSchema writer, JobSchema heir) {
        return heir.stageNames().stream()
                .filter(stage -> (writer.stageNamed(stage).isPresent() ? writer : heir)
                        .keyFieldChecks()
                        .contains(stage))
                .toList();
    }
}
