package dev.tidewater.examples.billing;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.Parameters;
import dev.tidewater.codecs.JsonCodec;
import dev.tidewater.examples.billing.Billing.Customer;
import dev.tidewater.examples.billing.Billing.Invoice;
import dev.tidewater.examples.billing.Billing.Price;
import dev.tidewater.examples.billing.Billing.Tariff;
import dev.tidewater.examples.billing.Billing.Total;
import dev.tidewater.examples.billing.Billing.Usage;
import dev.tidewater.testkit.Disruption;
import dev.tidewater.testkit.Input;
import dev.tidewater.testkit.JobHarness;
import java.time.Duration;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class BillingTest {
    @ParameterizedTest
    @EnumSource(Disruption.class)
    void billsAMonthCorrectsItAndForgetsTheCustomer(Disruption disruption) {
        JobHarness job = JobHarness.start(() -> new Billing().job(Parameters.none()), disruption);
        Input<String, Customer> customers = job.input(Billing.CUSTOMERS, Codecs.STRING, JsonCodec.of(Customer.class));
        Input<String, Usage> usage = job.input(Billing.USAGE, Codecs.STRING, JsonCodec.of(Usage.class));
        job.advanceTo(at("03-28T00:00"));
        job.input(Billing.TARIFFS.topic(), Codecs.STRING, Billing.TARIFFS.valueCodec())
                .send("basic", new Tariff(List.of(new Price(0, 10), new Price(at("03-31T00:00"), 20))))
                .send("gold", new Tariff(List.of(new Price(0, 1))));
        customers.send("ann", new Customer("north", "basic"));

        job.advanceTo(at("03-31T23:59"));
        Usage lastMinute = new Usage("u1", "ann", job.nowMillis(), 1);
        usage.send("m1", lastMinute).send("m1", lastMinute).send("m2", new Usage("u2", "eve", job.nowMillis(), 1));
        job.advanceTo(at("04-01T00:30"));
        customers.send("ann", new Customer("north", "gold"));
        assertThat(job.take(Billing.INVOICES)).containsExactly(Map.entry("ann", new Invoice("2026-03", false, 20, 20)));
        assertThat(job.take(Billing.UNBILLED)).extracting(Map.Entry::getKey).containsExactly("eve");

        job.advanceTo(at("04-02T00:00"));
        usage.send("m1", new Usage("u3", "ann", at("03-30T12:00"), 3));
        assertThat(job.take(Billing.INVOICES))
                .as("by the plan and the price of its time")
                .containsExactly(Map.entry("ann", new Invoice("2026-03", true, 50, 30)));
        assertThat(job.take(Billing.REVENUE))
                .extracting(Map.Entry::getValue)
                .containsExactly(new Total("2026-03-31", 20), new Total("2026-03-30", 30));

        usage.send("m1", new Usage("u4", "ann", job.nowMillis(), 7));
        job.advance(Duration.ofHours(1));
        job.advance(Duration.ofSeconds(1));
        customers.send("ann", null);
        job.advanceTo(at("05-02T00:00"));
        assertThat(job.take(Billing.BALANCES))
                .extracting(Map.Entry::getValue)
                .endsWith(new Total[] {new Total("2026-04", 7), null});
        assertThat(job.take(Billing.INVOICES)).isEmpty();
    }

    private static long at(String time) {
        return LocalDateTime.parse("2026-" + time)
                .atZone(ZoneId.of("Europe/Berlin"))
                .toInstant()
                .toEpochMilli();
    }
}
