package dev.tidewater.engine.worker.commit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.ValueSpec;
import dev.tidewater.engine.worker.call.Outcome;
import org.junit.jupiter.api.Test;

/** A call that cannot be parked is unwound by an error, which the job's code may catch. */
class SwallowedMissTest {
    private final ValueSpec<String> value = new ValueSpec<>("value", Codecs.STRING);
    private final OneCommit commit = new OneCommit();

    @Test
    void aCallThatSwallowsItsMissHasStillMissed() {
        Outcome outcome = commit.run(commit.unloadedKey("key"), false, context -> {
            try {
                context.state(value).get();
            } catch (Throwable swallowed) {
                context.state(value).set("made up");
            }
        });

        assertThat(outcome).isInstanceOf(Outcome.Missed.class);
    }
}
