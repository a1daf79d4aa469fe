package dev.tidewater.peers.streams;

import java.util.Set;
import java.util.stream.Collectors;
import static dev.tidewater.api.Codecs.STRING;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.EventTime;
import dev.tidewater.api.Job;
import dev.tidewater.api.Output;
import dev.tidewater.api.flow.KeyedFlow;
import dev.tidewater.api.flow.Pipeline;
import dev.tidewater.api.flow.Table;
import dev.tidewater.testkit.JobHarness;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Properties;
import java.util.Random;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.common.serialization.Serdes;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;
import org.apache.kafka.streams.StreamsBuilder;
import org.apache.kafka.streams.StreamsConfig;
import org.apache.kafka.streams.TopologyTestDriver;
import org.apache.kafka.streams.kstream.JoinWindows;
import org.apache.kafka.streams.kstream.KStream;
import org.apache.kafka.streams.kstream.KTable;
import org.apache.kafka.streams.state.BuiltInDslStoreSuppliers;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** The same random records go through Kafka Streams' test driver and through the test kit, one at a time. */
class SameJoinsTest {
    private static final Output<String, String> OUT = Output.appends("out", STRING, STRING);
    private static final int SEEDS = 6;
    private static final int RECORDS = 250;
    private static final Duration DISORDER = Duration.ofMillis(20);

    enum Kind {
        INNER,
        LEFT,
        OUTER,
        INNER_BY_FOREIGN_KEY,
        LEFT_BY_FOREIGN_KEY
    }

    private record Sent(String topic, String key, @Nullable String value, long millis) {}

    private record Result(String key, @Nullable String value) {}

    static Stream<Arguments> tables() {
        return cases(Kind.values());
    }

    static Stream<Arguments> streams() {
        return cases(Kind.INNER, Kind.LEFT, Kind.OUTER);
    }

    /** Both sometimes repeat a row, and Kafka Streams also deletes rows that are absent. Neither changes the table. */
    @ParameterizedTest
    @MethodSource
    void tables(Kind kind, int seed, @TempDir Path directory) {
        Random random = new Random(seed);
        List<Sent> records = IntStream.range(0, RECORDS)
                .mapToObj(i -> new Sent(
                        random.nextBoolean() ? "left" : "right",
                        "k" + random.nextInt(5),
                        random.nextInt(4) == 0 ? null : "k" + random.nextInt(7) + "." + i,
                        i))
                .toList();

        List<Result> theirs = theirs(records, directory, builder -> {
            KTable<String, String> left = builder.table("left");
            KTable<String, String> right = builder.table("right");
            KTable<String, String> joined = switch (kind) {
                case INNER -> left.join(right, SameJoinsTest::both);
                case LEFT -> left.leftJoin(right, SameJoinsTest::both);
                case OUTER -> left.outerJoin(right, SameJoinsTest::both);
                case INNER_BY_FOREIGN_KEY -> left.join(right, SameJoinsTest::foreignKey, SameJoinsTest::both);
                case LEFT_BY_FOREIGN_KEY -> left.leftJoin(right, SameJoinsTest::foreignKey, SameJoinsTest::both);
            };
            joined.toStream().to("out");
        });
        List<Result> ours = ours(records, pipeline -> {
            Table<String, String> left = pipeline.table(Job.reading("left", STRING, STRING));
            Table<String, String> right = pipeline.table(Job.reading("right", STRING, STRING));
            Table<String, String> joined = switch (kind) {
                case INNER -> left.join("j", right, SameJoinsTest::both, STRING);
                case LEFT -> left.leftJoin("j", right, (l, r) -> both(l, r.orElse(null)), STRING);
                case OUTER -> left.outerJoin("j", right, (l, r) -> both(l.orElse(null), r.orElse(null)), STRING);
                case INNER_BY_FOREIGN_KEY -> left.join("j", right, SameJoinsTest::foreignKey, SameJoinsTest::both, STRING);
                case LEFT_BY_FOREIGN_KEY ->
                    left.leftJoin("j", right, SameJoinsTest::foreignKey, (l, r) -> both(l, r.orElse(null)), STRING);
            };
            joined.to(OUT);
        });

        assertThat(historiesIn(ours)).isNotEmpty().isEqualTo(historiesIn(theirs));
    }

