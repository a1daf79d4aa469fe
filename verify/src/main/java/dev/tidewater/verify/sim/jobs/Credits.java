package dev.tidewater.verify.sim.jobs;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.Context;
import dev.tidewater.api.Job;
import dev.tidewater.api.KeyState;
import dev.tidewater.api.MapSpec;
import dev.tidewater.api.MendContext;
import dev.tidewater.api.Output;
import dev.tidewater.api.Partitioner;
import dev.tidewater.api.Timer;
import dev.tidewater.api.Ttl;
import dev.tidewater.api.ValueSpec;
import java.time.Duration;
import java.util.Objects;
import java.util.TreeMap;

/**
 * A job whose state an operator mends. Its numbers count in a small circle, so they often change and change back. Some of its events call a
 * service or set a timer, and each call and each mend publishes all of its key's state.
 */
public final class Credits {
    /** The name of a call or a mend, a semicolon, and the key's cells after it. */
    public static final Output<String, String> LINES = Output.appends("answers", Codecs.STRING, Codecs.STRING);

    public static final ValueSpec<Long> BALANCE = new ValueSpec<>("balance", Codecs.LONG);
    public static final MapSpec<Long, Long> SLOTS = new MapSpec<>("slots", Codecs.LONG, Codecs.LONG);

    /** It has a time to live, which no run outlasts. */
    public static final ValueSpec<Long> LEASED = new ValueSpec<>("leased", Codecs.LONG);

    public static final int CIRCLE = 3;
    public static final int SLOT_COUNT = 3;
    public static final String TIMER = "t";

    private Credits() {}

    /** An event's value is its id. */
    public static Job job(Partitioner partitioner) {
        return Job.reading(Ledger.INPUT, Codecs.STRING, Codecs.LONG)
                .partitionedBy(partitioner)
                .keeping(BALANCE, SLOTS)
                .expiring(LEASED, Ttl.inProcessingTime(Duration.ofDays(1000)))
                .writing(LINES)
                .onTimer(Credits::onTimer)
                .afterMend((String key, MendContext mend) -> mend.emit(LINES, key, mend.id() + ";" + cellsOf(mend)))
                .process(Credits::take);
    }

    public static long next(long number) {
        return (number + 1) % CIRCLE;
    }

    public static boolean setsTimer(long id) {
        return id % 7 == 0;
    }

    public static String cellOfSlot(long slot) {
        return SLOTS.name() + slot;
    }

    private static void take(String key, long id, Context context) {
        long balance = context.state(BALANCE).orElse(0L);
        if (id % 4 == 0) {
            Lookups.ask(context, key, String.valueOf(id), id, balance, 0);
        }
        context.state(BALANCE).set(next(balance));
        long slot = id % SLOT_COUNT;
        context.state(SLOTS).put(slot, next(context.state(SLOTS).getOrDefault(slot, 0L)));
        context.state(LEASED).set(next(context.state(LEASED).orElse(0L)));
        if (setsTimer(id)) {
            context.timers()
                    .set(Timer.inProcessingTime(context.timers().nowMillis() + id % 200)
                            .tagged(TIMER + id));
        }
        context.emit(LINES, key, id + ";" + cellsOf(context));
    }

    private static void onTimer(String key, Timer timer, Context context) {
        context.state(BALANCE).set(next(context.state(BALANCE).orElse(0L)));
        context.emit(LINES, key, timer.tag() + ";" + cellsOf(context));
    }

    private static String cellsOf(KeyState state) {
        TreeMap<String, Long> cells = new TreeMap<>();
        cells.put(BALANCE.name(), state.state(BALANCE).get());
        cells.put(LEASED.name(), state.state(LEASED).get());
        cells.values().removeIf(Objects::isNull);
        state.state(SLOTS).entries().forEach(entry -> cells.put(cellOfSlot(entry.getKey()), entry.getValue()));
        return cells.toString();
    }
}
