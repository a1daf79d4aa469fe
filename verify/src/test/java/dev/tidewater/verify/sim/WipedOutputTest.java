package dev.tidewater.verify.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.engine.port.Ports;
import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.protocol.Remedy;
import dev.tidewater.engine.protocol.RemedyAnswer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** An output is emptied, and moved away and back, while a copy of a batch is on its way. The repeat cannot be refused, but it must not be silent. */
class WipedOutputTest extends StagedCounts {
    /** What becomes of the worker whose request is held up. */
    enum Sender {
        LIVES,
        DIES_AT_ONCE,
        DIES_AFTER_ITS_RETRY,
        DIES_AND_SO_DO_THE_CONTROLLERS
    }

    private final List<Runnable> held = new ArrayList<>();
    private boolean holdsNext;
    private boolean failsHeld;
    private int questions;
    private long unseenRestarts;

    @BeforeEach
    void start() {
        cluster.kafka().setMostStampAgeMillis(300_000);
        cluster.tap((_, ports) -> holding(ports));
        // The job never lets a topic take stamps for longer than a quarter of this.
        only(COUNTS.topic()).setProducerExpiryMillis(86_400_000);
        startAndCountTwo();
    }

    @ParameterizedTest
    @EnumSource
    void theStatusNamesTheOffsetsOfARepeatUntilAnOperatorHasSeenThem(Sender sender) {
        holdACopyOfTheThird(sender);
        only(COUNTS.topic()).trim(3);
        only(COUNTS.topic()).leaveAndReturn();
        pass(20);
        assertThat(problems()).isEmpty();

        held.getFirst().run();
        count(1);
        pass(20);

        assertThat(counts()).containsExactly(1L, 2L, 3L, 3L, 4L);
        assertThat(problems())
                .singleElement()
                .asString()
                .contains("a second time, at offsets 3 to 3 of counts-0", "accept-loss");
        restart(cluster.controllers());
        pass(20);
        assertThat(problems()).hasSize(1);
        assertThat(order(new Remedy.AcceptLoss()).kind()).isEqualTo(RemedyAnswer.Kind.APPLIED);
        pass(20);
        assertThat(problems()).isEmpty();
    }

    @ParameterizedTest
    @EnumSource
    void aCopyThatTheBrokerKnowsIsNoRepeat(Sender sender) {
        holdACopyOfTheThird(sender);
        only(COUNTS.topic()).rebuildFromRecords();

        held.getFirst().run();
        count(20);

        assertRight(23);
        assertThat(problems()).isEmpty();
    }

    /** A broker of Kafka 3.9 can come back from a crash without an election. */
    @ParameterizedTest
    @EnumSource
    void aRepeatIsFoundAfterARestartThatKeptTheLeaderEpoch(Sender sender) {
        holdACopyOfTheThird(sender);
        pass(10);
        only(COUNTS.topic()).trim(3);
        only(COUNTS.topic()).restartInTheSameEpoch();
        unseenRestarts++;

        held.getFirst().run();
        pass(20);

        assertThat(counts()).containsExactly(1L, 2L, 3L, 3L);
        assertThat(problems()).singleElement().asString().contains("a second time, at offsets 3 to 3 of counts-0");
    }

    @ParameterizedTest
    @EnumSource
    void aRestartThatKeptTheLeaderEpochAndTheRecordsRaisesNoAlarm(Sender sender) {
        holdACopyOfTheThird(sender);
        for (int i = 0; i < 20; i++) {
            only(COUNTS.topic()).restartInTheSameEpoch();
            unseenRestarts++;
            count(1);
        }
        held.getFirst().run();
        pass(20);

        assertRight(23);
        assertThat(problems()).isEmpty();
    }

    @Test
    void theWatchEndsWhenTheCopysStampHasExpired() {
        holdACopyOfTheThird(Sender.DIES_AT_ONCE);
        questions = 0;
        pass(620);
        assertThat(questions).isPositive();

        questions = 0;
        pass(60);

        assertThat(questions).isZero();
    }

    private void holdACopyOfTheThird(Sender sender) {
        holdsNext = true;
        failsHeld = sender == Sender.LIVES || sender == Sender.DIES_AFTER_ITS_RETRY;
        count(1);
        if (sender == Sender.DIES_AFTER_ITS_RETRY) {
            pass(5);
        }
        if (sender != Sender.LIVES) {
            restart(cluster.workers());
        }
        pass(10);
        if (sender == Sender.DIES_AND_SO_DO_THE_CONTROLLERS) {
            restart(cluster.controllers());
            pass(10);
        }
        assertThat(held).hasSize(1);
        assertRight(3);
    }

    @SuppressWarnings("unchecked")
    private Ports holding(Ports ports) {
        return LogTap.through(ports, (_, method, arguments) -> {
            questions += method.getName().equals("findStampLimit") ? 1 : 0;
            if (method.getName().equals("unseenRestarts")) {
                return unseenRestarts;
            }
            if (!holdsNext || !method.getName().equals("publish")) {
                return method.invoke(ports.log(), arguments);
            }
            holdsNext = false;
            held.add(() -> LogTap.deliver(world, cluster, arguments));
            Consumer<Result<?>> then = (Consumer<Result<?>>) arguments[arguments.length - 1];
            if (failsHeld) {
                ports.loop().schedule(0, () -> then.accept(Result.failed(Result.Fault.UNAVAILABLE, "timed out")));
            }
            return null;
        });
    }
}
