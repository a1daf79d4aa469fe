package dev.tidewater.verify.sim;

import static dev.tidewater.verify.sim.world.Timeline.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.Job;
import dev.tidewater.api.flow.Pipeline;
import dev.tidewater.api.flow.Table;
import dev.tidewater.engine.controller.savepoints.Origin;
import dev.tidewater.engine.port.OutputRecords.Entry;
import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.port.Ports;
import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.protocol.Command;
import dev.tidewater.engine.protocol.Request;
import dev.tidewater.engine.protocol.Response;
import dev.tidewater.engine.protocol.SaveStatus;
import dev.tidewater.engine.storage.schema.JobSchema;
import dev.tidewater.verify.sim.cluster.Cluster;
import dev.tidewater.verify.sim.cluster.Machine;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Assertions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A stream is joined with a table that takes two stages to make. A result is 1 if it found its row. */
class TableLoadTest extends StagedCounts {
    private static final String ROWS = "rows";
    private static final int KEYS = 3_000;

    private boolean withholdRows = true;

    TableLoadTest() {
        super(joining());
    }

    @Test
    void aBacklogIsJoinedWithAllRowsThatWereThereBeforeTheJob() {
        fillBothTopics();

        startOneWorker();

        assertThat(counts()).hasSize(KEYS).containsOnly(1L);
    }

    @ParameterizedTest
    @ValueSource(strings = {ROWS, "latest", "joined"})
    void theStreamWaitsThroughAnOutageAMoveAndRestartsAndSaysWhy(String stage) {
        String topic = cluster.job().stages().stream()
                .filter(it -> it.name().equals(stage))
                .map(Cluster.TOPICS::inputOf)
                .findAny()
                .orElseThrow();
        fillBothTopics();
        cluster.controllers().forEach(cluster::boot);
        cluster.ensureWorkers(2);
        operator.watch();
        pass(15);
        Runnable mend = cluster.kafka().takeOffline(topic);
        operator.client().command(new Command.Rescale(1), _ -> {});
        pass(20);
        assertThat(problems()).anyMatch(problem -> problem.contains("table"));

        operator.client().command(new Command.Rescale(2), _ -> {});
        pass(5);
        restart(cluster.machines());
        pass(20);
        assertThat(counts()).isEmpty();

        mend.run();
        pass(60);
        assertThat(counts()).hasSize(KEYS).containsOnly(1L);
        assertThat(problems()).isEmpty();
    }

    @Test
    void theStreamWaitsOnlyOnce() {
        fillBothTopics();
        startOneWorker();

        Runnable mend = cluster.kafka().takeOffline(ROWS);
        restart(cluster.machines());
        send("k0", "order");
        pass(30);
        // The stream has been read, and it is the join that waits.
        assertThat(problems()).anyMatch(problem -> problem.contains("its join holds events"));

        mend.run();
        pass(10);
        assertThat(counts()).hasSize(KEYS + 1);
    }

    @Test
    void aJobFromASavepointWaitsForTheRowsThatCameAfterIt() {
        startOneWorker();
        operator.client().save("", _ -> {});
        pass(20);
        SaveStatus saved = latestSavepoint();

        cluster.machines().forEach(Machine::losePower);
        fillBothTopics();
        restartFrom(saved);

        assertThat(counts()).hasSize(KEYS).containsOnly(1L);
    }

