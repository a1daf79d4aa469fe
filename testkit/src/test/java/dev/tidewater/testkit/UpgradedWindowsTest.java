package dev.tidewater.testkit;

import static dev.tidewater.testkit.OperatedJob.timed;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.Job;
import dev.tidewater.api.flow.Aggregate;
import dev.tidewater.api.flow.Flow;
import dev.tidewater.api.flow.Pipeline;
import dev.tidewater.api.flow.UpdatingWindowedFlow;
import dev.tidewater.api.flow.Windows;
import dev.tidewater.engine.port.Records;
import dev.tidewater.engine.storage.schema.Code;
import dev.tidewater.engine.time.Envelope;
import java.time.Duration;
import java.util.List;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Assertions;
import org.junit.jupiter.api.Test;

class UpgradedWindowsTest {
    @Test
    void aWindowThatIsOpenWhenEarlyResultsAreAddedGivesThem() {
        OperatedJob job = new OperatedJob(updating(UnaryOperator.identity()));
        job.send("in", 1, "");

        admit(job, updating(windows -> windows.earlyEvery(Duration.ofSeconds(1))));
        job.nodes.kill("w:1");
        job.nodes.pass(Duration.ofSeconds(30));
        job.send("in", 2, "", "");
        job.send("in", 3, "");

        assertThat(job.valuesIn("out")).containsExactly("1: 3", "2: 4");
    }

    @Test
    void sendersStopCombiningForWindowsThatAnotherWorkerHasAbandoned() {
        OperatedJob job = new OperatedJob(counting(20));
        job.send("in", 1, "", "", "", "");
        assertThat(partialAggregatesOf(job)).isOne();

        admit(job, counting(10), "count.windows-20-20");
        job.send("in", 100, "", "", "", "");

        assertThat(partialAggregatesOf(job)).isOne();
        job.send("in", 200, "");
        assertThat(job.valuesIn("out")).containsExactly("4", "4");
    }

    private static long partialAggregatesOf(OperatedJob job) {
        Records sent = job.recordsIn("tidewater.test.to.count");
        return IntStream.range(0, sent.count())
                .filter(i -> Envelope.holdsPartial(sent, i))
                .count();
    }

    private static void admit(OperatedJob job, Function<Pipeline, Flow<String, String>> results, String... abandoned) {
        Job code = OperatedJob.jobOf(results);
        job.deployment.worker("v:1", code).introduce(Code.of(code, "", List.of(abandoned)), Assertions::fail);
        job.nodes.pass(Duration.ofSeconds(5));
    }

    private static Function<Pipeline, Flow<String, String>> counting(long sizeMillis) {
        return pipeline -> pipeline.from(timed("in", 0))
                .keyBy(_ -> "all", Codecs.STRING, Codecs.STRING)
                .window(Windows.tumbling(Duration.ofMillis(sizeMillis)))
                .aggregate("count", Aggregate.count())
                .map(window -> String.valueOf(window.value()));
    }

    private static Function<Pipeline, Flow<String, String>> updating(
            UnaryOperator<UpdatingWindowedFlow<String, String>> early) {
        return pipeline -> early.apply(pipeline.from(timed("in", 0))
                        .byKey()
                        .window(Windows.tumbling(Duration.ofHours(1)))
                        .withUpdates())
                .aggregate("count", Aggregate.count())
                .map(update -> update.revision() + ": " + update.value());
    }
}
