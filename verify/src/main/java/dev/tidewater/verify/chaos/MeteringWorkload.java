package dev.tidewater.verify.chaos;

import static dev.tidewater.verify.chaos.record.Entry.Goal.Kind.CONVERGENCE;

import dev.tidewater.verify.chaos.clients.Consumer;
import dev.tidewater.verify.chaos.clients.Follower;
import dev.tidewater.verify.chaos.clients.Headway;
import dev.tidewater.verify.chaos.clients.Readers;
import dev.tidewater.verify.chaos.clients.Routine;
import dev.tidewater.verify.chaos.clients.Sender;
import dev.tidewater.verify.chaos.clients.Traffic;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.kafka.common.TopicPartition;

/** The metering job's clients. At the end every meter is billed and read. */
final class MeteringWorkload implements Workload {
    static final List<String> JOB = List.of("--job=metering");

    static final List<String> TOPICS =
            Stream.concat(Stream.of(Sender.TOPIC), Consumer.OUTPUTS.stream()).toList();

    private final Setting setting;
    private final Traffic traffic;
    private final Sender sender;
    private final Consumer consumer;
    private final Readers readers;

    MeteringWorkload(Setting setting) {
        int partitions = setting.api().latest().orElseThrow().partitions();
        this.setting = setting;
        traffic = new Traffic(setting.options().meters, partitions);
        sender = new Sender(
                setting.kafka(), setting.numbering(), traffic, setting.random().split(), setting.recorder());
        consumer = new Consumer(setting.kafka(), setting.numbering(), partitions, setting.recorder());
        readers = new Readers(setting.api(), traffic, setting.random().split(), setting.recorder());
    }

    @Override
    public long stateBytes() {
        return traffic.stateBytes();
    }

    @Override
    public Follower follower() {
        return consumer.follower();
    }

    @Override
    public Headway headway() {
        return consumer.headway();
    }

    @Override
    public List<String> inputs() {
        return List.of(Sender.TOPIC);
    }

    @Override
    public List<String> outputs() {
        return Consumer.OUTPUTS;
    }

    @Override
    public int filingOf(TopicPartition input) {
        return input.partition();
    }

    /** A status names each range's committed offset. While a range is between owners, it may name none. */
    @Override
    public Map<TopicPartition, Long> dispensableInput() {
        Map<TopicPartition, Long> offsets = new HashMap<>();
        setting.api()
                .latest()
                .orElseThrow()
                .ranges()
                .forEach(range -> offsets.merge(
                        new TopicPartition(Sender.TOPIC, range.partition()), Math.max(0, range.offset()), Math::min));
        return offsets;
    }

    @Override
    public long tightQuota() {
        return 70L * setting.options().rate;
    }

    @Override
    public void sendHugeBadRecord() {
        try (Sender other =
                new Sender(setting.kafka(), setting.numbering(), traffic, new SplittableRandom(), setting.recorder())) {
            other.sendHugeBadRecord();
        }
    }

    @Override
    public void sendDue() {
        sender.sendDue(setting.options().rate);
    }

    @Override
    public void flush() {
        sender.startAfresh();
    }

    @Override
    public List<Routine> startLoad() {
        sender.sendHistory();
        return List.of(new Routine("sender", this::sendDue));
    }

    @Override
    public void startRead() {
        readers.startOne();
    }

    @Override
    public Supplier<Optional<String>> backlog() {
        Map<String, Long> due = consumer.events();
        return () -> consumer.uncovered(due);
    }

    @Override
    public String sendLast() {
        sender.billEveryMeter();
        return "every meter is billed";
    }

    @Override
    public boolean readEverything() {
        return setting.goals().require(CONVERGENCE, "every meter is read", readers::readEveryMeter);
    }

    void billEveryMeterAfterDoubling() {
        sender.billEveryMeterAfterDoubling();
    }

    @Override
    public void close() {
        try (sender;
                readers) {
            follower().close();
        }
    }
}
