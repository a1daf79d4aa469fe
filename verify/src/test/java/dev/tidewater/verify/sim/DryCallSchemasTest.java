package dev.tidewater.verify.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.BadRecordException;
import dev.tidewater.api.BroadcastTable;
import dev.tidewater.api.Codec;
import dev.tidewater.api.Codecs;
import dev.tidewater.api.EventTime;
import dev.tidewater.api.Job;
import dev.tidewater.api.UnknownSchemaException;
import dev.tidewater.engine.port.OutputRecords.Entry;
import dev.tidewater.engine.protocol.Command;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A value is an event's time, and the function rejects the events of a key that a broadcast table has banned. */
class DryCallSchemasTest extends StagedCounts {
    private static final String TABLE = "bans";
    private static final int KEYS = 10;

    private final AtomicBoolean isRegistryDown;

    DryCallSchemasTest() {
        AtomicBoolean isDown = new AtomicBoolean();
        super(banning(isDown));
        isRegistryDown = isDown;
    }

    private static Job banning(AtomicBoolean isRegistryDown) {
        Codec<String> inRegistry = new Codec<>() {
            @Override
            public byte[] encode(String text) {
                return Codecs.STRING.encode(text);
            }

            @Override
            public String decode(byte[] bytes, int offset, int length) {
                if (isRegistryDown.get()) {
                    throw UnknownSchemaException.pending("the registry is down");
                }
                return Codecs.STRING.decode(bytes, offset, length);
            }
        };
        BroadcastTable<String, String> bans = new BroadcastTable<>(TABLE, Codecs.STRING, inRegistry);
        return Job.reading(INPUT, Codecs.STRING, Codecs.STRING)
                .eventTime(EventTime.<String>of(Long::parseLong, Duration.ZERO).lateTo("late"))
                .readingBroadcast(bans)
                .writing(COUNTS)
                .deadLetters(REJECTS)
                .process((key, _, context) -> {
                    if (context.rows(bans).get(key).isPresent()) {
                        throw new BadRecordException("its sender is banned");
                    }
                    context.emit(COUNTS, key, context.timestampMillis());
                });
    }

    /** A leap is judged as it is read, and a smaller step when somebody asks. */
    @ParameterizedTest
    @ValueSource(longs = {2_000, 10_000_000_000L})
    void aRejectedRecordMakesNoEventLateThoughTheSchemaOfTheRowThatRejectsItWasPending(long rejectedMillis) {
        startOneWorker();
        cluster.ensureWorkers(2);
        pass(15);
        operator.client().command(new Command.Rescale(2), _ -> {});
        pass(10);
        send("sound", "1000");
        pass(5);
        isRegistryDown.set(true);
        Entry ban = new Entry(Codecs.STRING.encode("banned"), Codecs.STRING.encode("yes"), List.of());
        only(TABLE).produce(List.of(ban), world.timeline().wallMillis(), 0);
        pass(1);
        send("banned", "" + rejectedMillis);
        // Some of these are of the partition's other range, which judges the banned record by a dry call.
        IntStream.range(0, KEYS).forEach(key -> send("k" + key, "1500"));
        pass(20);
        assertThat(problems().toString()).contains("the registry is down");

        isRegistryDown.set(false);
        pass(20);

        assertThat(counts()).hasSize(1 + KEYS).containsOnly(1000L, 1500L);
        assertThat(problems()).isEmpty();
    }
}
