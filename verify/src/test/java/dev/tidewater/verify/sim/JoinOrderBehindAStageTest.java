package dev.tidewater.verify.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.Context;
import dev.tidewater.api.Job;
import dev.tidewater.api.Timer;
import dev.tidewater.api.flow.Pipeline;
import dev.tidewater.api.flow.ProcessFunction;
import dev.tidewater.engine.protocol.Remedy;
import dev.tidewater.engine.storage.checkpoint.JoinOrder;
import dev.tidewater.verify.sim.cluster.Cluster;
import dev.tidewater.verify.sim.cluster.Machine;
import dev.tidewater.verify.sim.world.Timeline;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** As {@link JoinOrderTest}, for events that pass another stage on their way to the join. */
class JoinOrderBehindAStageTest extends StagedJoin {
    private static final int BY_TIMER = 1;

    JoinOrderBehindAStageTest() {
        super(joining());
    }

    /** Had the stage on the way kept up, the event would have been joined before the change came. */
    @Test
    void aChangeThatWasHeldUpDoesNotCountForAnEventThatItHasOvertaken() {
        overtakeAnEventWithAHeldChange();

        assertHealthyWith(0L);
    }

    @ParameterizedTest
    @CsvSource({"STAMPS, 1", "ARRIVAL, 0"})
    void itCountsOnlyByStamps(JoinOrder answer, long row) {
        order(new Remedy.OrderJoin("joined", answer));

        overtakeAnEventWithAHeldChange();

        assertHealthyWith(row);
    }

    @ParameterizedTest
    @CsvSource({"STAMPS, 1", "ARRIVAL, 0"})
    void atLevel2TheJoinAsksAboutIt(JoinOrder answer, long row) {
        JoinOrderBehindAStageTest job = new JoinOrderBehindAStageTest();
        job.cluster.pinFeatureLevel(2);
        job.start();

        job.overtakeAnEventWithAHeldChange();
        job.answerAsAdvised(answer);

        job.assertHealthyWith(row);
    }

    private void overtakeAnEventWithAHeldChange() {
        Runnable mend = cluster.kafka().takeOffline(Cluster.TOPICS.control().replace("control", "to.detour"));
        produce(INPUT, 0, 0);
        pass(2);
        produce(ROWS, 1, 3_000);
        pass(2);
        mend.run();
        pass(10);
    }

    @Test
    void whatATimerEmitsWithAnOldStampIsNoQuestion() {
        produce(ROWS, 1, 0);
        pass(2);
        produce(INPUT, BY_TIMER, 0);
        pass(5);

        assertHealthyWith(1L);
    }

    @Test
    void byArrivalNoBatchOfALingeringSenderGoesBackToAnEarlierRow() {
        order(new Remedy.OrderJoin("joined", JoinOrder.ARRIVAL));
        for (int row = 1; row <= 40; row++) {
            produce(INPUT, 0, 1_000);
            produce(INPUT, 0, 20);
            world.timeline().runFor(row * Timeline.MILLIS);
            produce(ROWS, row, 0);
            pass(1);
        }

        assertThat(laterResults()).hasSize(80).isSorted();
    }

    /** The first event of the backlog is stamped too early, so it sees the change that may have come before it. */
    @Test
    void whatOneSendersEventSeesBindsItsOwnLaterEventsAndNoOthers() {
        order(new Remedy.OrderJoin("joined", JoinOrder.ARRIVAL));
        produce(ROWS, 1, 0);
        produce(INPUT, 0, 0);
        pass(5);
        cluster.workers().forEach(Machine::kill);
        pass(1);
        produce(INPUT, 0, 8_000);
        send("another", "0");
        produce(INPUT, 0, 0);
        world.timeline().runFor(5 * Timeline.MILLIS);
        produce(ROWS, 2, 0);
        pass(2);
        cluster.workers().forEach(cluster::boot);
        pass(60);

        assertHealthyWith(1L, 2L, 1L, 2L);
    }

    private static Job joining() {
        Pipeline pipeline = new Pipeline();
        var events = pipeline.from(Job.reading(INPUT, Codecs.STRING, Codecs.STRING))
                .keyBy(_ -> "key", Codecs.STRING, Codecs.STRING)
                .process("detour", new Detour())
                .byKey(Codecs.STRING);
        return withRows(pipeline, events);
    }

    private static final class Detour implements ProcessFunction<String, String, String> {
        @Override
        public void process(String key, String value, Context context, Consumer<String> out) {
            if (Integer.parseInt(value) == BY_TIMER) {
                context.timers()
                        .set(new Timer(
                                Timer.Domain.PROCESSING_TIME, context.timers().nowMillis() - 5_000, ""));
            } else {
                out.accept(value);
            }
        }

        @Override
        public void onTimer(String key, Timer timer, Context context, Consumer<String> out) {
            out.accept("");
        }
    }
}
