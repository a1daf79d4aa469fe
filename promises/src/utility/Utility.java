package job;

import dev.tidewater.api.*;
import dev.tidewater.api.flow.*;
import java.time.Duration;
import java.util.function.Consumer;

/**
 * Usage meets a broadcast table and windows that are corrected. Calls meet a table of
 * plans, whose tombstones erase their counts, and are summed by combined and chained windows. The second graph adds a stage.
 */
public final class Utility implements JobProvider {
    private static final BroadcastTable<String, String> TARIFFS =
            new BroadcastTable<>("tariffs", Codecs.STRING, Codecs.STRING);
    private static final ValueSpec<Long> LAST = new ValueSpec<>("last", Codecs.LONG);
    private static final Duration LATENESS = Duration.ofMillis(Entry.LATENESS);

    @Override
    public String name() {
        return "utility";
    }

    @Override
    public Job job(Parameters parameters) {
        Pipeline pipeline = new Pipeline();
        Flow<String, String> usage = pipeline.from(Job.reading("usage", Codecs.STRING, Codecs.STRING)
                .eventTime(EventTime.<String>of(text -> Entry.parse(text).time(), LATENESS)
                        .allowingLateness(Duration.ofHours(1))
                        .lateTo("too-late")));
        Flow<String, String> metered = chain(
                "meters",
                usage.mapWithRecord((record, text) -> text + "," + record.partition() + ":" + record.offset() + ":"
                                + record.header("trace").orElseThrow().text())
                        .join(
                                TARIFFS,
                                text -> "tariff",
                                (text, tariff) ->
                                        text + "," + tariff.map(Utility::idOf).orElse(0L))
                        .byKey(Codecs.STRING));
        metered.toRecords(
                output("metered").withIds().withEventTime(),
                (meter, text) -> OutputRecord.of(meter, text).withHeader("trace", "t" + idOf(text)));
        chain("again", metered.byKey(Codecs.STRING)).to(output("metered-again"));
        byAccount(metered)
                .window(Windows.tumbling(Duration.ofMillis(Entry.WINDOW)))
                .withUpdates()
                .earlyEvery(Duration.ofSeconds(1))
                .aggregate(
                        "bills", Aggregate.<String>sum(text -> Entry.parse(text).amount()))
                .map(bill -> bill.startMillis() + "," + bill.kind() + "," + bill.revision() + "," + bill.value() + ","
                        + bill.previous().orElse(0L))
                .to(output("bills"));
        if (parameters.text("graph").equals("2")) {
            chain("audit", byAccount(metered)).to(output("audited"));
        }

        Table<String, String> plans = pipeline.table(stamped("plans"));
        Flow<String, String> allCalls = pipeline.from(stamped("calls"));
        allCalls.keyBy(call -> "all", Codecs.STRING, Codecs.STRING)
                .window(Windows.tumbling(Duration.ofMillis(Entry.SLIDE)))
                .aggregate(
                        "slices",
                        Aggregate.<String>sum(call -> Entry.parse(call).amount()))
                .map(Windowed::value)
                .chained(Codecs.LONG)
                .window(Windows.tumbling(Duration.ofMillis(Entry.WINDOW)))
                .reduce("totals", Long::sum)
                .map(total -> total.startMillis() + "," + total.value())
                .to(output("totals"));
        KeyedFlow<String, String> calls = allCalls.byKey();
        calls.join(
                        "planned",
                        plans,
                        (call, plan) ->
                                idOf(call) + "," + plan.map(Utility::idOf).orElse(0L))
                .to(output("planned"));
        Output<String, String> counted = output("counted");
        calls.erasedBy(plans, counted)
                .aggregate("counts", Aggregate.count())
                .map(String::valueOf)
                .to(counted);
        return pipeline.job();
    }

    /** Adds to each record the id of the one before it under its key. */
    private static Flow<String, String> chain(String name, KeyedFlow<String, String> records) {
        return records.process(name, (String key, String text, Context context, Consumer<String> out) -> {
                    out.accept(text + "," + context.state(LAST).orElse(0L));
                    context.state(LAST).set(idOf(text));
                })
                .inStage(stage -> stage.keeping(LAST));
    }

    private static KeyedFlow<String, String> byAccount(Flow<String, String> records) {
        return records.keyBy(text -> Entry.parse(text).item(), Codecs.STRING, Codecs.STRING);
    }

    private static Stage.Builder<String, String> stamped(String topic) {
        return Job.reading(topic, Codecs.STRING, Codecs.STRING)
                .eventTime(EventTime.<String>ofRecords(LATENESS).lateTo("too-late"));
    }

    private static Output<String, String> output(String topic) {
        return Output.appends(topic, Codecs.STRING, Codecs.STRING);
    }

    private static long idOf(String text) {
        return Entry.parse(text).id();
    }
}
