package dev.tidewater.verify.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.Job;
import org.junit.jupiter.api.Test;

/** A new job is blocked on the very first record of its input, until retention overtakes it. */
class FirstRecordTest extends StagedCounts {
    FirstRecordTest() {
        super(Job.reading(INPUT, Codecs.STRING, Codecs.STRING).writing(COUNTS).process((key, value, context) -> {
            if (value.equals("poison")) {
                throw new IllegalStateException("a bug");
            }
            context.emit(COUNTS, key, 1L);
        }));
    }

    @Test
    void itsNextOwnerSkipsNothingUnasked() {
        send("key", "poison");
        startOneWorker();
        count(4);
        only(INPUT).trim(5);
        count(1);

        restart(cluster.workers());
        pass(60);

        assertThat(counts()).isEmpty();
        assertThat(problems()).anyMatch(problem -> problem.contains("input was deleted before it was read"));
    }
}
