package dev.tidewater.verify.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.Context;
import dev.tidewater.api.Job;
import dev.tidewater.api.Timer;
import dev.tidewater.api.flow.Pipeline;
import dev.tidewater.api.flow.ProcessFunction;
import dev.tidewater.engine.controller.savepoints.Origin;
import dev.tidewater.engine.port.OutputRecords.Entry;
import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.protocol.Request;
import dev.tidewater.engine.protocol.Response;
import dev.tidewater.engine.storage.schema.JobSchema;
import dev.tidewater.verify.sim.cluster.Cluster;
import dev.tidewater.verify.sim.cluster.Machine;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Assertions;
import org.junit.jupiter.api.Test;

/** A stream passes a function that may set timers, and is then joined with a table. A result is 1 if it found its row. */
class TableLoadWithTimersTest extends StagedCounts {
    private static final String ROWS = "rows";
    private static final int KEYS = 3_000;

    TableLoadWithTimersTest() {
        super(joining());
    }

    @Test
    void theStreamWaitsForRowsThatCameAfterTheJobBegan() {
        startOneWorker();

        assertThatOrdersFindTheRowsThatCameJustBefore();
    }

    @Test
    void soItDoesInAJobFromASavepointWhoseTimersAreNotDue() {
        restoreWithATimerIn(3_600);

        assertThatOrdersFindTheRowsThatCameJustBefore();
    }

    @Test
    void aTimerFromASavepointFiresThoughTheStreamHasNoInput() {
        restoreWithATimerIn(120);
        assertThat(counts()).isEmpty();

        pass(120);

        assertThat(counts()).containsExactly(0L);
    }

    private void assertThatOrdersFindTheRowsThatCameJustBefore() {
        for (int i = 0; i < KEYS; i++) {
            Entry row = new Entry(Codecs.STRING.encode("k" + i), Codecs.STRING.encode("row of k" + i), List.of());
            only(ROWS).produce(List.of(row), world.timeline().wallMillis(), 0);
        }
        IntStream.range(0, KEYS).forEach(i -> send("k" + (KEYS - 1 - i), "order"));
        pass(30);

        assertThat(counts()).hasSize(KEYS).containsOnly(1L);
    }

    private void restoreWithATimerIn(int seconds) {
        startOneWorker();
        send("later", String.valueOf(seconds));
        pass(5);
        operator.client().save("", _ -> {});
        pass(20);
        List<Result<Response.Saves>> answers = new ArrayList<>();
        operator.client().saves(new Request.DescribeSaves(), answers::add);
        pass(1);
        Response.Saves saves = ((Result.Ok<Response.Saves>) answers.getFirst()).value();

        cluster.machines().forEach(Machine::losePower);
        cluster.kafka().empty(Cluster.TOPICS.control());
        cluster.kafka().empty(Cluster.TOPICS.journal());
        cluster.store().names().removeIf(name -> !name.startsWith("savepoint."));
        JobSchema schema = JobSchema.of(cluster.job(), List.of());
        cluster.startFrom(
                new Origin(saves.latest().getFirst().id(), schema, false, Assertions::fail).allowingRepeats());
        cluster.machines().forEach(cluster::boot);
        pass(15);
        rescaleToOne();
    }

    private static Job joining() {
        Pipeline pipeline = new Pipeline();
        var table = pipeline.from(Job.reading(ROWS, Codecs.STRING, Codecs.STRING))
                .keyBy(row -> row.substring("row of ".length()), Codecs.STRING, Codecs.STRING)
                .reduce("latest", (_, newer) -> newer)
                .byKey()
                .asTable();
        pipeline.from(Job.reading(INPUT, Codecs.STRING, Codecs.STRING))
                .byKey()
                .process("delay", new Delay())
                .byKey(Codecs.STRING)
                .join("joined", table, (_, row) -> row.isPresent() ? 1L : 0L)
                .to(COUNTS);
        return pipeline.job();
    }

    /** Passes an order on at once. A number makes one after that many seconds. */
    private static final class Delay implements ProcessFunction<String, String, String> {
        @Override
        public void process(String key, String value, Context context, Consumer<String> out) {
            if (value.equals("order")) {
                out.accept(value);
            } else {
                context.timers()
                        .set(Timer.inProcessingTime(context.timers().nowMillis() + 1_000 * Long.parseLong(value)));
            }
        }

        @Override
        public void onTimer(String key, Timer timer, Context context, Consumer<String> out) {
            out.accept("order");
        }
    }
}
