package dev.tidewater.verify.sim;

import static dev.tidewater.verify.sim.world.Timeline.MILLIS;
import static dev.tidewater.verify.sim.world.Timeline.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.engine.protocol.Message;
import dev.tidewater.engine.protocol.Settings;
import dev.tidewater.verify.sim.cluster.Cluster;
import dev.tidewater.verify.sim.cluster.Machine;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A few workers that are told to report as seldom as those of a large fleet. */
class PulsesTest extends StagedFleet {
    private static final int WORKERS = 4;

    private final List<Message> heard = new ArrayList<>();

    PulsesTest() {
        super(WORKERS, Settings.DEFAULTS);
    }

    @BeforeEach
    void start() {
        cluster.reportAsInALargeFleet();
        startUnderLoad(WORKERS, 1);
        cluster.overhearControllers((_, message) -> heard.add(message));
    }

    @Test
    void mostHeartbeatsGiveWayToPulsesAndNobodyIsFenced() {
        long newest = newestTerm();
        pass(30);

        assertThat(count(Message.Pulse.class)).isGreaterThan(2 * count(Message.Heartbeat.class));
        assertThat(newestTerm()).isEqualTo(newest);
        assertThat(problems()).isEmpty();
        assertEveryEventIsAnswered();
    }

    @Test
    void aWorkerWithTroubleReportsWithEveryBeat() {
        var _ = cluster.kafka().takeOffline(Cluster.TOPICS.journal());

        assertEveryBeatIsSoonAReport();
    }

    @Test
    void alsoIfAllBrokersHang() {
        cluster.kafka().broker(0).pause();
        cluster.kafka().broker(1).pause();
        cluster.kafka().broker(2).pause();

        assertEveryBeatIsSoonAReport();
    }

    @Test
    void aNewLeaderSoonHasEveryReportAndFencesNobody() {
        long newest = newestTerm();
        Machine old = leader();
        old.kill();
        cluster.boot(old);
        pass(10);

        assertThat(status().running()).isTrue();
        assertThat(newestTerm()).isEqualTo(newest);
        assertEveryEventIsAnswered();
    }

    @Test
    void aDeadWorkerIsStillFoundWithinTheFailureTimeout() {
        activeWorkers().getFirst().losePower();
        pass(5);

        assertThat(takeLongestWaitMillis())
                .isLessThan(Settings.DEFAULTS.failureTimeout().toMillis());
        assertEveryEventIsAnswered();
    }

    private void assertEveryBeatIsSoonAReport() {
        world.timeline().runFor(SECONDS);
        heard.clear();
        world.timeline().runFor(900 * MILLIS);

        assertThat(heard).noneMatch(message -> message instanceof Message.Pulse pulse && isAtWork(pulse));
        assertThat(count(Message.Heartbeat.class)).isGreaterThanOrEqualTo(3L * WORKERS);
    }

    private boolean isAtWork(Message.Pulse pulse) {
        return status().workers().stream()
                .anyMatch(worker ->
                        worker.term().equals(pulse.term()) && !worker.ranges().isEmpty());
    }

    private long count(Class<? extends Message> kind) {
        return heard.stream().filter(kind::isInstance).count();
    }
}
