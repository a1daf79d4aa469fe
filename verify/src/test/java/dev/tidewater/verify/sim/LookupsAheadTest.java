package dev.tidewater.verify.sim;

import static dev.tidewater.verify.sim.StagedCounts.COUNTS;
import static dev.tidewater.verify.sim.StagedCounts.INPUT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.BroadcastTable;
import dev.tidewater.api.Codecs;
import dev.tidewater.api.Job;
import dev.tidewater.api.Service;
import dev.tidewater.api.ServiceException;
import dev.tidewater.engine.port.OutputRecords.Entry;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The call of the key "head" waits for a service until a test lets it end. Every other key publishes the one row of a broadcast table. */
class LookupsAheadTest {
    private static final BroadcastTable<String, Long> VERSIONS =
            new BroadcastTable<>("versions", Codecs.STRING, Codecs.LONG);

    private final List<String> started = new ArrayList<>();
    private boolean headMayEnd;
    final StagedCounts staged = new StagedCounts(job()) {};

    private Job job() {
        Service<String, Boolean> gate =
                Service.<String, Boolean>of("gate", _ -> headMayEnd).withTimeout(Duration.ofMillis(50));
        return Job.reading(INPUT, Codecs.STRING, Codecs.STRING)
                .readingBroadcast(VERSIONS)
                .writing(COUNTS)
                .process((key, _, context) -> {
                    if (key.equals("head")) {
                        boolean mayEnd = false;
                        while (!mayEnd) {
                            try {
                                mayEnd = context.call(gate, key);
                            } catch (ServiceException _) {
                                // It asks again.
                            }
                        }
                    } else {
                        started.add(key);
                        context.emit(
                                COUNTS, key, context.rows(VERSIONS).get("row").orElse(0L));
                    }
                });
    }

    @Test
    void anEventBehindAWaitingCallIsNotStartedUntilItsTableIsConfirmed() {
        staged.startOneWorker();
        write(1);
        staged.send("head", "");
        staged.pass(1);
        staged.send("confirmed", "");
        staged.pass(1);
        assertThat(started).as("the events that were started ahead").contains("confirmed");

        Runnable mend = staged.cluster.kafka().takeOffline(VERSIONS.topic());
        staged.pass(2);
        write(2);
        staged.send("unconfirmed", "");
        staged.pass(3);
        assertThat(started).doesNotContain("unconfirmed");
        assertThat(staged.counts()).isEmpty();
        mend.run();
        headMayEnd = true;
        staged.pass(15);

        assertThat(staged.counts()).containsExactly(1L, 2L);
        assertThat(staged.problems()).isEmpty();
    }

    private void write(long version) {
        Entry row = new Entry(Codecs.STRING.encode("row"), Codecs.LONG.encode(version), List.of());
        staged.only(VERSIONS.topic())
                .produce(List.of(row), staged.world.timeline().wallMillis(), 0);
    }
}
