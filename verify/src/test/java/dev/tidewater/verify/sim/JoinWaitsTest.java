package dev.tidewater.verify.sim;

import static dev.tidewater.verify.sim.world.Timeline.MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.Job;
import dev.tidewater.api.flow.Pipeline;
import dev.tidewater.engine.controller.savepoints.Origin;
import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.protocol.Command;
import dev.tidewater.engine.protocol.Remedy;
import dev.tidewater.engine.protocol.Request;
import dev.tidewater.engine.protocol.Response;
import dev.tidewater.engine.protocol.SaveStatus;
import dev.tidewater.engine.storage.checkpoint.JoinOrder;
import dev.tidewater.engine.storage.schema.JobSchema;
import dev.tidewater.verify.sim.cluster.Cluster;
import dev.tidewater.verify.sim.cluster.Machine;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Assertions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What a running join waits for, and what it does not. */
class JoinWaitsTest extends StagedJoin {
    JoinWaitsTest() {
        super(joining());
    }

    @Test
    void anEventWaitsForATableThatCannotBeReadAndTheStatusNamesIt() {
        Runnable mend = holdAnEventBetweenTwoRows();
        assertThat(problems()).anyMatch(problem -> problem.contains("waits for partition 0 of stage rows"));

        mend.run();
        pass(10);

        assertThat(counts()).containsExactly(0L, 1L);
        assertThat(problems()).isEmpty();
    }

    @Test
    void anEventThatASavepointHoldsSeesTheRowOfItsTime() {
        Runnable mend = holdAnEventBetweenTwoRows();
        operator.client().save("", _ -> {});
        pass(20);
        List<Result<Response.Saves>> answers = new ArrayList<>();
        operator.client().saves(new Request.DescribeSaves(), answers::add);
        pass(1);
        SaveStatus saved = ((Result.Ok<Response.Saves>) answers.getFirst())
                .value()
                .latest()
                .getFirst();

        cluster.machines().forEach(Machine::losePower);
        mend.run();
        cluster.kafka().empty(Cluster.TOPICS.control());
        cluster.kafka().empty(Cluster.TOPICS.journal());
        cluster.store().names().removeIf(name -> !name.startsWith("savepoint."));
        cluster.startFrom(new Origin(saved.id(), JobSchema.of(cluster.job(), List.of()), false, Assertions::fail)
                .allowingRepeats());
        cluster.machines().forEach(cluster::boot);
        rescaleToOne();

        assertThat(counts()).containsExactly(0L, 1L);
    }

    @Test
    void resultsKeepFlowingWithNoController() {
        cluster.ensureWorkers(3);
        pass(5);
        operator.client().command(new Command.Rescale(3), _ -> {});
        pass(10);
        cluster.controllers().forEach(Machine::losePower);

        for (int row = 1; row <= 10; row++) {
            produce(ROWS, row, 0);
            // By then the table's worker has no reason of its own to send marks.
            pass(1);
            produce(INPUT, 0, 0);
            pass(1);
            assertThat(laterResults()).isEqualTo(upTo(row));
        }
    }

    /** A machine cannot tell so short a suspension from rounding, and with no controller nobody sets its clock. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void anEventSeesTheRowJustBeforeItThoughOneWorkersClockIsALittleBehind(int worker) {
        cluster.ensureWorkers(3);
        pass(5);
        operator.client().command(new Command.Rescale(3), _ -> {});
        pass(10);
        cluster.controllers().forEach(Machine::losePower);
        pass(10);
        Runnable wake = cluster.workers().get(worker).loop().suspend();
        world.timeline().runFor(4 * MILLIS);
        wake.run();

        for (int row = 1; row <= 200; row++) {
            produce(ROWS, row, 0);
            produce(INPUT, 0, 0);
            world.timeline().runFor((100 + row) * MILLIS);
        }
        pass(1);

        assertThat(laterResults()).isEqualTo(upTo(200));
    }

    @Test
    void aJoinThatKeepsUpShowsARowToTheNextEventHoweverOldItsTimestamp() {
        order(new Remedy.OrderJoin("joined", JoinOrder.ARRIVAL));
        for (int row = 1; row <= 60; row++) {
            world.timeline().runFor(row * row * MILLIS);
            produce(ROWS, row, 0);
            world.timeline().runFor(row % 3 * 10 * MILLIS);
            produce(INPUT, 0, 1_000);
            world.timeline().runFor(200 * MILLIS);
        }
        pass(1);

        assertThat(laterResults()).isEqualTo(upTo(60));
    }

    /** The timings are those of the test above. */
    @ParameterizedTest
    @MethodSource("sixtyTimings")
    void aJoinThatWasGivenNoOrderNeverLetsThatEventMissTheRow(int timing) {
        world.timeline().runFor(timing * timing * MILLIS);
        produce(ROWS, 1, 0);
        world.timeline().runFor(timing % 3 * 10 * MILLIS);
        produce(INPUT, 0, 1_000);
        pass(3);
        if (laterResults().isEmpty()) {
            answerAsAdvised(JoinOrder.ARRIVAL);
        }

        assertHealthyWith(1L);
    }

    static IntStream sixtyTimings() {
        return IntStream.rangeClosed(1, 60);
    }

    /** As with a producer's linger.ms, or a busy sender. */
    @ParameterizedTest
    @ValueSource(longs = {20, 100, 300})
    void anEventThatItsSenderHeldUpDoesNotSeeAChangeThatWasSentAfterItArrived(long heldMillis) {
        for (int row = 1; row <= 60; row++) {
            produce(ROWS, row, 0);
            world.timeline().runFor((400 + 7 * row) * MILLIS);
            produce(INPUT, 0, heldMillis);
            world.timeline().runFor((1 + row % 3 * 20) * MILLIS);
        }
        pass(1);

        assertThat(laterResults()).isEqualTo(upTo(60));
    }

    private Runnable holdAnEventBetweenTwoRows() {
        Runnable mend = cluster.kafka().takeOffline(ROWS);
        produce(ROWS, 1, 0);
        produce(INPUT, 0, 0);
        pass(1);
        produce(ROWS, 2, 0);
        pass(15);
        assertThat(counts()).containsExactly(0L);
        return mend;
    }

    static Job joining() {
        Pipeline pipeline = new Pipeline();
        return withRows(
                pipeline,
                pipeline.from(Job.reading(INPUT, Codecs.STRING, Codecs.STRING)).byKey());
    }
}