    @Test
    void aTableThatIsWrittenToWithoutPauseAndEndsInAMarkerIsLoaded() {
        fillBothTopics();
        only(ROWS).compactByKey();
        writeRowsFor(3_000);

        startOneWorker();

        assertThat(counts()).hasSize(KEYS).containsOnly(1L);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aSavepointCanBeTakenWhileTheStreamWaits(boolean stop) {
        fillBothTopics();
        cluster.controllers().forEach(cluster::boot);
        cluster.ensureWorkers(2);
        operator.watch();
        pass(15);
        Runnable mend = cluster.kafka().takeOffline(ROWS);
        operator.client().command(new Command.Rescale(2), _ -> {});
        pass(10);

        operator.client().save("", stop, _ -> {});
        mend.run();
        pass(60);
        SaveStatus saved = latestSavepoint();
        if (stop) {
            restartFrom(saved);
        }

        assertThat(counts()).hasSize(KEYS).containsOnly(1L);
        assertThat(problems()).isEmpty();
    }

    @Test
    void anEndThatTheTableHasSinceLostIsNotWaitedFor() {
        fillBothTopics();
        long kept = only(ROWS).extent().end();
        writeRow(0);
        cluster.tap((_, ports) -> withholdingRows(ports));
        startOneWorker();
        assertThat(counts()).isEmpty();

        only(ROWS).truncate(kept);
        withholdRows = false;
        pass(60);

        assertThat(counts()).hasSize(KEYS).containsOnly(1L);
    }

    @Test
    void anEmptyTableHoldsNothingUp() {
        send("k0", "order");

        startOneWorker();

        assertThat(counts()).containsExactly(0L);
    }

    private SaveStatus latestSavepoint() {
        List<Result<Response.Saves>> answers = new ArrayList<>();
        operator.client().saves(new Request.DescribeSaves(), answers::add);
        pass(1);
        return ((Result.Ok<Response.Saves>) answers.getFirst()).value().latest().getFirst();
    }

    private void restartFrom(SaveStatus saved) {
        cluster.machines().forEach(Machine::losePower);
        cluster.kafka().empty(Cluster.TOPICS.control());
        cluster.kafka().empty(Cluster.TOPICS.journal());
        cluster.store().names().removeIf(name -> !name.startsWith("savepoint."));
        cluster.startFrom(new Origin(saved.id(), JobSchema.of(cluster.job(), List.of()), false, Assertions::fail)
                .allowingRepeats());
        cluster.machines().forEach(cluster::boot);
        pass(15);
        rescaleToOne();
    }

    /** Reads of the table fail, while questions about its end are answered. */
    @SuppressWarnings("unchecked") // The last argument of a read is its callback.
    private Ports withholdingRows(Ports ports) {
        return LogTap.through(ports, (_, method, arguments) -> {
            if (withholdRows
                    && method.getName().startsWith("read")
                    && arguments[0] instanceof Partition partition
                    && partition.topic().equals(ROWS)) {
                var then = (Consumer<Result<?>>) arguments[arguments.length - 1];
                ports.loop().schedule(SECONDS, () -> then.accept(Result.failed(Result.Fault.UNAVAILABLE, "not now")));
                return null;
            }
            return method.invoke(ports.log(), arguments);
        });
    }

    private void writeRowsFor(int hundredthsOfASecond) {
        writeRow(1);
        if (hundredthsOfASecond > 0) {
            world.timeline().after(SECONDS / 100, () -> writeRowsFor(hundredthsOfASecond - 1));
        }
    }

    private void writeRow(int gap) {
        Entry row = new Entry(Codecs.STRING.encode("k0"), Codecs.STRING.encode("row of k0"), List.of());
        only(ROWS).produce(List.of(row), world.timeline().wallMillis(), gap);
    }

    private void fillBothTopics() {
        for (int i = 0; i < KEYS; i++) {
            Entry row = new Entry(Codecs.STRING.encode("k" + i), Codecs.STRING.encode("row of k" + i), List.of());
            only(ROWS).produce(List.of(row), world.timeline().wallMillis(), 0);
        }
        IntStream.range(0, KEYS).forEach(i -> send("k" + (KEYS - 1 - i), "order"));
    }

    private static Job joining() {
        Pipeline pipeline = new Pipeline();
        Table<String, String> table = pipeline.from(Job.reading(ROWS, Codecs.STRING, Codecs.STRING))
                .keyBy(row -> row.substring("row of ".length()), Codecs.STRING, Codecs.STRING)
                .reduce("latest", (_, newer) -> newer)
                .byKey()
                .asTable();
        pipeline.from(Job.reading(INPUT, Codecs.STRING, Codecs.STRING))
                .byKey()
                .join("joined", table, (_, row) -> row.isPresent() ? 1L : 0L)
                .to(COUNTS);
        return pipeline.job();
    }
}
