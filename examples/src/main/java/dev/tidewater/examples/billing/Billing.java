package dev.tidewater.examples.billing;

import dev.tidewater.api.BroadcastTable;
import dev.tidewater.api.Codec;
import dev.tidewater.api.Codecs;
import dev.tidewater.api.Context;
import dev.tidewater.api.EventTime;
import dev.tidewater.api.Job;
import dev.tidewater.api.JobProvider;
import dev.tidewater.api.MapSpec;
import dev.tidewater.api.Output;
import dev.tidewater.api.Parameters;
import dev.tidewater.api.Ttl;
import dev.tidewater.api.flow.Aggregate;
import dev.tidewater.api.flow.Flow;
import dev.tidewater.api.flow.Pipeline;
import dev.tidewater.api.flow.Table;
import dev.tidewater.api.flow.WindowUpdate;
import dev.tidewater.api.flow.Windows;
import dev.tidewater.codecs.JsonCodec;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.YearMonth;
import java.time.ZoneId;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * Bills usage by the month. It drops repeated readings, prices each by its customer's plan and that plan's tariff, and keeps a running
 * balance, invoices that late usage corrects, and each region's revenue by the day. A customer's tombstone erases the customer.
 *
 * <p>The parameter {@code zone} is the time zone of the months and days.
 */
public final class Billing implements JobProvider {
    /** Keyed by its meter. A meter may send one again, with the same id. */
    public record Usage(String id, String customer, long millis, long quantity) {}

    public record Customer(String region, String plan) {}

    public record Price(long fromMillis, long centsPerUnit) {}

    /** Keyed by its plan. A new price is announced by writing the tariff again, with that price added. */
    public record Tariff(List<Price> prices) {
        Optional<Price> priceAt(long millis) {
            return prices.stream()
                    .filter(price -> price.fromMillis() <= millis)
                    .max(Comparator.comparingLong(Price::fromMillis));
        }
    }

    /** @param dueCents what this adds to the month's earlier invoices, which is all of it unless it is a correction */
    public record Invoice(String month, boolean isCorrection, long totalCents, long dueCents) {}

    public record Total(String period, long cents) {}

    /** One usage on its way to a bill. It has no price if its customer or that one's tariff is unknown. */
    public record Line(Usage usage, Optional<Customer> customer, Optional<Price> price) {
        long cents() {
            return Math.multiplyExact(usage.quantity(), price.orElseThrow().centsPerUnit());
        }
    }

    public static final String USAGE = "billing-usage";
    public static final String CUSTOMERS = "billing-customers";
    public static final String LATE = "billing-late";
    public static final String REJECTS = "billing-rejects";

    public static final BroadcastTable<String, Tariff> TARIFFS =
            new BroadcastTable<>("billing-tariffs", Codecs.STRING, JsonCodec.of(Tariff.class));

    public static final Output<String, Total> BALANCES =
            Output.upserts("billing-balances", Codecs.STRING, JsonCodec.of(Total.class));
    public static final Output<String, Invoice> INVOICES =
            Output.appends("billing-invoices", Codecs.STRING, JsonCodec.of(Invoice.class));
    public static final Output<String, Total> REVENUE =
            Output.appends("billing-revenue", Codecs.STRING, JsonCodec.of(Total.class));
    public static final Output<String, Usage> UNBILLED =
            Output.appends("billing-unbilled", Codecs.STRING, JsonCodec.of(Usage.class));

    private static final Codec<Line> LINE = Codecs.record(Line.class);
    private static final MapSpec<String, Boolean> SEEN = new MapSpec<>("seen", Codecs.STRING, Codecs.BOOLEAN);

    @Override
    public String name() {
        return "billing";
    }

    @Override
    public boolean allowsWarmUp() {
        return true;
    }

