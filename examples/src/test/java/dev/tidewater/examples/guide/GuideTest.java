package dev.tidewater.examples.guide;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.Parameters;
import dev.tidewater.codecs.JsonCodec;
import dev.tidewater.examples.guide.PageViews.Click;
import dev.tidewater.examples.guide.PageViews.Views;
import dev.tidewater.examples.guide.Takings.Ride;
import dev.tidewater.testkit.Disruption;
import dev.tidewater.testkit.Input;
import dev.tidewater.testkit.JobHarness;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The code in the pages on writing jobs is in this package, and does what they say. */
class GuideTest {
    private static final long DAY = Duration.ofDays(1).toMillis();
    private static final long HOUR = Duration.ofHours(1).toMillis();

    @ParameterizedTest
    @ValueSource(
            strings = {
                "tutorial.md",
                "writing-jobs.md",
                "joins.md",
                "windows.md",
                "services.md",
                "mending-a-key.md",
                "repeats-and-rankings.md",
                "ending-a-job.md"
            })
    void everySnippetInThePageIsCompiledHere(String page) throws IOException {
        StringBuilder sources = new StringBuilder();
        sources.append(
                withoutIndents(Files.readString(Path.of("src/main/java/dev/tidewater/examples/billing/Billing.java"))));
        try (Stream<Path> files = Files.list(Path.of("src/test/java/dev/tidewater/examples/guide"))) {
            for (Path file : files.toList()) {
                sources.append(withoutIndents(Files.readString(file)));
            }
        }
        List<String> snippets = Pattern.compile("```java\n(.*?)```", Pattern.DOTALL)
                .matcher(Files.readString(Path.of("../docs", page)))
                .results()
                .map(match -> withoutIndents(match.group(1)))
                .toList();

        assertThat(snippets).isNotEmpty();
        assertThat(snippets).filteredOn(snippet -> sources.indexOf(snippet) < 0).isEmpty();
    }

    @Test
    void reportsAnOrderThatIsNotPaidWithinAnHour() {
        JobHarness job = JobHarness.start(Everyday::unpaid);
        job.input("orders", Codecs.STRING, Codecs.STRING)
                .send("1", "tea", 0)
                .send("2", "jam", 0)
                .send("3", "", DAY);
        job.input("payments", Codecs.STRING, Codecs.STRING)
                .send("1", "5", 1_000)
                .send("3", "", DAY);

        assertThat(job.take(Everyday.OUT)).containsExactly(Map.entry("2", "unpaid: jam"));
    }

    @Test
    void repricesASubscriptionWhenItsPlanChanges() {
        JobHarness job = JobHarness.start(Everyday::prices);
        Input<String, Everyday.Plan> plans = job.input("plans", Codecs.STRING, JsonCodec.of(Everyday.Plan.class));
        plans.send("gold", new Everyday.Plan(100));
        job.input("subscriptions", Codecs.STRING, JsonCodec.of(Everyday.Subscription.class))
                .send("ann", new Everyday.Subscription("gold", 3));
        plans.send("gold", new Everyday.Plan(250));

        assertThat(job.take(Everyday.PRICES)).containsExactly(Map.entry("ann", 300L), Map.entry("ann", 750L));
    }

    @Test
    void ranksEachDaysCustomersWithoutRepeatsAndWithRefunds() {
        JobHarness job = JobHarness.start(Everyday::dailyTop);
        job.input("charges", Codecs.STRING, JsonCodec.of(Everyday.Charge.class))
                .send("ann", new Everyday.Charge("a1", 7), 10)
                .send("bob", new Everyday.Charge("b1", 5), 20)
                .send("bob", new Everyday.Charge("b1", 5), 20)
                .send("ann", new Everyday.Charge("a2", -4), 30);

        assertThat(job.take(Everyday.LEADERS))
                .extracting(Map.Entry::getValue)
                .containsExactly("[ann]", "[ann, bob]", "[bob, ann]");
    }

    @Test
    void sumsTheSeatsOfAPlan() {
        JobHarness job = JobHarness.start(Everyday::seats);
        Input<String, Everyday.Subscription> sold =
                job.input("subscriptions", Codecs.STRING, JsonCodec.of(Everyday.Subscription.class));
        job.atOnce(() ->
                List.of("ann", "bob", "cy").forEach(name -> sold.send(name, new Everyday.Subscription("gold", 3))));

        assertThat(job.take(Everyday.SEATS)).last().isEqualTo(Map.entry("gold", 9L));
    }

    @Test
    void ranksTheSubscriptionsOfEachPlan() {
        JobHarness job = JobHarness.start(Everyday::largest);
        job.input("subscriptions", Codecs.STRING, JsonCodec.of(Everyday.Subscription.class))
                .send("ann", new Everyday.Subscription("gold", 3))
                .send("bob", new Everyday.Subscription("gold", 9))
                .send("bob", null);

        assertThat(job.take(Everyday.OUT))
                .extracting(Map.Entry::getValue)
                .containsExactly("[ann]", "[bob, ann]", "[ann]");
    }

    @ParameterizedTest
    @EnumSource(Disruption.class)
    void publishesAMendedTotalAndCountsOnFromIt(Disruption disruption) {
        JobHarness job = JobHarness.start(Quotas::job, disruption);
        Input<String, Long> usage =
                job.input("usage", Codecs.STRING, Codecs.LONG).send("c7", 1204L);
        job.mend("usage", "c7", Quotas.TOTAL, 0L);
        usage.send("c7", 3L);

        assertThat(job.take(Quotas.TOTALS))
                .extracting(total -> total.getValue())
                .containsExactly(1204L, 0L, 3L);
    }

