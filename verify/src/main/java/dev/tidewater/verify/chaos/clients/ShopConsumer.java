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
    private final ShopTraffic traffic;
    private final int generation;
    private final Recorder recorder;
    private final List<List<Entry.Input>> inputs = new ArrayList<>();
    private final Set<Line> seen = ConcurrentHashMap.newKeySet();
    private final Follower follower;

    /** @param generation 0 for the first job, whose input is recorded too, and 1 for its heir */
    public ShopConsumer(Kafka kafka, ShopTraffic traffic, int generation, Recorder recorder) {
        this.traffic = traffic;
        this.generation = generation;
        this.recorder = recorder;
        for (int i = 0; i < 2 * traffic.partitions(); i++) {
            inputs.add(Collections.synchronizedList(new ArrayList<>()));
        }
        Stream<String> outputs = ShopOracle.OUTPUTS.stream().map(topic -> prefixOf(generation) + topic);
        follower = new Follower(
                kafka, Stream.concat(Stream.of("orders", "views"), outputs), traffic.partitions(), this::take);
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
            int partition = traffic.filingOf(record.topic(), record.partition());
            inputs.get(partition).add(Follower.inputOf(record));
            if (generation == 0) {
                recorder.add(partition, Follower.inputOf(record));
            }
            return;
        }
        String source = Follower.header(record, "reason").isEmpty()
                ? ""
                : Follower.number(record, "partition") + " " + Follower.number(record, "offset") + " ";
        Entry.Emitted emitted = new Entry.Emitted(
                recorder.nanos(),
                record.topic().substring(prefixOf(generation).length()).intern(),
                Objects.requireNonNullElse(record.key(), ""),
                source + record.value());
        recorder.add(generation, emitted);
        seen.add(Line.of(emitted));
    }
}
