package dev.tidewater.node.importing;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.Job;
import dev.tidewater.engine.storage.schema.JobSchema;
import dev.tidewater.engine.storage.schema.KeyFieldChecks;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Whether an imported stage waits at a key with a field that its type lacks. */
class ImportedKeyChecksTest {
    private static final JobSchema UNCHECKED =
            JobSchema.of(Job.reading("in", Codecs.STRING, Codecs.STRING).process((_, _, _) -> {}), List.of());
    private static final JobSchema CHECKED = UNCHECKED.withKeyFieldChecks(List.of("in"));

    @Test
    void itGoesOnIfTheExportedJobHadMergedSuchKeys() {
        assertThat(checksAfterImporting(UNCHECKED)).isEmpty();
    }

    @Test
    void itWaitsIfTheExportedJobDid() {
        assertThat(checksAfterImporting(CHECKED)).containsExactly("in");
    }

    private static List<String> checksAfterImporting(JobSchema exported) {
        return KeyFieldChecks.keptBy(CHECKED, EarlierWriters.with(CHECKED, List.of(exported), List.of()));
    }
}
