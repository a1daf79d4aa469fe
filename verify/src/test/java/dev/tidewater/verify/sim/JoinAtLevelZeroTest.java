package dev.tidewater.verify.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.Job;
import dev.tidewater.api.flow.Pipeline;
import dev.tidewater.engine.port.OutputRecords.Entry;
import dev.tidewater.engine.protocol.Remedy;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A job that an earlier build has left at level 0 joins each event with a number that rises. */
class JoinAtLevelZeroTest extends StagedCounts {
    JoinAtLevelZeroTest() {
        Pipeline pipeline = new Pipeline();
        pipeline.from(Job.reading(INPUT, Codecs.STRING, Codecs.STRING))
                .byKey()
                .join(
                        "number",
                        pipeline.table(Job.reading("numbers", Codecs.STRING, Codecs.LONG)),
                        (_, row) -> row.orElse(0L))
                .to(COUNTS);
        super(pipeline.job());
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void itProcessesNothingAndSaysSoUntilItsLevelRisesThoughASavepointIsAskedFor(boolean byCommand) {
        cluster.pinFeatureLevel(0);
        startOneWorker();
        for (long number = 1; number <= 3; number++) {
            Entry row = new Entry(Codecs.STRING.encode("key"), Codecs.LONG.encode(number), List.of());
            only("numbers").produce(List.of(row), world.timeline().wallMillis(), 0);
            pass(1);
            count(1);
        }
        operator.client().save("", _ -> {});
        pass(20);
        assertThat(counts()).isEmpty();
        assertThat(problems().toString())
                .contains("processes nothing until its feature level is 1", "raise-feature-level");

        if (byCommand) {
            order(new Remedy.RaiseFeatureLevel(Optional.of(1)));
        } else {
            cluster.unpinFeatureLevel();
            restart(cluster.controllers());
        }
        pass(60);

        assertRight(3);
        assertThat(problems()).isEmpty();
    }
}
