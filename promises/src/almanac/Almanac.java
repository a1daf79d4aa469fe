package job;

import dev.tidewater.api.*;
import dev.tidewater.api.flow.*;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.function.Consumer;

/** Ticks meet state that expires, timers and large maps. Orders, payments and prices meet the built-in operators, on partitions that go idle. */
public final class Almanac implements JobProvider {
    static final ValueSpec<Tally> TALLY = new ValueSpec<>("tally", Codecs.record(Tally.class));
    static final MapSpec<Long, Long> BY_CLOCK = new MapSpec<>("by-clock", Codecs.LONG, Codecs.LONG);
    static final MapSpec<Long, Long> BY_EVENTS = new MapSpec<>("by-events", Codecs.LONG, Codecs.LONG);
    static final MapSpec<Long, String> PAGES = new MapSpec<>("pages", Codecs.LONG, Codecs.STRING);

    @Override
    public String name() {
        return "almanac";
    }

    @Override
    public Job job(Parameters parameters) {
        Pipeline pipeline = new Pipeline();
        pipeline.from(Job.reading("ticks", Codecs.STRING, Codecs.STRING)
                        .eventTime(EventTime.of(Almanac::timeOf, Duration.ofMillis(Entry.TICK_LATENESS))
                                .lateTo("late-ticks")))
                .byKey()
                .process("tallies", new Tallies())
                .inStage(stage -> stage.keeping(TALLY, PAGES)
                        .expiring(BY_CLOCK, Ttl.inProcessingTime(Duration.ofMillis(Entry.LIFETIME)))
                        .expiring(BY_EVENTS, Ttl.inEventTime(Duration.ofMillis(Entry.LIFETIME)))
                        .answering(Almanac::allPages))
                .to(output("tallies"));

        Flow<String, String> orders = pipeline.from(idling("orders"));
        KeyedFlow<String, String> byItem =
                orders.keyBy(order -> Entry.parse(order).item(), Codecs.STRING, Codecs.STRING);
        Aggregate<String, Long> sum = Aggregate.sum(order -> Entry.parse(order).amount());
        Flow<String, Windowed<String, Long>> sliding = byItem.window(
                        Windows.sliding(Duration.ofMillis(Entry.WINDOW), Duration.ofMillis(Entry.SLIDE)))
                .aggregate("sliding", sum);
        sliding.map(Almanac::describe).to(output("sliding"));
        sliding.map(Windowed::value)
                .chained(Codecs.LONG)
                .window(Windows.tumbling(Duration.ofMillis(Entry.WINDOW)))
                .reduce("peaks", Math::max)
                .map(Almanac::describe)
                .to(output("peaks"));
        orders.byKey()
                .window(Windows.session(Duration.ofMillis(Entry.GAP)))
                .aggregate("sessions", sum)
                .map(Almanac::describe)
                .to(output("sessions"));
        byItem.joinAsOf(
                        "priced",
                        pipeline.table(idling("prices")),
                        (order, price) ->
                                idOf(order) + "," + price.map(Almanac::idOf).orElse(0L))
                .to(output("priced"));
        orders.byKey()
                .intervalJoin(
                        "paid",
                        pipeline.from(idling("payments")).byKey(),
                        Duration.ofMillis(-Entry.PAID_BEFORE),
                        Duration.ofMillis(Entry.PAID_AFTER),
                        (order, payment) -> idOf(order) + "," + idOf(payment))
                .to(output("paid"));
        return pipeline.job();
    }

    private static Stage.Builder<String, String> idling(String topic) {
        return Job.reading(topic, Codecs.STRING, Codecs.STRING)
                .eventTime(EventTime.of(Almanac::timeOf, Duration.ofMillis(Entry.LATENESS))
                        .idleAfter(Duration.ofMillis(Entry.IDLE))
                        .lateTo("late-" + topic));
    }

    private static Output<String, String> output(String topic) {
        return Output.appends(topic, Codecs.STRING, Codecs.STRING);
    }

    private static long timeOf(String text) {
        return Entry.parse(text).time();
    }

    private static long idOf(String text) {
        return Entry.parse(text).id();
    }

    private static String describe(Windowed<String, Long> window) {
        return window.startMillis() + "," + window.endMillis() + "," + window.value();
    }

    private static byte[] allPages(String key, KeyState state) {
        StringBuilder json = new StringBuilder("\"");
        state.state(PAGES).scan().stream().forEach(page -> json.append(page.getValue()));
        return json.append('"').toString().getBytes(StandardCharsets.UTF_8);
    }

    /** A step is: E, id, version, count, hash, steps since the upgrade, and the ids that its slot held in the two maps that expire. A timer's is: P, id. */
    private static final class Tallies implements ProcessFunction<String, String, String> {
        @Override
        public void process(String key, String text, Context context, Consumer<String> out) {
            Entry tick = Entry.parse(text);
            long byClock = 0, byEvents = 0;
            switch (tick.op()) {
                case "write" -> {
                    context.state(BY_CLOCK).put(tick.a(), tick.id());
                    context.state(BY_EVENTS).put(tick.a(), tick.id());
                }
                case "read" -> {
                    byClock = context.state(BY_CLOCK).getOrDefault(tick.a(), 0L);
                    byEvents = context.state(BY_EVENTS).getOrDefault(tick.a(), 0L);
                }
                case "alarm" ->
                    context.timers()
                            .set(Timer.inProcessingTime(context.timers().nowMillis() + tick.a())
                                    .tagged("" + tick.id()));
                case "page" -> context.state(PAGES).put(tick.a(), Entry.page(key, tick.a()));
                case "exception" -> throw new IllegalStateException("poison " + tick.id());
                case "error" -> throw new AssertionError("poison " + tick.id());
                default -> {}
            }
            Tally before = context.state(TALLY).orElse(Tally.NONE);
            Tally after = before.next(Rules.mix(before.hash(), tick.id()));
            context.state(TALLY).set(after);
            out.accept("E," + tick.id() + "," + Tally.VERSION + "," + after.text() + "," + byClock + "," + byEvents);
        }

        @Override
        public void onTimer(String key, Timer timer, Context context, Consumer<String> out) {
            out.accept("P," + timer.tag());
        }
    }
}
