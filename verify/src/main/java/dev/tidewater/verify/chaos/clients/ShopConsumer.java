package dev.tidewater.verify.chaos.clients;

import dev.tidewater.verify.chaos.check.shop.Line;
import dev.tidewater.verify.chaos.check.shop.Saved;
import dev.tidewater.verify.chaos.check.shop.ShopOracle;
import dev.tidewater.verify.chaos.record.Entry;
import dev.tidewater.verify.chaos.record.Recorder;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.ConsumerRecord;

/** Records the outputs of one shop job, and knows what it still owes. */
public final class ShopConsumer {
    public static final List<String> INPUTS = List.of("orders", "views");

    private final Kafka kafka;
    private final Numbering numbering;
    private final ShopTraffic traffic;
    private final int generation;
    private final Recorder recorder;
    private final List<List<Entry.Input>> inputs;
    private final Set<Line> seen = ConcurrentHashMap.newKeySet();
    private final Headway headway;
    private final Follower follower;

    /** For the first job, whose input it records too. */
    public ShopConsumer(Kafka kafka, Numbering numbering, ShopTraffic traffic, Recorder recorder) {
        this(kafka, numbering, traffic, 0, emptyLogs(2 * traffic.partitions()), recorder);
    }

    private ShopConsumer(
            Kafka kafka,
            Numbering numbering,
            ShopTraffic traffic,
            int generation,
            List<List<Entry.Input>> inputs,
            Recorder recorder) {
        this.kafka = kafka;
        this.numbering = numbering;
        this.traffic = traffic;
        this.generation = generation;
        this.inputs = inputs;
        this.recorder = recorder;
        headway = new Headway(traffic.partitions());
        Stream<String> topics =
                Stream.concat(generation == 0 ? INPUTS.stream() : Stream.empty(), outputsOf(generation).stream());
        follower = new Follower(kafka, topics, traffic.partitions(), this::take);
    }

    /** For a job that starts from a savepoint of this one, once all the input has been read. */
    public ShopConsumer ofHeir() {
        return new ShopConsumer(kafka, numbering, traffic, generation + 1, inputs, recorder);
    }

    public static List<String> outputsOf(int generation) {
        return ShopOracle.OUTPUTS.stream()
                .map(topic -> prefixOf(generation) + topic)
                .toList();
    }

    public Headway headway() {
        return headway;
    }

    public static String prefixOf(int generation) {
        return "shop" + generation + ".";
    }

    public Follower follower() {
        return follower;
    }

    /** A condition that holds once all has come that is owed for the input so far. */
    public Supplier<Optional<String>> backlog(Saved start) {
        ShopOracle oracle = new ShopOracle(inputs.stream().map(List::copyOf).toList());
        List<Line> owed = new ArrayList<>(oracle.lines());
        owed.removeIf(line -> seen.contains(line) || start.debt(line) != Saved.Debt.OWED);
        return () -> {
            owed.removeIf(seen::contains);
            return owed.stream().findFirst().map(line -> owed.size() + " outputs have not come, such as " + line);
        };
    }

    private void take(ConsumerRecord<String, String> record) {
        if (!record.topic().startsWith(prefixOf(generation))) {
            takeInput(record);
            return;
        }
        String source = Follower.header(record, "reason").isEmpty()
                ? ""
                : Follower.number(record, "partition") + " " + numbering.offset(0, Follower.number(record, "offset"))
                        + " ";
        Entry.Emitted emitted = new Entry.Emitted(
                recorder.nanos(),
                record.topic().substring(prefixOf(generation).length()).intern(),
                Objects.requireNonNullElse(record.key(), ""),
                source + (source.isEmpty() ? record.value() : Follower.valueOfDeadLetter(record)));
        recorder.add(generation, emitted);
        boolean answersAnOrder = emitted.topic().endsWith("-orders")
                || (emitted.topic().equals("ledger") && emitted.value().contains(" order "));
        if (seen.add(Line.of(emitted)) && answersAnOrder) {
            headway.done(record.partition(), 1);
        }
    }

    private void takeInput(ConsumerRecord<String, String> record) {
        int partition = traffic.filingOf(record.topic(), record.partition());
        Entry.Input input = numbering.inputOf(record);
        recorder.add(partition, input);
        if (!numbering.isDoomed(record)) {
            inputs.get(partition).add(input);
            if (record.topic().equals("orders")) {
                headway.read(partition);
            }
        }
    }

    private static List<List<Entry.Input>> emptyLogs(int count) {
        return Stream.generate(() -> Collections.synchronizedList(new ArrayList<Entry.Input>()))
                .limit(count)
                .toList();
    }
}
