package dev.tidewater.peers.job;

import dev.tidewater.examples.metering.MeteringAccounts;
import dev.tidewater.api.BadRecordException;
import dev.tidewater.api.Codecs;
import dev.tidewater.api.Job;
import dev.tidewater.api.Output;
import dev.tidewater.api.Stage;
import dev.tidewater.examples.metering.Account;
import dev.tidewater.examples.metering.Metering;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.utils.Utils;
import org.jspecify.annotations.Nullable;

/** The metering example as a pure function, from a record and stored bytes to effects. */
public final class MeteringJob {
    private static final Job JOB = new Metering().jobWith(Map.of());

    private static final Stage<?, ?> STAGE = JOB.stages().getFirst();
private static final Stage<?, ?> CHARGING_STAGE = new MeteringAccounts().jobWith(Map.of()).stages().getFirst();

    public static final String INPUT_TOPIC = STAGE.input();
    public static final List<String> OUTPUT_TOPICS = JOB.outputTopics();

/** The outputs of the second stage, if the job has that. */
public static final List<String> ACCOUNT_TOPICS = List.of(MeteringAccounts.ACCOUNTS.topic(), MeteringAccounts.HOURS.topic());

    /** The output whose readers want only a meter's latest record. */
    public static final String UPSERT_TOPIC = JOB.outputs().stream()
            .filter(Output::upserts)
            .findFirst()
            .orElseThrow()
            .topic();

    private final int partitions;

    private final Stage<?, ?> stage;

/** @param hasAccounts whether a reading also gives a record for {@link MeteringAccounts#CHARGES} */
public MeteringJob(int partitions, boolean hasAccounts) { this.partitions = partitions;
this.stage = hasAccounts ? CHARGING_STAGE : STAGE; }

public static Account accountOf(byte @Nullable [] stored) {
return stored == null ? new Account() : Account.CODEC.decode(stored, 0, stored.length);
}

    public Effects apply(byte @Nullable [] key, byte @Nullable [] value, int partition, long offset, Stored stored)
            throws Exception {
        try {
            if (key == null || value == null) {
                throw new BadRecordException("the record needs both a key and a value");
            }
            if (Utils.toPositive(Utils.murmur2(key)) % partitions != partition) {
                throw new BadRecordException("the key belongs in another partition");
            }
            return call(stage, key, value, stored);
        } catch (BadRecordException e) {
            var reject = new ProducerRecord<>(Objects.requireNonNull(STAGE.deadLetterTopic()), key, value);
            reject.headers()
                    .add("reason", Codecs.STRING.encode(String.valueOf(e.getMessage())))
                    .add("partition", Codecs.STRING.encode(Integer.toString(partition)))
                    .add("offset", Codecs.STRING.encode(Long.toString(offset)));
            return new Effects(null, Map.of(), List.of(reject));
        }
    }

    private static <K, V> Effects call(Stage<K, V> job, byte[] key, byte[] value, Stored stored) throws Exception {
        K meter = job.keyCodec().decode(key, 0, key.length);
        V event = job.valueCodec().decode(value, 0, value.length);
        Call call = new Call(key, stored);
        job.function().process(meter, event, call);
        return call.effects();
    }
}
