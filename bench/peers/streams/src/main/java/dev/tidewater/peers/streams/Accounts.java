package dev.tidewater.peers.streams;

import dev.tidewater.examples.metering.Charge;
import dev.tidewater.examples.metering.MeteringAccounts;
import dev.tidewater.peers.job.MeteringJob;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.serialization.Serdes;
import org.apache.kafka.common.utils.Bytes;
import org.apache.kafka.streams.Topology;
import org.apache.kafka.streams.processor.api.ProcessorContext;
import org.apache.kafka.streams.state.KeyValueIterator;
import org.apache.kafka.streams.state.KeyValueStore;
import dev.tidewater.examples.metering.Account;
import org.apache.kafka.streams.processor.api.Processor;
import org.apache.kafka.streams.processor.api.Record;
import org.apache.kafka.streams.KeyValue;

/**
 * The second stage, which reads the topic that the first has written. Streams has neither watermarks nor timers, so a task closes its
 * hours by the latest time that it has seen, with one pass over its accounts.
 */
@SuppressWarnings("NullAway.Init") // Streams calls init() first.
final class Accounts implements Processor<byte[], byte[], byte[], byte[]> {
    private static final String NAME = "totals";
    private static final String STORE = "accounts";

    private final Map<Bytes, Record<byte[], byte[]>> latestResults = new HashMap<>();
    private ProcessorContext<byte[], byte[]> context;
    private KeyValueStore<Bytes, byte[]> accounts;
    private long closedHours;

    static void addTo(Topology topology) {
        var bytes = Serdes.ByteArray();
        topology.addSource("rekeyed", bytes.deserializer(), bytes.deserializer(), MeteringAccounts.CHARGES.topic())
                .addProcessor(NAME, Accounts::new, "rekeyed")
                .addStateStore(Meters.store(STORE).withCachingEnabled(), NAME);
        for (String topic : MeteringJob.ACCOUNT_TOPICS) {
            topology.addSink(topic, topic, bytes.serializer(), bytes.serializer(), NAME);
        }
    }

    @Override
    public void init(ProcessorContext<byte[], byte[]> context) {
        this.context = context;
        accounts = context.getStateStore(STORE);
        Meters.forwardResultsOnFlush(context, accounts, latestResults, MeteringAccounts.ACCOUNTS.topic());
    }

    @Override
    public void process(Record<byte[], byte[]> record) {
        Charge charge = Charge.CODEC.decode(record.value(), 0, record.value().length);
        Bytes id = Bytes.wrap(record.key());
        Account account = MeteringJob.accountOf(accounts.get(id));
        account.add(charge);
        latestResults.put(id, record.withValue(account.result()));
        accounts.put(id, Account.CODEC.encode(account));
        long hours = (charge.ts() - MeteringAccounts.LATENESS.toMillis()) / Charge.HOUR_MILLIS;
        if (hours > closedHours) {
            closedHours = hours;
            closeHours(record.timestamp());
        }
    }

    private void closeHours(long stampMillis) {
        List<KeyValue<Bytes, byte[]>> all = new ArrayList<>();
        try (KeyValueIterator<Bytes, byte[]> scan = accounts.all()) {
            scan.forEachRemaining(all::add);
        }
        for (KeyValue<Bytes, byte[]> stored : all) {
            Account account = MeteringJob.accountOf(stored.value);
            List<byte[]> hours = account.closeHoursThrough(closedHours * Charge.HOUR_MILLIS - 1);
            for (byte[] hour : hours) {
                context.forward(new Record<>(stored.key.get(), hour, stampMillis), MeteringAccounts.HOURS.topic());
            }
            if (!hours.isEmpty()) {
                accounts.put(stored.key, Account.CODEC.encode(account));
            }
        }
    }
}
