package dev.tidewater.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.Job;
import dev.tidewater.api.KeyedFunction;
import dev.tidewater.api.Partitioner;
import dev.tidewater.api.StateSpec;
import dev.tidewater.api.ValueSpec;
import dev.tidewater.engine.keyspace.Keys;
import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.protocol.Command;
import dev.tidewater.engine.protocol.client.Client;
import dev.tidewater.engine.storage.schema.Code;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Assertions;
import org.junit.jupiter.api.Test;

/** One worker has more notes of undeclared state than a commit has room for, although each range's notes fit. */
class ManyNotesTest {
    private static final int PARTITIONS = 400;
    private static final int STATES = 20;

    private final Nodes nodes = new Nodes(PARTITIONS);
    private final List<Long> counts = new ArrayList<>();
    private final List<ValueSpec<Long>> specs = IntStream.range(0, STATES)
            .mapToObj(i -> new ValueSpec<>("an-undeclared-count-" + i, Codecs.LONG))
            .toList();
    private final KeyedFunction<String, byte[]> function = (_, _, context) -> {
        long count = 0;
        for (ValueSpec<Long> spec : specs) {
            var state = context.state(spec);
            count = state.orElse(0L) + 1;
            state.set(count);
        }
        counts.add(count);
    };
    private final Job counting = Job.reading("in", Codecs.STRING, Codecs.BYTES).process(function);

    /** It needs no operator's word, which would excuse lost notes. */
    private final Job declaring = Job.reading("in", Codecs.STRING, Codecs.BYTES)
            .keeping(specs.toArray(StateSpec[]::new))
            .process(function);

    private final Nodes.Deployment job = nodes.new Deployment("test", counting, "c:1");
    private final Client client = job.controller("c:1").client();

    @Test
    void aCrashAfterAnUpgradeBlocksNothing() {
        start("w:1", counting, "first");
        nodes.run(client);
        countInEveryPartition(1);
        start("w:2", declaring, "second");
        nodes.await(client, status -> status.workers().size() == 2);
        client.command(new Command.Drain("w1"), _ -> {});
        nodes.await(
                client, status -> status.workers().size() == 1 && status.plan().finished());
        countInEveryPartition(2);

        nodes.kill("w:2");
        start("w:3", declaring, "second");
        nodes.await(
                client,
                status -> status.running()
                        && status.workers().getFirst().info().id().equals("w3"));

        countInEveryPartition(3);
    }

    private void start(String address, Job code, String build) {
        job.worker(address, code).introduce(Code.of(code, build, List.of()), Assertions::fail);
    }

    private void countInEveryPartition(long expected) {
        counts.clear();
        Set<Integer> reached = new HashSet<>();
        for (int number = 0; reached.size() < PARTITIONS; number++) {
            byte[] key = Codecs.STRING.encode("k" + number);
            int partition = Keys.partition(Partitioner.MURMUR2, key, 0, key.length, PARTITIONS);
            if (reached.add(partition)) {
                job.log.add(new Partition("in", partition), key, new byte[0]);
            }
        }
        long deadlineNanos = nodes.loop.nanos() + Duration.ofSeconds(3).toNanos();
        nodes.await(() -> counts.size() >= PARTITIONS || nodes.loop.nanos() > deadlineNanos);
        // So that all of it is committed.
        nodes.pass(Duration.ofMillis(200));
        assertThat(counts).hasSize(PARTITIONS).containsOnly(expected);
    }
}
