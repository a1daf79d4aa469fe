package dev.tidewater.peers.flink;

import dev.tidewater.api.Context;
import dev.tidewater.examples.metering.Charge;
import dev.tidewater.examples.metering.MeteringAccounts;
import dev.tidewater.peers.job.MeteringJob;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.Map;
import org.apache.flink.api.common.functions.OpenContext;
import org.apache.flink.api.common.state.ValueStateDescriptor;
import org.apache.flink.util.Collector;
import org.apache.kafka.clients.producer.ProducerRecord;
import static org.apache.flink.api.common.typeinfo.PrimitiveArrayTypeInfo.BYTE_PRIMITIVE_ARRAY_TYPE_INFO;
import org.apache.flink.streaming.api.functions.KeyedProcessFunction;
import org.apache.flink.api.common.state.ValueState;
import dev.tidewater.examples.metering.Account;

/** The second stage, for RocksDB. Accounts are cached on the heap as objects, so a reading costs one put. */
@SuppressWarnings("NullAway.Init") // Flink calls open() first.
final class Accounts extends KeyedProcessFunction<String, Input, ProducerRecord<byte[], byte[]>> {
    private transient ValueState<byte[]> stored;

    /** Never stale: an account changes owner only by a restart, which opens a new function. */
    private transient Map<String, Account> cached;

    @Override
    public void open(OpenContext context) {
        cached = new HashMap<>();
        stored = getRuntimeContext().getState(new ValueStateDescriptor<>("account", BYTE_PRIMITIVE_ARRAY_TYPE_INFO));
    }

    @Override
    public void processElement(Input input, Context context, Collector<ProducerRecord<byte[], byte[]>> out)
            throws IOException {
        Charge charge = input.charge();
        Account account = load(context.getCurrentKey());
        if (account.add(charge)) {
            context.timerService().registerEventTimeTimer(charge.endOfHour());
        }
        stored.update(Account.CODEC.encode(account));
        out.collect(new ProducerRecord<>(MeteringAccounts.ACCOUNTS.topic(), bytesOf(context.getCurrentKey()), account.result()));
    }

    @Override
    public void onTimer(long millis, OnTimerContext context, Collector<ProducerRecord<byte[], byte[]>> out)
            throws IOException {
        Account account = load(context.getCurrentKey());
        for (byte[] hour : account.closeHoursThrough(millis)) {
            out.collect(new ProducerRecord<>(MeteringAccounts.HOURS.topic(), bytesOf(context.getCurrentKey()), hour));
        }
        stored.update(Account.CODEC.encode(account));
    }

    private Account load(String id) throws IOException {
        Account account = cached.get(id);
        if (account == null) {
            account = MeteringJob.accountOf(stored.value());
            Meters.remember(cached, id, account);
        }
        return account;
    }

    private static byte[] bytesOf(String id) {
        return id.getBytes(StandardCharsets.ISO_8859_1);
    }
}
