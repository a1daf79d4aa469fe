package dev.tidewater.verify.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.Job;
import dev.tidewater.api.Output;
import dev.tidewater.engine.protocol.Remedy;
import dev.tidewater.verify.sim.cluster.Cluster;
import org.junit.jupiter.api.Test;

/** Two stages pass numbers on. They keep no state, so no snapshot of theirs is ever collected. */
class OldFallbacksTest extends StagedCounts {
    private static final Output<String, Long> BETWEEN = Output.internal("between", Codecs.STRING, Codecs.LONG);

    OldFallbacksTest() {
        super(Job.reading(INPUT, Codecs.STRING, Codecs.STRING)
                .writing(BETWEEN)
                .process((key, number, context) -> context.emit(BETWEEN, key, Long.parseLong(number)))
                .then(Job.reading(BETWEEN)
                        .writing(COUNTS)
                        .process((key, number, context) -> context.emit(COUNTS, key, number))));
    }

    @Test
    void aRecoveredJobDoesNotGoBackToInputThatWasDeletedLongAgo() {
        startOneWorker();
        pass(70);
        // An admission has the control log copied.
        cluster.ensureWorkers(2);
        pass(10);
        for (long number = 1; number <= 3; number++) {
            send("key", "" + number);
            pass(200);
        }
        only(INPUT).trim(3);
        only(Cluster.TOPICS.inputOf(cluster.job().stages().getLast())).trim(3);
        recoverAndLoseTheJournal();

        order(new Remedy.ReplaceJournal(true));
        pass(30);
        send("key", "4");
        pass(10);

        assertThat(problems()).isEmpty();
        assertRight(4);
    }
}