    @Override
    public Job job(Parameters parameters) {
        ZoneId zone = ZoneId.of(parameters.text("zone", "Europe/Berlin"));
        Pipeline pipeline = new Pipeline();
        Table<String, Customer> customers = customers(pipeline);

        Flow<String, Line> lines = usage(pipeline)
                .keyBy(Usage::customer, Codecs.STRING, Codecs.record(Usage.class))
                .joinAsOf("with-customer", customers, (usage, customer) -> new Line(usage, customer, Optional.empty()))
                .join(TARIFFS, Billing::planOf, Billing::priced);
        lines.filter(line -> line.price().isEmpty()).map(Line::usage).to(UNBILLED);
        Flow<String, Line> billed = lines.filter(line -> line.price().isPresent());

        Flow<String, WindowUpdate<String, Long>> months = billed.byKey(LINE)
                .erasedBy(customers, BALANCES)
                .window(Windows.months(zone))
                .withUpdates()
                .earlyEvery(Duration.ofSeconds(1))
                .aggregate("invoice", Aggregate.sum(Line::cents));
        months.filter(month -> month.kind() == WindowUpdate.Kind.EARLY)
                .map(month -> new Total(monthOf(month, zone), month.value()))
                .to(BALANCES);
        months.filter(month -> month.kind() != WindowUpdate.Kind.EARLY)
                .map(month -> invoiceOf(month, zone))
                .to(INVOICES);

        billed.keyBy(line -> line.customer().orElseThrow().region(), Codecs.STRING, LINE)
                .window(Windows.days(zone))
                .withUpdates()
                .aggregate("revenue", Aggregate.sum(Line::cents))
                .map(day -> new Total(dateOf(day, zone).toString(), day.value()))
                .to(REVENUE);
        return pipeline.job();
    }

    private static Table<String, Customer> customers(Pipeline pipeline) {
        EventTime<Customer> time = EventTime.<Customer>ofRecords(Duration.ofSeconds(1))
                .idleAfter(Duration.ofSeconds(1))
                .lateTo(LATE);
        return pipeline.table(Job.reading(CUSTOMERS, Codecs.STRING, JsonCodec.of(Customer.class))
                .eventTime(time)
                .deadLetters(REJECTS));
    }

    private static Flow<String, Usage> usage(Pipeline pipeline) {
        EventTime<Usage> time = EventTime.of(Usage::millis, Duration.ofSeconds(2))
                .allowingLateness(Duration.ofDays(10))
                .idleAfter(Duration.ofMinutes(10))
                .lateTo(LATE);
        return pipeline.from(Job.reading(USAGE, Codecs.STRING, JsonCodec.of(Usage.class))
                        .eventTime(time)
                        .expiring(SEEN, Ttl.inProcessingTime(Duration.ofDays(30)))
                        .deadLetters(REJECTS))
                .byKey()
                .process("without-repeats", Billing::dropRepeat);
    }

    private static void dropRepeat(String meter, Usage usage, Context context, Consumer<Usage> out) {
        if (context.state(SEEN).get(usage.id()) == null) {
            context.state(SEEN).put(usage.id(), true);
            out.accept(usage);
        }
    }

    private static String planOf(Line line) {
        return line.customer().map(Customer::plan).orElse("");
    }

    private static Line priced(Line line, Optional<Tariff> tariff) {
        return new Line(
                line.usage(),
                line.customer(),
                tariff.flatMap(it -> it.priceAt(line.usage().millis())));
    }

    private static Invoice invoiceOf(WindowUpdate<String, Long> month, ZoneId zone) {
        boolean isCorrection = month.kind() == WindowUpdate.Kind.CORRECTION;
        long invoiced = isCorrection ? month.previous().orElseThrow() : 0;
        return new Invoice(monthOf(month, zone), isCorrection, month.value(), month.value() - invoiced);
    }

    private static String monthOf(WindowUpdate<String, Long> window, ZoneId zone) {
        return YearMonth.from(dateOf(window, zone)).toString();
    }

    private static LocalDate dateOf(WindowUpdate<String, Long> window, ZoneId zone) {
        return LocalDate.ofInstant(Instant.ofEpochMilli(window.startMillis()), zone);
    }
}
