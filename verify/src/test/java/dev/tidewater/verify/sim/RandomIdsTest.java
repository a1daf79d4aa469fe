package dev.tidewater.verify.sim;

import static dev.tidewater.verify.sim.world.Timeline.MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.Job;
import dev.tidewater.api.MapSpec;
import dev.tidewater.api.MapState;
import dev.tidewater.api.ValueSpec;
import dev.tidewater.engine.protocol.Command;
import dev.tidewater.engine.protocol.JobStatus;
import dev.tidewater.verify.sim.cluster.Machine;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.UUID;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A job counts how often it has seen each random id, and forgets it at the third time. Its ids far outgrow its cache. */
class RandomIdsTest extends StagedCounts {
    private static final MapSpec<String, Long> SEEN = new MapSpec<>("seen", Codecs.STRING, Codecs.LONG);
    private static final ValueSpec<Long> EVENTS = new ValueSpec<>("events", Codecs.LONG);
    private static final int KEYS = 4;

    private final Random random = new Random(1);
    private final List<String> ids = new ArrayList<>();
    private final Map<String, Long> seen = new HashMap<>();
    private final List<Long> expected = new ArrayList<>();

    RandomIdsTest() {
        super(countingIds(), Sizes.transferring(50_000, Sizes.settings(2 << 20, 128 << 10, 64 << 10)));
    }

    @BeforeEach
    void start() {
        startOneWorker();
        cluster.ensureWorkers(3);
        pass(5);
    }

    @Test
    void mostNewIdsAreNoMiss() {
        sendIds(4_000, 0);
        pass(5);
        long before = owner().counters().misses();

        sendIds(2_000, 0);
        pass(5);

        assertThat(counts()).isEqualTo(expected);
        assertThat(owner().counters().misses() - before).isLessThan(400);
    }

    @Test
    void everyRepeatIsFoundThroughMovesAndKills() {
        sendIds(4_000, 0);
        for (int round = 0; round < 4; round++) {
            sendIds(600, 50);
            String owner = owner().info().id();
            if (round % 2 == 0) {
                operator.client().command(new Command.Drain(owner), _ -> {});
            } else {
                restart(machinesOf(owner));
            }
            sendIds(600, 50);
            pass(40);
            cluster.ensureWorkers(3);

            assertThat(counts()).as("round %d", round).isEqualTo(expected);
        }
    }

    @Test
    void aNewOwnerFindsRepeatsOfIdsThatNoFileHasYet() {
        sendIds(400, 0);

        operator.client().command(new Command.Drain(owner().info().id()), _ -> {});
        sendIds(1_500, 100);
        pass(20);

        assertThat(counts()).isEqualTo(expected);
    }

    private static Job countingIds() {
        return Job.reading(INPUT, Codecs.STRING, Codecs.STRING)
                .keeping(SEEN, EVENTS)
                .writing(COUNTS)
                .process((key, id, context) -> {
                    context.state(EVENTS).set(context.state(EVENTS).orElse(0L) + 1);
                    MapState<String, Long> ids = context.state(SEEN);
                    long times = ids.getOrDefault(id, 0L) + 1;
                    if (times == 3) {
                        ids.remove(id);
                    } else {
                        ids.put(id, times);
                    }
                    context.emit(COUNTS, key, times);
                });
    }

    /** Half of the repeats are of recent ids, which no file has yet. */
    private void sendIds(int count, int repeatPercent) {
        for (int i = 0; i < count; i++) {
            String id;
            if (random.nextInt(100) < repeatPercent) {
                id = ids.get(ids.size() - 1 - random.nextInt(random.nextBoolean() ? 200 : ids.size()));
            } else {
                id = new UUID(random.nextLong(), random.nextLong()).toString();
                ids.add(id);
            }
            expected.add(seen.merge(id, 1L, (times, _) -> times % 3 + 1));
            send("k" + Math.floorMod(id.hashCode(), KEYS), id);
            world.timeline().runFor(2 * MILLIS);
        }
    }

    private JobStatus.Worker owner() {
        return operator.status().orElseThrow().workers().stream()
                .filter(worker -> worker.role() == JobStatus.Role.ACTIVE)
                .findFirst()
                .orElseThrow();
    }

    private List<Machine> machinesOf(String worker) {
        return cluster.workers().stream()
                .filter(machine -> machine.workerId().equals(worker))
                .toList();
    }
}
