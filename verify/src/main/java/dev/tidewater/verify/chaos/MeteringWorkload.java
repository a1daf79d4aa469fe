package dev.tidewater.verify.chaos;

import static dev.tidewater.verify.chaos.record.Entry.Goal.Kind.CONVERGENCE;

import dev.tidewater.verify.chaos.clients.Consumer;
import dev.tidewater.verify.chaos.clients.Follower;
import dev.tidewater.verify.chaos.clients.Readers;
import dev.tidewater.verify.chaos.clients.Routine;
import dev.tidewater.verify.chaos.clients.Sender;
import dev.tidewater.verify.chaos.clients.Traffic;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;

/** The metering job's clients. At the end every meter is billed and read. */
final class MeteringWorkload implements Workload {
    static final List<String> JOB = List.of("--job=metering");

    private final Setting setting;
    private final Traffic traffic;
    private final Sender sender;
    private final Consumer consumer;
    private final Readers readers;

    MeteringWorkload(Setting setting) {
        int partitions = setting.api().latest().orElseThrow().partitions();
        this.setting = setting;
        traffic = new Traffic(setting.options().meters, partitions);
        sender = new Sender(setting.kafka(), traffic, setting.random().split(), setting.recorder());
        consumer = new Consumer(setting.kafka(), partitions, setting.recorder());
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
    public List<Routine> startLoad() {
        sender.sendHistory();
        return List.of(new Routine("sender", () -> sender.sendDue(setting.options().rate)));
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

    @Override
    public void close() {
        try (sender;
                readers) {
            follower().close();
        }
    }
}
