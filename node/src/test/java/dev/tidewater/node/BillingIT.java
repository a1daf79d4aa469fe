package dev.tidewater.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.tidewater.api.Codec;
import dev.tidewater.api.Codecs;
import dev.tidewater.codecs.JsonCodec;
import dev.tidewater.engine.protocol.JobStatus;
import dev.tidewater.examples.billing.Billing;
import dev.tidewater.examples.billing.Billing.Customer;
import dev.tidewater.examples.billing.Billing.Invoice;
import dev.tidewater.examples.billing.Billing.Price;
import dev.tidewater.examples.billing.Billing.Tariff;
import dev.tidewater.examples.billing.Billing.Usage;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.YearMonth;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** The billing job bills four past months through a rescale and a kill, with repeated and late usage, new prices and an erasure. */
class BillingIT {
    private static final ZoneId ZONE = ZoneId.of("Europe/Berlin");
    private static final long START_MILLIS =
            Instant.parse("2025-01-01T00:00:00Z").toEpochMilli();
    private static final long DAY_MILLIS = Duration.ofDays(1).toMillis();
    private static final int CUSTOMERS = 50;
    private static final int METERS = 200;
    private static final int USAGES_PER_DAY = 200;
    private static final String ERASED = "c0";

    /** In the middle of February, so that January is billed and takes no more corrections. */
    private static final long ERASED_MILLIS = START_MILLIS + 45 * DAY_MILLIS;

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path directory;

    private final Random random = new Random(1);
    private final List<Price> prices = new ArrayList<>();
    private final Map<String, Long> expectedCents = new TreeMap<>();
    private int day;

    @Test
    void everyCustomersInvoicesAddUpToTheUsageAtThePriceOfItsTime() throws Exception {
        try (TestCluster host = new TestCluster(directory.resolve("kafka"));
                TestCluster cluster = new TestCluster(directory.resolve("job"))) {
            host.upCold(
                            "--job=balances",
                            "--workers=1",
                            "--spares=0",
                            "--partitions=1",
                            "--worker-heap=256m",
                            "--unflushed")
                    .succeeds();
            StockKafka kafka = new StockKafka(host.status().bootstrap());
            host.kill("w1");
            writeCustomers(kafka);
            cluster.upCold(
                            "--job=billing",
                            "--bootstrap=" + kafka.bootstrap(),
                            "--workers=1",
                            "--spares=1",
                            "--partitions=2",
                            "--worker-heap=256m")
                    .succeeds();
            try (KafkaProducer<byte[], byte[]> producer = kafka.producer()) {
                sendDays(producer, 35);
                cluster.run("rescale", 2).succeeds();
                sendDays(producer, 30);
                cluster.awaitStatus(status -> status.plan().finished());
                sendDays(producer, 25);
                cluster.kill(cluster.status().workers().stream()
                        .filter(worker -> worker.is(JobStatus.Role.ACTIVE))
                        .findFirst()
                        .orElseThrow()
                        .id());
                sendDays(producer, 25);
                closeAllMonths(producer);
            }

            await().atMost(Run.PATIENCE)
                    .untilAsserted(() -> assertThat(invoiced(kafka)).isEqualTo(expectedCents));
            assertThat(kafka.read(Billing.INVOICES.topic()))
                    .map(BillingIT::invoiceIn)
                    .anyMatch(Invoice::isCorrection);
            assertThat(kafka.read(Billing.BALANCES.topic()))
                    .filteredOn(record -> keyOf(record).equals(ERASED))
                    .last()
                    .matches(record -> record.value() == null);
            assertThat(kafka.read(Billing.REJECTS)).isEmpty();
        }
    }

    /** Their stamps are old, so they would be late in a job that had begun. */
    private static void writeCustomers(StockKafka kafka) throws Exception {
        try (Admin admin = kafka.admin();
                KafkaProducer<byte[], byte[]> producer = kafka.producer()) {
            Map<String, String> settings = Map.of("message.timestamp.after.max.ms", "120000", "retention.ms", "-1");
            admin.createTopics(List.of(new NewTopic(Billing.CUSTOMERS, 2, (short) 1).configs(settings)))
                    .all()
                    .get();
            sendCustomers(producer);
        }
    }

