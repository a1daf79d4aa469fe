package dev.tidewater.verify.sim;

import static dev.tidewater.verify.sim.world.Timeline.MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Codec;
import dev.tidewater.api.Codecs;
import dev.tidewater.api.Job;
import dev.tidewater.api.Output;
import dev.tidewater.engine.port.OutputRecords.Entry;
import dev.tidewater.engine.protocol.JobStatus;
import dev.tidewater.engine.protocol.Settings;
import dev.tidewater.verify.sim.cluster.Machine;
import dev.tidewater.verify.sim.ports.SimPartition;
import dev.tidewater.verify.sim.world.Trace;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A staged job whose topics all hold text, and may have several partitions. */
abstract class StagedResults extends StagedCounts {
    static final String ROWS = "rows";
    static final Codec<String> TEXT = Codecs.STRING;
    static final Output<String, String> RESULTS = Output.appends("results", TEXT, TEXT);

    StagedResults(Job job) {
        this(job, Settings.DEFAULTS);
    }

    StagedResults(Job job, Settings settings) {
        super(job, settings);
        Trace.silence();
    }

    static List<String> keys(int count) {
        return IntStream.range(0, count).mapToObj(number -> "key" + number).toList();
    }

    static String word(String text, int index) {
        return text.split(" ", -1)[index];
    }

    static long number(String text, int index) {
        return Long.parseLong(word(text, index));
    }

    /** Writes as a sound sender does, and returns the record's offset. Null is a tombstone. */
    long write(String topic, String key, @Nullable String value) {
        return write(partitionOf(topic, key), key, value, nowMillis());
    }

    long write(SimPartition partition, String key, @Nullable String value, long stampMillis) {
        Entry record = new Entry(TEXT.encode(key), value == null ? null : TEXT.encode(value), List.of());
        return partition.produce(List.of(record), stampMillis, 0);
    }

    SimPartition partitionOf(String topic, String key) {
        List<SimPartition> partitions = cluster.kafka().partitions(topic);
        return partitions.get(scenario.partitionOf(key, partitions.size()));
    }

    String keyIn(int partition, int partitions) {
        return keys(100).stream()
                .filter(key -> scenario.partitionOf(key, partitions) == partition)
                .findFirst()
                .orElseThrow();
    }

    JobStatus status() {
        return operator.status().orElseThrow();
    }

    List<String> busyWorkers() {
        return status().workers().stream()
                .filter(worker -> worker.role() == JobStatus.Role.ACTIVE)
                .map(worker -> worker.info().id())
                .toList();
    }

    Machine worker(String id) {
        return cluster.workers().stream()
                .filter(machine -> machine.workerId().equals(id))
                .findFirst()
                .orElseThrow();
    }

    List<String> results() {
        return valuesIn(RESULTS.topic());
    }

    List<String> valuesIn(String topic) {
        List<String> values = new ArrayList<>();
        for (SimPartition partition : cluster.kafka().partitions(topic)) {
            partition.showRecords((_, record) -> values.add(TEXT.decode(record.value(), 0, record.value().length)));
        }
        return values;
    }

    /** The results, of which a healthy job must have this many. */
    List<String> healthyResults(int count) {
        assertThat(problems()).isEmpty();
        assertThat(results().size()).as("the number of results").isEqualTo(count);
        return results();
    }

    /** The controllers go on running, so this is a backlog but no gap. */
    void whileTheWorkersAreAway(Runnable sends) {
        whileAway(cluster.workers(), sends);
    }

    void whileAway(List<Machine> machines, Runnable sends) {
        machines.forEach(Machine::kill);
        pass(2);
        sends.run();
        pass(2);
        machines.forEach(cluster::boot);
        pass(60);
    }

    long nowMillis() {
        return world.timeline().wallMillis();
    }

    void passMillis(long millis) {
        world.timeline().runFor(millis * MILLIS);
    }
}
