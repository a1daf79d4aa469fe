package dev.tidewater.examples.guide;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.Context;
import dev.tidewater.api.EventTime;
import dev.tidewater.api.Job;
import dev.tidewater.api.MapSpec;
import dev.tidewater.api.Output;
import dev.tidewater.api.Stage;
import dev.tidewater.api.Timer;
import dev.tidewater.api.Ttl;
import dev.tidewater.api.ValueSpec;
import dev.tidewater.api.flow.Flow;
import dev.tidewater.api.flow.KeyedFlow;
import dev.tidewater.api.flow.Pipeline;
import dev.tidewater.api.flow.ProcessFunction;
import dev.tidewater.api.flow.Table;
import java.time.Duration;
import java.util.function.Consumer;

/** The other snippets of docs/writing-jobs.md. Every topic is keyed by customer and goes by its records' timestamps. */
final class Shop {
    static final Output<String, String> OUT = Output.appends("out", Codecs.STRING, Codecs.STRING);
    static final MapSpec<String, Boolean> SEEN = new MapSpec<>("seen", Codecs.STRING, Codecs.BOOLEAN);

    private Shop() {}

    static final class Silence implements ProcessFunction<String, String, String> {
        static final ValueSpec<Long> DUE = new ValueSpec<>("due", Codecs.LONG);

        @Override
        public void process(String customer, String order, Context context, Consumer<String> out) {
            Long earlier = context.state(DUE).get();
            if (earlier != null) {
                context.timers().cancel(Timer.inEventTime(earlier));
            }
            long due = context.timestampMillis() + Duration.ofDays(30).toMillis();
            context.state(DUE).set(due);
            context.timers().set(Timer.inEventTime(due));
        }

        @Override
        public void onTimer(String customer, Timer timer, Context context, Consumer<String> out) {
            context.state(DUE).clear();
            out.accept("no order for 30 days");
        }
    }

    static Job silence() {
        Pipeline pipeline = new Pipeline();
        Flow<String, String> orders = pipeline.from(topic("orders"));
        orders.byKey()
                .inTimeOrder()
                .process("silence", new Silence())
                .inStage(stage -> stage.keeping(Silence.DUE))
                .to(OUT);
        return pipeline.job();
    }

    static Job withoutRepeats() {
        return Job.reading("orders", Codecs.STRING, Codecs.STRING)
                .eventTime(EventTime.ofRecords(Duration.ofMinutes(1)))
                .expiring(SEEN, Ttl.inEventTime(Duration.ofHours(1)))
                .writing(OUT)
                .process((customer, order, context) -> {
                    if (context.state(SEEN).get(order) == null) {
                        context.state(SEEN).put(order, true);
                        context.emit(OUT, customer, order);
                    }
                });
    }

    static Job joins() {
        Pipeline pipeline = new Pipeline();
        KeyedFlow<String, String> orders = pipeline.from(topic("orders")).byKey();
        KeyedFlow<String, String> payments = pipeline.from(topic("payments")).byKey();
        Table<String, String> addresses = pipeline.table(topic("addresses"));

        orders.joinAsOf("shipping", addresses, (order, address) -> order + " to " + address.orElse("nowhere"))
                .to(OUT);
        orders.intervalJoin("paid", payments, Duration.ZERO, Duration.ofHours(1), (order, sum) -> order + " for " + sum)
                .to(OUT);
        return pipeline.job();
    }

    private static Stage.Builder<String, String> topic(String name) {
        return Job.reading(name, Codecs.STRING, Codecs.STRING)
                .eventTime(EventTime.<String>ofRecords(Duration.ofSeconds(5)).lateTo("late"));
    }
}