    @ParameterizedTest
    @MethodSource
    void streams(Kind kind, int seed, @TempDir Path directory) {
        Random random = new Random(seed);
        Duration before = Duration.ofMillis(random.nextInt(3) * 7L);
        Duration after = Duration.ofMillis(random.nextInt(3) * 11L);
        List<Sent> records = new ArrayList<>();
        for (int i = 0; i < RECORDS; i++) {
            long millis = 100 + 2L * i - random.nextLong(DISORDER.toMillis());
            records.add(new Sent(random.nextBoolean() ? "left" : "right", "k" + random.nextInt(5), "v" + i, millis));
        }
        records.add(new Sent("left", "end", "", 10_000));
        records.add(new Sent("right", "end", "", 10_000));

        List<Result> theirs = theirs(records, directory, builder -> {
            KStream<String, String> left = builder.stream("left");
            KStream<String, String> right = builder.stream("right");
            JoinWindows windows = JoinWindows.ofTimeDifferenceAndGrace(Duration.ZERO, Duration.ofSeconds(1))
                    .before(before)
                    .after(after);
            KStream<String, String> joined = switch (kind) {
                case INNER -> left.join(right, SameJoinsTest::both, windows);
                case LEFT -> left.leftJoin(right, SameJoinsTest::both, windows);
                default -> left.outerJoin(right, SameJoinsTest::both, windows);
            };
            joined.to("out");
        });
        List<Result> ours = ours(records, pipeline -> {
            KeyedFlow<String, String> left = timed(pipeline, "left");
            KeyedFlow<String, String> right = timed(pipeline, "right");
            Duration lower = before.negated();
            (switch (kind) {
                        case INNER -> left.intervalJoin("j", right, lower, after, SameJoinsTest::both);
                        case LEFT -> left.leftIntervalJoin("j", right, lower, after, (l, r) -> both(l, r.orElse(null)));
                        default ->
                            left.outerIntervalJoin("j", right, lower, after, (l, r) -> both(l.orElse(null), r.orElse(null)));
                    })
                    .to(OUT);
        });

        // Kafka Streams gives an out-of-order record no grace. It calls that one alone at once, and may pair it later.
        Set<String> paired = theirs.stream()
                .map(SameJoinsTest::sidesOf)
                .filter(sides -> sides.size() == 2)
                .flatMap(List::stream)
                .collect(Collectors.toSet());
        theirs.removeIf(result -> result.key().equals("end")
                || (sidesOf(result).size() == 1 && paired.containsAll(sidesOf(result))));
        assertThat(ours).isNotEmpty().containsExactlyInAnyOrderElementsOf(theirs);
    }

    private static List<Result> theirs(List<Sent> records, Path directory, Consumer<StreamsBuilder> describe) {
        Properties settings = new Properties();
        settings.put(StreamsConfig.DEFAULT_KEY_SERDE_CLASS_CONFIG, Serdes.StringSerde.class);
        settings.put(StreamsConfig.DEFAULT_VALUE_SERDE_CLASS_CONFIG, Serdes.StringSerde.class);
        settings.put(StreamsConfig.DSL_STORE_SUPPLIERS_CLASS_CONFIG, BuiltInDslStoreSuppliers.InMemoryDslStoreSuppliers.class);
        settings.put(StreamsConfig.STATE_DIR_CONFIG, directory.toString());
        // Otherwise records without a partner also wait for the time of day.
        settings.put(StreamsConfig.InternalConfig.EMIT_INTERVAL_MS_KSTREAMS_OUTER_JOIN_SPURIOUS_RESULTS_FIX, 0L);
        StreamsBuilder builder = new StreamsBuilder();
        describe.accept(builder);
        try (TopologyTestDriver driver = new TopologyTestDriver(builder.build(), settings)) {
            records.forEach(sent -> driver.createInputTopic(sent.topic(), new StringSerializer(), new StringSerializer())
                    .pipeInput(sent.key(), sent.value(), sent.millis()));
            List<Result> results = new ArrayList<>();
            driver.createOutputTopic("out", new StringDeserializer(), new StringDeserializer())
                    .readKeyValuesToList()
                    .forEach(result -> results.add(new Result(result.key, result.value)));
            return results;
        }
    }

    private static List<Result> ours(List<Sent> records, Consumer<Pipeline> describe) {
        JobHarness harness = JobHarness.start(() -> {
            Pipeline pipeline = new Pipeline();
            describe.accept(pipeline);
            return pipeline.job();
        });
        records.forEach(sent -> harness.input(sent.topic(), STRING, STRING).send(sent.key(), sent.value(), sent.millis()));
        return harness.takeRecords(OUT).stream()
                .map(result -> new Result(result.key(), result.value()))
                .toList();
    }

    /** By key, each value that differs from the one before it. */
    private static Map<String, List<String>> historiesIn(List<Result> results) {
        Map<String, String> rows = new HashMap<>();
        Map<String, List<String>> histories = new HashMap<>();
        for (Result result : results) {
            if (!Objects.equals(rows.put(result.key(), result.value()), result.value())) {
                histories.computeIfAbsent(result.key(), key -> new ArrayList<>()).add(String.valueOf(result.value()));
            }
        }
        return histories;
    }

    private static List<String> sidesOf(Result result) {
        return Stream.of(String.valueOf(result.value()).split("\\+"))
                .filter(side -> !side.equals("null"))
                .toList();
    }

    private static KeyedFlow<String, String> timed(Pipeline pipeline, String topic) {
        return pipeline.from(Job.reading(topic, STRING, STRING)
                        .eventTime(EventTime.<String>ofRecords(DISORDER).lateTo("late")))
                .byKey();
    }

    private static @Nullable String foreignKey(String row) {
        return row.startsWith("k6") ? null : row.substring(0, 2);
    }

    private static String both(@Nullable String left, @Nullable String right) {
        return left + "+" + right;
    }

    private static Stream<Arguments> cases(Kind... kinds) {
        return Stream.of(kinds).flatMap(kind -> IntStream.rangeClosed(1, SEEDS).mapToObj(seed -> Arguments.of(kind, seed)));
    }
}