    @ParameterizedTest
    @EnumSource(Disruption.class)
    void chargesByAPriceListThatEachWorkerOpens(Disruption disruption, @TempDir Path directory) throws IOException {
        Path prices = Files.writeString(directory.resolve("prices"), "30\n");
        JobHarness job = JobHarness.start(() -> Priced.job(prices), disruption);
        job.input("usage", Codecs.STRING, Codecs.LONG).send("m1", 2L).send("m1", 3L);

        assertThat(job.take(Priced.CHARGES))
                .extracting(charge -> charge.getValue())
                .containsExactly(60L, 90L);
        assertThat(job.count(Priced.CHARGED)).isEqualTo(150);
        assertThat(job.gauge(Priced.PRICE)).hasValue(30);
    }

    @ParameterizedTest
    @EnumSource(Disruption.class)
    void savesEachBalanceUnderAHigherToken(Disruption disruption) {
        List<String> tokens = new CopyOnWriteArrayList<>();
        Balances.Database database = (statement, parameters) -> tokens.add((String) parameters[1]) ? 1 : 0;
        JobHarness job = JobHarness.start(() -> Balances.job(database), disruption);
        job.input("balances", Codecs.STRING, Codecs.LONG).send("ann", 5L).send("ann", 7L);

        assertThat(job.take(Balances.ROWS_CHANGED)).hasSize(2);
        assertThat(tokens).hasSizeGreaterThanOrEqualTo(2).isSorted().doesNotHaveDuplicates();
    }

    @ParameterizedTest
    @EnumSource(Disruption.class)
    void looksUpEachLoginsCountry(Disruption disruption) {
        JobHarness job = JobHarness.start(
                () -> Logins.job(address -> Optional.of("Peru")
                        .filter(country -> address.startsWith("1"))
                        .orElseThrow()),
                disruption);
        job.input("logins", Codecs.STRING, Codecs.STRING).send("ann", "1.1").send("ann", "2.2");

        assertThat(job.take(Logins.OUT)).extracting(entry -> entry.getValue()).containsExactly("Peru", "unknown");
    }

    @ParameterizedTest
    @EnumSource(Disruption.class)
    void closesAnHourOnceTheQuietTableHasPassedIt(Disruption disruption) {
        JobHarness job = JobHarness.start(Takings::job, disruption);
        job.input("stations", Codecs.STRING, Codecs.STRING).send("s1", "north", 0);
        job.input("rides", Codecs.STRING, Takings.RIDE)
                .send("bike-1", new Ride("s1", 100, 60_000))
                .send("bike-2", new Ride("s1", 50, 70_000))
                .send("bike-1", new Ride("s1", 80, 3_700_000));
        assertEquals(List.of(), job.take(Takings.TAKINGS));

        job.advanceTo(3_700_000);
        assertEquals(List.of(Map.entry("north", "150 cents")), job.take(Takings.TAKINGS));
    }

    @Test
    void closesTheLastHourAtTheEnd() {
        JobHarness job = JobHarness.runUntil(Takings::job, HOUR, before -> {
            before.input("stations", Codecs.STRING, Codecs.STRING).send("s1", "north", 0);
            before.input("rides", Codecs.STRING, Takings.RIDE).send("bike-1", new Ride("s1", 100, 60_000));
        });

        assertEquals(List.of(Map.entry("north", "100 cents")), job.take(Takings.TAKINGS));
    }

    @ParameterizedTest
    @EnumSource(Disruption.class)
    void countsEachMinutesViews(Disruption disruption) {
        JobHarness job = JobHarness.start(() -> new PageViews().job(Parameters.none()), disruption);

        job.input("clicks", Codecs.STRING, PageViews.CLICK)
                .send("ann", new Click("/home", false, 20_000))
                .send("bob", new Click("/home", false, 18_000))
                .send("ann", new Click("/shop", false, 65_000));

        assertEquals(List.of(Map.entry("/home", new Views(0, 2))), job.take(PageViews.VIEWS));
    }

    @Test
    void noticesThirtyDaysWithoutAnOrder() {
        JobHarness job = JobHarness.start(Shop::silence);

        input(job, "orders")
                .send("bob", "tea", 0)
                .send("ann", "tea", 0)
                .send("ann", "jam", 2 * DAY)
                .send("cy", "tea", 31 * DAY);

        assertThat(job.take(Shop.OUT)).containsExactly(Map.entry("bob", "no order for 30 days"));
    }

    @Test
    void dropsRepeatsWithinAnHour() {
        JobHarness job = JobHarness.start(Shop::withoutRepeats);

        input(job, "orders").send("ann", "tea", 0).send("ann", "jam", 1).send("ann", "tea", HOUR - 1);
        input(job, "orders").send("ann", "tea", HOUR);

        assertThat(job.take(Shop.OUT)).map(Map.Entry::getValue).containsExactly("tea", "jam", "tea");
    }

    @Test
    void joinsOrdersWithAddressesAndPayments() {
        JobHarness job = JobHarness.start(Shop::joins);

        input(job, "addresses").send("ann", "Oslo", 1).send("ann", "Rome", 3);
        input(job, "payments").send("ann", "$4", 4);
        input(job, "orders").send("ann", "tea", 2);
        Stream.of("addresses", "payments", "orders")
                .forEach(topic -> input(job, topic).send("cy", "later", DAY));

        assertThat(job.take(Shop.OUT)).map(Map.Entry::getValue).containsExactlyInAnyOrder("tea to Oslo", "tea for $4");
    }

    private static Input<String, String> input(JobHarness job, String topic) {
        return job.input(topic, Codecs.STRING, Codecs.STRING);
    }

    private static String withoutIndents(String code) {
        return code.lines().map(String::strip).collect(Collectors.joining("\n"));
    }
}
