import com.google.protobuf.Field;
import dev.tidewater.api.BroadcastTable;
import dev.tidewater.api.Codec;
import dev.tidewater.api.Codecs;
import dev.tidewater.api.Context;
import dev.tidewater.api.EventTime;
import dev.tidewater.api.Job;
import dev.tidewater.api.KeyedFunction;
import dev.tidewater.api.ListSpec;
import dev.tidewater.api.ListState;
import dev.tidewater.api.MapSpec;
import dev.tidewater.api.MapState;
import dev.tidewater.api.Output;
import dev.tidewater.api.Stage;
import dev.tidewater.api.Timer;
import dev.tidewater.api.Ttl;
import dev.tidewater.api.ValueSpec;
import dev.tidewater.api.View;
import dev.tidewater.api.flow.Aggregate;
import dev.tidewater.api.flow.Flow;
import dev.tidewater.api.flow.KeyedFlow;
import dev.tidewater.api.flow.Pipeline;
import dev.tidewater.api.flow.Windowed;
import dev.tidewater.api.flow.Windows;
import dev.tidewater.codecs.AvroCodec;
import dev.tidewater.codecs.JsonCodec;
import dev.tidewater.codecs.ProtobufCodec;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import org.apache.avro.Schema;
import org.apache.avro.SchemaBuilder;
import org.apache.avro.generic.GenericRecord;
import org.apache.avro.generic.GenericRecordBuilder;

/** One small job for each kind of state, timer, window, join, codec and read. An event's value is a random number. */
final class Patterns {
    public record Order(String customer, int amount, boolean paid) {}

    static final String EVENTS = "events";
    static final String ROWS = "rows";

    /** The mean time between two events of one key. */
    static final Duration PERIOD = Duration.ofSeconds(10);

    static final Map<String, Supplier<Job>> ALL = new LinkedHashMap<>();

    private static final Duration LIFETIME = PERIOD.multipliedBy(5);
    private static final Output<String, Long> OUT = Output.appends("out", Codecs.STRING, Codecs.LONG);
    private static final ValueSpec<Long> VALUE = new ValueSpec<>("value", Codecs.LONG);
    private static final MapSpec<Long, Long> MAP = new MapSpec<>("map", Codecs.LONG, Codecs.LONG);
    private static final MapSpec<String, Boolean> SEEN = new MapSpec<>("seen", Codecs.STRING, Codecs.BOOLEAN);
    private static final ListSpec<Long> LIST = new ListSpec<>("list", Codecs.LONG);
    private static final BroadcastTable<String, Long> BROADCAST = new BroadcastTable<>(ROWS, Codecs.STRING, Codecs.LONG);

    /** A job that has it is timed by its reads. */
    static final View<String> VIEW = (_, state) -> Codecs.STRING.encode("" + state.state(VALUE).get());

    static {
        function("stateless", (key, value, context) -> context.emit(OUT, key, value));
        function("value", Patterns::addUp);
        job("expiring-value", () -> timed(EVENTS).expiring(VALUE, Ttl.inEventTime(LIFETIME)).writing(OUT).process(Patterns::addUp));
        function("map-entry", (key, value, context) -> context.emit(OUT, key, put(value & 7, context).getOrDefault(value >>> 61, 0L)));
        function("map-scan", (key, value, context) -> context.emit(OUT, key, (long) put(value & 7, context).entries().size()));
        function("backward-scan", Patterns::lookUpPrice);
        function("list", Patterns::keepLastFive);
        job("de-duplication", () -> timed(EVENTS).expiring(SEEN, Ttl.inEventTime(LIFETIME)).writing(OUT).process(Patterns::dropRepeats));

        timers("event-timer", (_, _, context) -> context.timers().set(Timer.inEventTime(context.timestampMillis() + LIFETIME.toMillis())));
        timers("processing-timer", (_, _, context) -> context.timers().set(Timer.inProcessingTime(context.timers().nowMillis() + 100)));
        timers("postponed-timer", Patterns::postpone);

        windows("tumbling", Windows.tumbling(LIFETIME));
        windows("sliding", Windows.sliding(LIFETIME, PERIOD));
        windows("session", Windows.session(PERIOD.multipliedBy(2)));
        flow("time-order", (_, events) -> events.inTimeOrder().reduce("sum", Long::sum));

        rekeyed("re-keyed", Codecs.STRING, number -> "customer-" + number);
        rekeyed("re-keyed-json", JsonCodec.of(Order.class), number -> new Order("customer", number, true));

        flow("table-join", (pipeline, events) -> events.join("join", pipeline.table(timed(ROWS)), (_, row) -> row.orElse(0L)));
        job("re-keyed-join", Patterns::joinBehindKeyBy);
        flow("as-of-join", (pipeline, events) -> events.joinAsOf("join", pipeline.table(timed(ROWS)), (_, row) -> row.orElse(0L)));
        flow("interval-join", (_, events) -> events.intervalJoin("join", events, Duration.ZERO, PERIOD, Long::sum));
        job("broadcast-join", () -> topic(EVENTS).readingBroadcast(BROADCAST).writing(OUT)
                .process((key, _, context) -> addUp(key, context.rows(BROADCAST).get(key).orElse(0L), context)));

        job("record-codec", () -> lastOrder(Codecs.record(Order.class), (key, amount) -> new Order(key, amount, true)));
        job("json", () -> lastOrder(JsonCodec.of(Order.class), (key, amount) -> new Order(key, amount, true)));
        job("avro", Patterns::lastOrderInAvro);
        job("protobuf", () -> lastOrder(ProtobufCodec.of(Field.parser()),
                (key, amount) -> Field.newBuilder().setName(key).setNumber(amount).setPacked(true).build()));

        job("read", () -> topic(EVENTS).writing(OUT).answering(VIEW).process(Patterns::addUp));
    }