    private static void sendCustomers(KafkaProducer<byte[], byte[]> producer) {
        for (int customer = 0; customer < CUSTOMERS; customer++) {
            byte[] row = JsonCodec.of(Customer.class).encode(new Customer("r" + customer % 3, "basic"));
            producer.send(new ProducerRecord<>(Billing.CUSTOMERS, null, 0L, Codecs.STRING.encode("c" + customer), row));
        }
        producer.send(new ProducerRecord<byte[], byte[]>(
                Billing.CUSTOMERS, null, ERASED_MILLIS, Codecs.STRING.encode(ERASED), null));
    }

    /** Each day's price is acknowledged just before that day's usage is sent. */
    private void sendDays(KafkaProducer<byte[], byte[]> producer, int days) {
        for (int last = day + days; day < last; day++) {
            long dayMillis = START_MILLIS + day * DAY_MILLIS;
            prices.add(new Price(dayMillis, 1 + day));
            send(producer, Billing.TARIFFS.topic(), "basic", Billing.TARIFFS.valueCodec(), new Tariff(prices));
            producer.flush();
            for (int i = 0; i < USAGES_PER_DAY; i++) {
                long lateMillis = i % 10 == 0 ? random.nextLong(Math.min(day, 8) * DAY_MILLIS + 1) : 0;
                long millis = dayMillis + i * DAY_MILLIS / USAGES_PER_DAY - lateMillis;
                sendUsage(
                        producer,
                        new Usage(day + "/" + i, "c" + random.nextInt(CUSTOMERS), millis, 1 + random.nextInt(9)));
            }
        }
    }

    private void sendUsage(KafkaProducer<byte[], byte[]> producer, Usage usage) {
        String meter = "m" + random.nextInt(METERS);
        for (int copies = random.nextInt(20) == 0 ? 2 : 1; copies > 0; copies--) {
            send(producer, Billing.USAGE, meter, JsonCodec.of(Usage.class), usage);
        }
        YearMonth month = YearMonth.from(Instant.ofEpochMilli(usage.millis()).atZone(ZONE));
        if (!usage.customer().equals(ERASED) || month.getMonthValue() == 1) {
            long centsPerUnit = 1 + (usage.millis() - START_MILLIS) / DAY_MILLIS;
            expectedCents.merge(usage.customer() + " " + month, usage.quantity() * centsPerUnit, Long::sum);
        }
    }

    private static void closeAllMonths(KafkaProducer<byte[], byte[]> producer) {
        for (int meter = 0; meter < 20; meter++) {
            Usage usage = new Usage("last", "nobody", START_MILLIS + 200 * DAY_MILLIS, 1);
            send(producer, Billing.USAGE, "m" + meter, JsonCodec.of(Usage.class), usage);
        }
    }

    private static <V> void send(
            KafkaProducer<byte[], byte[]> producer, String topic, String key, Codec<V> codec, V value) {
        producer.send(new ProducerRecord<>(topic, Codecs.STRING.encode(key), codec.encode(value)));
    }

    private static Map<String, Long> invoiced(StockKafka kafka) {
        Map<String, Long> cents = new TreeMap<>();
        kafka.read(Billing.INVOICES.topic())
                .forEach(record -> cents.merge(
                        keyOf(record) + " " + invoiceIn(record).month(),
                        invoiceIn(record).dueCents(),
                        Long::sum));
        return cents;
    }

    private static Invoice invoiceIn(ConsumerRecord<byte[], byte[]> record) {
        return Billing.INVOICES.valueCodec().decode(record.value(), 0, record.value().length);
    }

    private static String keyOf(ConsumerRecord<byte[], byte[]> record) {
        return Codecs.STRING.decode(record.key(), 0, record.key().length);
    }
}
