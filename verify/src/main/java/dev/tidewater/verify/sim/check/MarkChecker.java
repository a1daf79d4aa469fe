package dev.tidewater.verify.sim.check;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tidewater.api.Codecs;
import dev.tidewater.engine.keyspace.Keys;
import dev.tidewater.engine.keyspace.Range;
import dev.tidewater.engine.keyspace.Slice;
import dev.tidewater.engine.port.OutputRecords.Entry;
import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.port.TopicUse;
import dev.tidewater.engine.time.Envelope;
import dev.tidewater.verify.sim.cluster.Cluster;
import dev.tidewater.verify.sim.cluster.Scenario;
import dev.tidewater.verify.sim.jobs.Alarms;
import dev.tidewater.verify.sim.ports.SimPartition;
import dev.tidewater.verify.sim.world.Violation;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;

/**
 * P9: what a processing-time timer sends to the next stage is never behind a mark of its own range. The next stage would seldom
 * notice, since its watermark is that of the slowest sender.
 */
public final class MarkChecker implements SimPartition.Observer {
    /** The kind of mark that tells no watermark; see {@link Envelope}. */
    private static final byte INPUT_TIMES = 11;

    private final Scenario scenario;
    private final Map<Partition, Map<Range, Long>> marks = new HashMap<>();

    public MarkChecker(Scenario scenario) {
        this.scenario = scenario;
    }

    @Override
    public void onReplicated(Partition partition, long offset, Entry entry) {
        if (Cluster.TOPICS.useOf(partition.topic()) != TopicUse.BETWEEN_STAGES) {
            return;
        }
        byte[] value = Objects.requireNonNull(entry.value());
        ByteBuffer in = ByteBuffer.wrap(value, 1, value.length - 1);
        Map<Range, Long> heard = marks.computeIfAbsent(partition, _ -> new HashMap<>());
        if (entry.key() == null) {
            while (value[0] != INPUT_TIMES && in.hasRemaining()) {
                heard.merge(new Range(in.getInt(), new Slice(in.getInt(), in.getInt())), in.getLong(), Math::max);
            }
            return;
        }
        String text = new String(value, Envelope.HEADER_BYTES, value.length - Envelope.HEADER_BYTES, UTF_8);
        if (text.startsWith(Alarms.NUDGE)) {
            check(text.substring(Alarms.NUDGE.length()), in.getLong(), heard);
        }
    }

    private void check(String key, long timestampMillis, Map<Range, Long> heard) {
        int partition = scenario.partitionOf(key);
        int hash = Keys.hash(Codecs.STRING.encode(key));
        long marked = heard.entrySet().stream()
                .filter(mark -> mark.getKey().partition() == partition
                        && mark.getKey().slice().contains(hash))
                .mapToLong(Map.Entry::getValue)
                .max()
                .orElse(Long.MIN_VALUE);
        if (timestampMillis <= marked) {
            throw new Violation(
                    "P9", "a reminder of " + key + " sent " + timestampMillis + " after a mark of " + marked);
        }
    }
}
