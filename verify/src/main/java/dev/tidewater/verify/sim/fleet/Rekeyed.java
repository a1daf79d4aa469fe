package dev.tidewater.verify.sim.fleet;

import dev.tidewater.api.BroadcastTable;
import dev.tidewater.api.Codec;
import dev.tidewater.api.Codecs;
import dev.tidewater.api.EventTime;
import dev.tidewater.api.Job;
import dev.tidewater.api.Output;
import dev.tidewater.api.Stage;
import dev.tidewater.api.flow.Aggregate;
import dev.tidewater.api.flow.Flow;
import dev.tidewater.api.flow.KeyedFlow;
import dev.tidewater.api.flow.Pipeline;
import dev.tidewater.api.flow.Windows;
import java.nio.ByteBuffer;
import java.time.Duration;

/**
 * A fleet's job with a {@code keyBy}, and its rate. Every event of a meter goes to an account that follows from its number, so every
 * sender writes every partition. The account answers it with the same bytes.
 *
 * @param steadyEvents simulated brokers keep every record on the heap, so a steady stage ends after so many events, or else after ten seconds
 */
public record Rekeyed(Shape shape, int eventsPerSecond, int steadyEvents) {
    static final String INPUT = "readings";
    static final Output<Long, Reading> ANSWERS = Output.appends("answers", Codecs.LONG, Reading.CODEC);

    /** An account's window, as its start and its count. */
    static final Output<Long, String> WINDOWS = Output.appends("windows", Codecs.LONG, Codecs.STRING);

    static final long WINDOW_MILLIS = 1_000;

    private static final BroadcastTable<Long, Long> TARIFFS = new BroadcastTable<>("tariffs", Codecs.LONG, Codecs.LONG);

    public Rekeyed(Shape shape, int eventsPerSecond) {
        this(shape, eventsPerSecond, 3_000_000);
    }

    /** What the accounts' stage does besides. */
    public enum Shape {
        /** Nothing. */
        KEYBY,
        /** It counts each account's events in windows of a second, in event time. */
        WINDOWS,
        /** It looks each event up in a broadcast table that never changes. */
        LOOKUP
    }

    /** @param number counts the events of this meter and account */
    record Reading(int meter, int account, int number, long sentMillis) {
        static final Codec<Reading> CODEC = new Codec<>() {
            @Override
            public byte[] encode(Reading reading) {
                return ByteBuffer.allocate(3 * Integer.BYTES + Long.BYTES)
                        .putInt(reading.meter)
                        .putInt(reading.account)
                        .putInt(reading.number)
                        .putLong(reading.sentMillis)
                        .array();
            }

            @Override
            public Reading decode(byte[] bytes, int offset, int length) {
                ByteBuffer in = ByteBuffer.wrap(bytes, offset, length);
                return new Reading(in.getInt(), in.getInt(), in.getInt(), in.getLong());
            }
        };
    }

    Job job() {
        Pipeline pipeline = new Pipeline();
        Stage.Builder<Long, Reading> source = Job.reading(INPUT, Codecs.LONG, Reading.CODEC);
        if (shape == Shape.WINDOWS) {
            source.eventTime(EventTime.of(Reading::sentMillis, Duration.ZERO).lateTo("late"));
        }
        KeyedFlow<Long, Reading> accounts =
                pipeline.from(source).keyBy(reading -> (long) reading.account(), Codecs.LONG, Reading.CODEC);
        Flow<Long, Reading> answers = accounts.reduce("accounts", (_, next) -> next);
        switch (shape) {
            case KEYBY -> answers.to(ANSWERS);
            case LOOKUP ->
                answers.join(TARIFFS, _ -> 0L, (reading, _) -> reading).to(ANSWERS);
            case WINDOWS -> {
                answers.to(ANSWERS);
                answers.chained()
                        .window(Windows.tumbling(Duration.ofMillis(WINDOW_MILLIS)))
                        .aggregate("seconds", Aggregate.count())
                        .map(window -> window.startMillis() + " " + window.value())
                        .to(WINDOWS);
            }
        }
        return pipeline.job();
    }
}
