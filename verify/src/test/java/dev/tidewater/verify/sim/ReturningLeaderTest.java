package dev.tidewater.verify.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.engine.port.OutputRecords.Entry;
import dev.tidewater.engine.port.Ports;
import dev.tidewater.engine.port.Result;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** A request is held up on its way to a leader, which is replaced, and then comes back in an unclean election. */
class ReturningLeaderTest extends StagedCounts {
    private final List<Runnable> held = new ArrayList<>();
    private boolean losesWrites;
    private boolean losesSearches;

    @Test
    void aFloorDoesNotOutlastAnElectionIfARequestWentToAnEarlierLeader() {
        cluster.kafka().setMostStampAgeMillis(300_000);
        cluster.tap((_, ports) -> cut(ports));
        startAndCountTwo();
        losesWrites = true;
        send("key", "bad");
        pass(2);
        cluster.kafka().takeOffline(REJECTS).run();
        // The first leader, whose connection lives on, gets only one of these.
        for (int i = 0; i < 2; i++) {
            only(REJECTS)
                    .produce(
                            List.of(new Entry(null, new byte[1], List.of())),
                            world.timeline().wallMillis(),
                            0);
        }
        pass(60);

        losesSearches = true;
        pass(30);
        assertThat(only(REJECTS).electUncleanly(1, (_, _) -> {})).isEqualTo(1);
        held.getFirst().run();
        pass(2);
        assertThat(only(REJECTS).extent().end()).isEqualTo(2);
        only(REJECTS).trim(2);
        pass(400);
        only(REJECTS).restartInTheSameEpoch();
        losesWrites = false;
        losesSearches = false;
        pass(60);

        assertThat(only(REJECTS).extent().end())
                .as("the end, with one copy of the dead letter")
                .isEqualTo(2);
        assertThat(problems()).anyMatch(problem -> problem.contains("resume-output"));
    }

    @SuppressWarnings("unchecked")
    private Ports cut(Ports ports) {
        return LogTap.through(ports, (_, method, arguments) -> {
            String name = method.getName();
            if (losesWrites && name.equals("publish")) {
                held.add(() -> LogTap.deliver(world, cluster, arguments));
            } else if (!losesSearches || !name.equals("traceProducer")) {
                return method.invoke(ports.log(), arguments);
            }
            Consumer<Result<?>> then = (Consumer<Result<?>>) arguments[arguments.length - 1];
            ports.loop().schedule(0, () -> then.accept(Result.failed(Result.Fault.UNAVAILABLE, "timed out")));
            return null;
        });
    }
}
