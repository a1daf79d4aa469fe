package dev.tidewater.verify.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.Job;
import dev.tidewater.engine.port.OutputRecords.Entry;
import dev.tidewater.engine.protocol.Remedy;
import dev.tidewater.verify.sim.ports.SimPartition;
import dev.tidewater.verify.sim.world.Trace;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A staged job that also reads a topic of rows, whose values are numbers. */
abstract class StagedRows extends StagedCounts {
    static final String ROWS = JoinWaitsTest.ROWS;
    static final long DAY_MILLIS = 86_400_000;
    static final String MISSED_DELETION = "may have missed a deletion";
    static final Remedy PASS_THE_GAPS = new Remedy.ResetInput(ROWS, false, List.of(), true);

    StagedRows(Job job) {
        super(job);
        Trace.silence();
    }

    /** Null deletes the row. Whatever is sent next is clearly later. */
    void setRow(String key, @Nullable Integer row) {
        write(ROWS, key, row, nowMillis());
        pass(3);
    }

    void lookUp(String key) {
        send(key, "look up");
        pass(3);
    }

    void write(String topic, String key, @Nullable Integer value, long millis) {
        byte[] bytes = value == null ? null : Codecs.STRING.encode(value.toString());
        List<SimPartition> partitions = cluster.kafka().partitions(topic);
        partitions
                .get(scenario.partitionOf(key, partitions.size()))
                .produce(List.of(new Entry(Codecs.STRING.encode(key), bytes, List.of())), millis, 0);
    }

    String keyIn(int partition, int partitions) {
        return IntStream.range(0, 100)
                .mapToObj(number -> "k" + number)
                .filter(key -> scenario.partitionOf(key, partitions) == partition)
                .findFirst()
                .orElseThrow();
    }

    long nowMillis() {
        return world.timeline().wallMillis();
    }

    void assertHealthyWith(Long... results) {
        assertThat(problems()).isEmpty();
        assertThat(counts()).containsExactly(results);
    }

    void assertBlockedAtAGap() {
        assertThat(problems()).anyMatch(problem -> problem.contains(MISSED_DELETION));
    }
}