    private Patterns() {}

    private static void addUp(String key, long value, Context context) {
        long sum = context.state(VALUE).orElse(0L) + value;
        context.state(VALUE).set(sum);
        context.emit(OUT, key, sum);
    }

    private static MapState<Long, Long> put(long entry, Context context) {
        MapState<Long, Long> map = context.state(MAP);
        map.put(entry, context.timestampMillis());
        return map;
    }

    private static void lookUpPrice(String key, long value, Context context) {
        MapState<Long, Long> prices = value % 4 == 0 ? put(context.timestampMillis(), context) : context.state(MAP);
        prices.scan(0L, context.timestampMillis() + 1).descending().first().ifPresent(price -> context.emit(OUT, key, price.getValue()));
    }

    private static void keepLastFive(String key, long value, Context context) {
        ListState<Long> list = context.state(LIST);
        list.add(value);
        list.removeFirst(Math.max(0, list.size() - 5));
        context.emit(OUT, key, list.get().getFirst());
    }

    private static void dropRepeats(String key, long value, Context context) {
        String id = Long.toHexString(value).repeat(2);
        if (context.state(SEEN).get(id) == null) {
            context.state(SEEN).put(id, true);
            context.emit(OUT, key, value);
        }
    }

    private static void postpone(String key, long value, Context context) {
        Long before = context.state(VALUE).get();
        if (before != null) {
            context.timers().cancel(Timer.inEventTime(before + LIFETIME.toMillis()));
        }
        context.timers().set(Timer.inEventTime(context.timestampMillis() + LIFETIME.toMillis()));
    }

    private static Job lastOrderInAvro() {
        Schema schema = SchemaBuilder.record("Order").fields().requiredString("customer").requiredInt("amount").requiredBoolean("paid").endRecord();
        return Patterns.<GenericRecord>lastOrder(AvroCodec.of(schema),
                (key, amount) -> new GenericRecordBuilder(schema).set("customer", key).set("amount", amount).set("paid", true).build());
    }

    /** Each event decodes a record from state, and encodes one for state and one for an output. */
    private static <T> Job lastOrder(Codec<T> codec, BiFunction<String, Integer, T> newOrder) {
        ValueSpec<T> last = new ValueSpec<>("last", codec);
        Output<String, T> orders = Output.appends("orders", Codecs.STRING, codec);
        return topic(EVENTS).writing(orders).process((key, value, context) -> {
            T order = newOrder.apply(key, value.intValue());
            context.emit(orders, key, context.state(last).orElse(order));
            context.state(last).set(order);
        });
    }

    /** Each event notes its time, and each timer emits that. */
    private static void timers(String name, KeyedFunction<String, Long> setTimer) {
        job(name, () -> timed(EVENTS).writing(OUT)
                .onTimer((key, _, context) -> context.emit(OUT, key, context.state(VALUE).orElse(0L)))
                .process((key, value, context) -> {
                    setTimer.process(key, value, context);
                    context.state(VALUE).set(context.timestampMillis());
                }));
    }

    /** Each event goes to one of 20,000 keys of a second stage, which adds them up. */
    private static <K> void rekeyed(String name, Codec<K> codec, IntFunction<K> keyOf) {
        job(name, () -> {
            Pipeline pipeline = new Pipeline();
            pipeline.from(topic(EVENTS))
                    .keyBy(value -> keyOf.apply(Math.floorMod(value, 20_000)), codec, Codecs.LONG)
                    .reduce("sum", Long::sum)
                    .to(Output.appends("out", codec, Codecs.LONG));
            return pipeline.job();
        });
    }

    /** Each event looks up another row than that of its own key. */
    private static Job joinBehindKeyBy() {
        Pipeline pipeline = new Pipeline();
        pipeline.from(timed(EVENTS))
                .keyBy(value -> "key-" + Math.floorMod(value, 20_000), Codecs.STRING, Codecs.LONG)
                .join("join", pipeline.table(timed(ROWS)), (_, row) -> row.orElse(0L))
                .to(OUT);
        return pipeline.job();
    }

    private static void windows(String name, Windows windows) {
        flow(name, (_, events) -> events.window(windows).aggregate("count", Aggregate.count()).map(Windowed::value));
    }

    private static void flow(String name, BiFunction<Pipeline, KeyedFlow<String, Long>, Flow<String, Long>> steps) {
        job(name, () -> {
            Pipeline pipeline = new Pipeline();
            steps.apply(pipeline, pipeline.from(timed(EVENTS)).byKey()).to(OUT);
            return pipeline.job();
        });
    }

    private static void function(String name, KeyedFunction<String, Long> function) {
        job(name, () -> topic(EVENTS).writing(OUT).process(function));
    }

    private static void job(String name, Supplier<Job> job) {
        ALL.put(name, job);
    }

    private static Stage.Builder<String, Long> timed(String topic) {
        return topic(topic).eventTime(EventTime.<Long>ofRecords(Duration.ofMillis(10)).lateTo("late"));
    }

    private static Stage.Builder<String, Long> topic(String topic) {
        return Job.reading(topic, Codecs.STRING, Codecs.LONG);
    }
}
