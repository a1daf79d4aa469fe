package dev.tidewater.verify.chaos.clients;

import dev.tidewater.verify.chaos.check.InputRules;
import dev.tidewater.verify.chaos.check.Usage;
import dev.tidewater.verify.chaos.record.Entry;
import dev.tidewater.verify.chaos.record.Recorder;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.ConsumerRecord;

/** Records the metering job's input and its three outputs, and knows which events still lack a result. */
public final class Consumer {
    public static final List<String> OUTPUTS = List.of("usage", "notices", "rejects");

    private final int partitions;
    private final Numbering numbering;
    private final Headway headway;
    private final Recorder recorder;
    private final Map<String, Long> events = new ConcurrentHashMap<>();
    private final Map<String, Long> covered = new ConcurrentHashMap<>();
    private final Follower follower;

    public Consumer(Kafka kafka, Numbering numbering, int partitions, Recorder recorder) {
        this.partitions = partitions;
        this.numbering = numbering;
        this.recorder = recorder;
        headway = new Headway(partitions);
        follower =
                new Follower(kafka, Stream.concat(Stream.of(Sender.TOPIC), OUTPUTS.stream()), partitions, this::take);
    }

    public Follower follower() {
        return follower;
    }

    public Headway headway() {
        return headway;
    }

    /** How many events each meter has had so far. */
    public Map<String, Long> events() {
        return Map.copyOf(events);
    }

    /** Says which of these events no result has covered yet. */
    public Optional<String> uncovered(Map<String, Long> due) {
        List<String> keys = due.keySet().stream()
                .filter(key -> covered.getOrDefault(key, 0L) < due.getOrDefault(key, 0L))
                .toList();
        List<Integer> where = keys.stream()
                .map(key -> InputRules.partitionOf(key, partitions))
                .distinct()
                .sorted()
                .toList();
        return keys.stream().findFirst().map(key -> keys.size() + " meters in partitions " + where + " lack results");
    }

    private void take(ConsumerRecord<String, String> record) {
        int partition = numbering.partition(record.partition());
        String key = Objects.requireNonNullElse(record.key(), "");
        String value = Objects.requireNonNullElse(record.value(), "");
        switch (record.topic()) {
            case Sender.TOPIC -> {
                recorder.add(partition, numbering.inputOf(record));
                if (!numbering.isDoomed(record)
                        && InputRules.isEvent(record.key(), record.value(), partition, partitions)) {
                    events.merge(key, 1L, Long::sum);
                    headway.read(partition);
                }
            }
            case "usage" -> {
                recorder.add(partition, new Entry.Result(recorder.nanos(), record.offset(), key, value));
                long before = covered.getOrDefault(key, 0L);
                headway.done(partition, covered.merge(key, Usage.eventsIn(value), Math::max) - before);
            }
            case "notices" -> recorder.add(partition, new Entry.Notice(record.offset(), key, value));
            default -> takeReject(record);
        }
    }

    /** One that names no partition of the input gets an offset that no input has, and so is reported. */
    private void takeReject(ConsumerRecord<String, String> record) {
        long partition = Follower.number(record, "partition");
        boolean placed = partition >= 0 && partition < partitions;
        long offset = placed ? numbering.offset(0, Follower.number(record, "offset")) : -1;
        String reason = Follower.header(record, "reason").orElse(null);
        recorder.add(
                placed ? (int) partition : 0,
                new Entry.Reject(offset, record.key(), Follower.valueOfDeadLetter(record), reason));
    }
}
