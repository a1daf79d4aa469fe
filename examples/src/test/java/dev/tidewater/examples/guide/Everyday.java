package dev.tidewater.examples.guide;

import dev.tidewater.api.Codec;
import dev.tidewater.api.Codecs;
import dev.tidewater.api.EventTime;
import dev.tidewater.api.Job;
import dev.tidewater.api.Output;
import dev.tidewater.api.Stage;
import dev.tidewater.api.Ttl;
import dev.tidewater.api.flow.Aggregate;
import dev.tidewater.api.flow.Flow;
import dev.tidewater.api.flow.KeyedFlow;
import dev.tidewater.api.flow.Pipeline;
import dev.tidewater.api.flow.Table;
import dev.tidewater.api.flow.Windows;
import dev.tidewater.codecs.JsonCodec;
import java.time.Duration;
import java.time.ZoneOffset;
import java.util.Map;

/** The manual's outer joins, joins of tables, deduplication and rankings. */
final class Everyday {
    static final Output<String, String> OUT = Output.appends("out", Codecs.STRING, Codecs.STRING);
    static final Output<String, Long> PRICES = Output.upserts("prices", Codecs.STRING, Codecs.LONG);
    static final Output<String, Long> SEATS = Output.upserts("seats", Codecs.STRING, Codecs.LONG);
    static final Output<Long, String> LEADERS = Output.upserts("leaders", Codecs.LONG, Codecs.STRING);

    record Subscription(String plan, long seats) {}

    record Plan(long cents) {}

    record Charge(String id, long cents) {}

    record Total(String customer, long dayEnd, long cents) {}

    private Everyday() {}

    static Job unpaid() {
        Pipeline pipeline = new Pipeline();
        KeyedFlow<String, String> orders =
                pipeline.from(topic("orders", Codecs.STRING)).byKey();
        KeyedFlow<String, String> payments =
                pipeline.from(topic("payments", Codecs.STRING)).byKey();
        orders.leftIntervalJoin(
                        "unpaid",
                        payments,
                        Duration.ZERO,
                        Duration.ofHours(1),
                        (order, payment) -> payment.isPresent() ? "paid" : "unpaid: " + order)
                .filter(result -> result.startsWith("unpaid"))
                .to(OUT);
        return pipeline.job();
    }

    static Job prices() {
        Pipeline pipeline = new Pipeline();
        Table<String, Subscription> subscriptions = pipeline.table(topic("subscriptions", Subscription.class));
        Table<String, Plan> plans = pipeline.table(topic("plans", Plan.class));

        subscriptions
                .join("priced", plans, Subscription::plan, (own, plan) -> own.seats() * plan.cents(), Codecs.LONG)
                .to(PRICES);
        return pipeline.job();
    }

    static Job dailyTop() {
        Pipeline pipeline = new Pipeline();
        Flow<String, Charge> charges = pipeline.from(topic("charges", Charge.class))
                .byKey()
                .deduplicate("once", Charge::id, Codecs.STRING, Ttl.inEventTime(Duration.ofDays(1)));
        charges.chained()
                .window(Windows.days(ZoneOffset.UTC))
                .withUpdates()
                .earlyOnEachRecord()
                .aggregate("daily", Aggregate.sum(Charge::cents))
                .map(day -> new Total(day.key(), day.endMillis(), day.value()))
                .keyBy(Total::dayEnd, Codecs.LONG, Codecs.record(Total.class))
                .topN("leaders", 10, Total::customer, Codecs.STRING, Total::cents, dayEnd -> dayEnd)
                .map(top -> top.stream().map(Total::customer).toList().toString())
                .to(LEADERS);
        return pipeline.job();
    }

    static Job seats() {
        Pipeline pipeline = new Pipeline();
        Flow<String, Subscription> subscriptions = pipeline.from(topic("subscriptions", Subscription.class));
        subscriptions
                .keyBy(Subscription::plan, Codecs.STRING, Codecs.record(Subscription.class))
                .combined()
                .aggregate("seats-sold", Aggregate.sum(Subscription::seats))
                .to(SEATS);
        return pipeline.job();
    }

    static Job largest() {
        Pipeline pipeline = new Pipeline();
        Table<String, Subscription> subscriptions = pipeline.table(topic("subscriptions", Subscription.class));
        subscriptions
                .topN("largest", 3, Subscription::plan, Codecs.STRING, Subscription::seats)
                .map(top -> top.stream().map(Map.Entry::getKey).toList().toString())
                .to(OUT);
        return pipeline.job();
    }

    private static <V> Stage.Builder<String, V> topic(String name, Class<V> type) {
        return topic(name, JsonCodec.of(type));
    }

    private static <V> Stage.Builder<String, V> topic(String name, Codec<V> codec) {
        return Job.reading(name, Codecs.STRING, codec)
                .eventTime(EventTime.<V>ofRecords(Duration.ofSeconds(10)).lateTo("late"));
    }
}
