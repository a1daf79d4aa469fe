package dev.tidewater.verify.chaos.shop;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.Context;
import dev.tidewater.api.EventTime;
import dev.tidewater.api.Job;
import dev.tidewater.api.JobProvider;
import dev.tidewater.api.Output;
import dev.tidewater.api.Parameters;
import dev.tidewater.api.Partitioner;
import dev.tidewater.api.ValueSpec;
import dev.tidewater.api.flow.Aggregate;
import dev.tidewater.api.flow.KeyedFlow;
import dev.tidewater.api.flow.Pipeline;
import dev.tidewater.api.flow.Windowed;
import dev.tidewater.api.flow.Windows;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Function;

/** Eight stages over two topics: {@code orders}, by customer, and {@code views}, which are in any partition. */
public final class ShopJob implements JobProvider {
    private static final Duration SECOND = Duration.ofSeconds(1);
    private static final long SLOW_ITEM_NANOS = 3_000_000;
    private static final EventTime<Sale> TIME =
            EventTime.of(Sale::millis, Duration.ofSeconds(2)).allowingFutureTimes();
    private static final ValueSpec<String> SOLD = new ValueSpec<>("sold", Codecs.STRING);

    @Override
    public String name() {
        return "shop";
    }

    @Override
    public boolean allowsWarmUp() {
        return true;
    }

    @Override
    public Job job(Parameters parameters) {
        String prefix = parameters.text("outputs");
        Function<String, Output<String, String>> topic =
                name -> Output.appends(prefix + name, Codecs.STRING, Codecs.STRING);
        Ledger ledger = new Ledger(
                Integer.parseInt(parameters.text("version")), topic.apply("ledger"), topic.apply("reminders"));
        Aggregate<Sale, Long> sum = Aggregate.sum(Sale::amount);
        Pipeline pipeline = new Pipeline();

        KeyedFlow<String, Sale> sales = pipeline.from(Job.reading("orders", Codecs.STRING, Sale.CODEC)
                        .eventTime(TIME.lateTo(prefix + "late-orders"))
                        .deadLetters(prefix + "bad-orders"))
                .byKey()
                .process("ledger", ledger)
                .inStage(stage ->
                        stage.keeping(ledger.account(), Ledger.PENDING).writing(ledger.steps(), ledger.reminders()))
                .keyBy(Sale::item, Codecs.STRING, Sale.CODEC);
        KeyedFlow<String, Sale> views = pipeline.from(Job.reading("views", Codecs.STRING, Sale.CODEC)
                        .partitionedBy(Partitioner.NONE)
                        .eventTime(TIME.lateTo(prefix + "late-views"))
                        .deadLetters(prefix + "bad-views"))
                .keyBy(Sale::item, Codecs.STRING, Sale.CODEC);

        sales.<String>process("stock", ShopJob::takeStock)
                .inStage(stage -> stage.keeping(SOLD))
                .to(topic.apply("stock"));
        sales.window(Windows.tumbling(SECOND))
                .aggregate("tumbling", sum)
                .map(ShopJob::describe)
                .to(topic.apply("tumbling"));
        views.window(Windows.sliding(SECOND.multipliedBy(3), SECOND))
                .aggregate("sliding", sum)
                .map(ShopJob::describe)
                .to(topic.apply("sliding"));
        views.window(Windows.session(SECOND))
                .aggregate("sessions", sum)
                .map(ShopJob::describe)
                .to(topic.apply("sessions"));
        sales.intervalJoin("pairs", views, Duration.ofMillis(-100), Duration.ofMillis(200), ShopJob::describePair)
                .to(topic.apply("pairs"));
        sales.joinAsOf("latest", views.inTimeOrder().asTable(), ShopJob::describeLatest)
                .to(topic.apply("latest"));
        return pipeline.job();
    }

    /** Tells the order in which an item's sales came through the re-key, and where the watermark was. */
    private static void takeStock(String item, Sale sale, Context context, Consumer<String> out) {
        if (item.equals("slow")) {
            LockSupport.parkNanos(SLOW_ITEM_NANOS);
        }
        Tally sold = Tally.parse(context.state(SOLD).get()).plus(sale.amount());
        context.state(SOLD).set(sold.text());
        out.accept(sale.origin() + " " + context.timestampMillis() + " " + sale.amount() + " | " + sold.text() + " "
                + context.timers().watermarkMillis());
    }

    private static String describe(Windowed<String, Long> window) {
        return (window.endMillis() - 1) + " " + window.startMillis() + " " + window.value();
    }

    private static String describePair(Sale sale, Sale view) {
        return Math.max(sale.millis(), view.millis()) + " " + sale.origin() + " " + view.amount();
    }

    private static String describeLatest(Sale sale, Optional<Sale> view) {
        return sale.millis() + " " + sale.origin() + " "
                + view.map(Sale::amount).orElse(0L);
    }
}
