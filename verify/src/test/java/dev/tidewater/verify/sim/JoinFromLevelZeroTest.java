package dev.tidewater.verify.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.Job;
import dev.tidewater.api.flow.Pipeline;
import dev.tidewater.engine.port.OutputRecords.Entry;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A job that an earlier build has left at level 0 joins each event with a number that rises. */
class JoinFromLevelZeroTest extends StagedCounts {
    private static final String NUMBERS = "numbers";

    JoinFromLevelZeroTest() {
        super(joining());
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void eachEventThatWaitedGetsTheRowOfItsTimeThoughASavepointWasAskedFor(boolean staysAtLevelOne) {
        createAtLevelZero(() -> {
            for (long number = 1; number <= 3; number++) {
                Entry row = new Entry(Codecs.STRING.encode("key"), Codecs.LONG.encode(number), List.of());
                only(NUMBERS).produce(List.of(row), world.timeline().wallMillis(), 0);
                pass(1);
                count(1);
            }
            operator.client().save("", _ -> {});
            pass(20);
        });
        assertThat(counts()).isEmpty();

        if (staysAtLevelOne) {
            cluster.pinFeatureLevel(1);
        }
        startOneWorker();
        pass(60);

        assertRight(3);
        assertThat(problems()).isEmpty();
    }

    private static Job joining() {
        Pipeline pipeline = new Pipeline();
        pipeline.from(Job.reading(INPUT, Codecs.STRING, Codecs.STRING))
                .byKey()
                .join(
                        "number",
                        pipeline.table(Job.reading(NUMBERS, Codecs.STRING, Codecs.LONG)),
                        (_, row) -> row.orElse(0L))
                .to(COUNTS);
        return pipeline.job();
    }
}
