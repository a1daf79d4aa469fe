package dev.tidewater.verify.sim.jobs;

import dev.tidewater.api.Codec;
import dev.tidewater.api.Codecs;
import dev.tidewater.api.Context;
import dev.tidewater.api.EventTime;
import dev.tidewater.api.Job;
import dev.tidewater.api.MapSpec;
import dev.tidewater.api.Output;
import dev.tidewater.api.Partitioner;
import dev.tidewater.api.Timer;
import dev.tidewater.api.ValueSpec;
import dev.tidewater.engine.port.Partition;
import java.time.Duration;
import java.util.function.BooleanSupplier;

/**
 * A job that uses all that the engine knows of time. Its outputs are text. Some of its calls of every kind wait for a service.
 *
 * <pre>
 * calls (keyed; sets, cancels and chains timers) ─┬─► windows (by group) ──► totals (by window)
 * tips (not keyed; only passes events on) ────────┘
 * </pre>
 */
public final class Alarms {
    public static final String CALLS = Ledger.INPUT;
    public static final String TIPS = "tips";
    public static final String LATE_CALLS = "late-calls";
    public static final String LATE_TIPS = "late-tips";

    /** A key's events and event-time timers, each with a count of those before it. */
    public static final Output<String, String> DIARY = Output.appends("diary", Codecs.STRING, Codecs.STRING);

    public static final Output<String, String> REMINDERS = Output.appends("reminders", Codecs.STRING, Codecs.STRING);
    public static final Output<String, String> WINDOWS = Output.appends("windows", Codecs.STRING, Codecs.STRING);
    public static final Output<String, String> TOTALS = Output.appends("totals", Codecs.STRING, Codecs.STRING);

    /** Says what a later stage should never have seen. */
    public static final Output<String, String> COMPLAINTS = Output.appends("complaints", Codecs.STRING, Codecs.STRING);

    /** The tag of a timer that sets another. */
    public static final String SNOOZE = "snooze";

    static final long SNOOZE_MILLIS = 70;

    /** A reminder sends this and its key to the next stage, which only checks that it is not late. */
    public static final String NUDGE = "nudge ";

    private static final String BACKSTOP = "backstop ";

    /** Begins what stands for the key in a request of the stage that has no keys. */
    public static final String TIP = "tip ";

    private static final Output<String, String> BY_GROUP = Output.internal("by-group", Codecs.STRING, Codecs.STRING);
    private static final Output<String, Long> BY_WINDOW = Output.internal("by-window", Codecs.STRING, Codecs.LONG);
    private static final ValueSpec<Long> LINES = new ValueSpec<>("lines", Codecs.LONG);
    private static final ValueSpec<Long> TURNS = new ValueSpec<>("turns", Codecs.LONG);
    private static final ValueSpec<Long> WATERMARK = new ValueSpec<>("watermark", Codecs.LONG);
    private static final ValueSpec<Long> TOTAL = new ValueSpec<>("total", Codecs.LONG);
    private static final MapSpec<Long, Long> SUMS = new MapSpec<>("sums", Codecs.LONG, Codecs.LONG);
    private static final MapSpec<String, Long> LATEST = new MapSpec<>("latest", Codecs.STRING, Codecs.LONG);

    /** What an event asks for, besides being counted in its group's window. */
    public enum Wish {
        NOTHING,
        SET,
        CANCEL,
        REMIND
    }

    /** @param id unique, and rising from each event to the next */
    public record Call(long id, long millis, String group, Wish wish, long dueMillis, String tag) {
        public static final Codec<Call> CODEC = new Codec<>() {
            @Override
            public byte[] encode(Call call) {
                return Codecs.STRING.encode(call.id + "," + call.millis + "," + call.group + "," + call.wish + ","
                        + call.dueMillis + "," + call.tag);
            }

            @Override
            public Call decode(byte[] bytes, int offset, int length) {
                String[] parts = Codecs.STRING.decode(bytes, offset, length).split(",", -1);
                return new Call(
                        Long.parseLong(parts[0]),
                        Long.parseLong(parts[1]),
                        parts[2],
                        Wish.valueOf(parts[3]),
                        Long.parseLong(parts[4]),
                        parts[5]);
            }
        };
    }

    /** A call as the input acknowledged it. */
    public record Sent(Partition partition, long wallMillis, String key, Call call) {}

    /** @param idleMillis 0 if partitions are never taken to be idle */
    public record Timing(long latenessMillis, long idleMillis, long windowMillis) {
        long windowEnd(long millis) {
            return millis - Math.floorMod(millis, windowMillis) + windowMillis - 1;
        }

        private EventTime<Call> eventTime(String lateTopic) {
            EventTime<Call> time = EventTime.of(Call::millis, Duration.ofMillis(latenessMillis))
                    .allowingFutureTimes()
                    .lateTo(lateTopic);
            return idleMillis == 0 ? time : time.idleAfter(Duration.ofMillis(idleMillis));
        }
    }

    private Alarms() {}

    /** @param broken whether timers throw for now, which holds their range */
    public static Job job(Timing timing, Partitioner partitioner, BooleanSupplier broken) {
        return Job.reading(CALLS, Codecs.STRING, Call.CODEC)
                .partitionedBy(partitioner)
                .eventTime(timing.eventTime(LATE_CALLS))
                .writing(DIARY, REMINDERS, BY_GROUP, COMPLAINTS)
                .onTimer((key, timer, context) -> {
                    ring(key, timer, context);
                    if (broken.getAsBoolean()) {
                        throw new IllegalStateException("the job is broken for now");
                    }
                })
                .process(Alarms::take)
                .then(Job.reading(TIPS, Codecs.STRING, Call.CODEC)
                        .partitionedBy(Partitioner.NONE)
                        .eventTime(timing.eventTime(LATE_TIPS))
                        .writing(BY_GROUP)
                        .process((_, tip, context) -> passOn(tip, context)))
                .then(Job.reading(BY_GROUP)
                        .writing(WINDOWS, BY_WINDOW, COMPLAINTS)
                        .onTimer(Alarms::closeWindow)
                        .process((group, text, context) -> count(group, text, timing, context)))
                .then(Job.reading(BY_WINDOW)
                        .writing(TOTALS, COMPLAINTS)
                        .onTimer(Alarms::closeTotal)
                        .process(Alarms::total));
    }

    private static void take(String key, Call call, Context context) {
        note(key, "call " + call.id(), requestsOf(call.id()), context);
        context.emit(BY_GROUP, call.group(), key + " " + call.id());
        switch (call.wish()) {
            case NOTHING -> {}
            case SET -> context.timers().set(Timer.inEventTime(call.dueMillis()).tagged(call.tag()));
            case CANCEL ->
                context.timers().cancel(Timer.inEventTime(call.dueMillis()).tagged(call.tag()));
            case REMIND -> {
                Timer reminder = Timer.inProcessingTime(call.dueMillis()).tagged(Long.toString(call.id()));
                context.timers().set(reminder);
                context.timers().set(backstopOf(reminder));
            }
        }
    }

    /** It never fires, since its reminder cancels it. By then it has often been started ahead of its turn. */
    private static Timer backstopOf(Timer reminder) {
        return Timer.inProcessingTime(reminder.atMillis() + 1).tagged(BACKSTOP + reminder.tag());
    }

    private static void passOn(Call tip, Context context) {
        if (requestsOf(tip.id()) > 0) {
            Lookups.ask(context, TIP + tip.id(), "tip", 0, 0, 0);
        }
        context.emit(BY_GROUP, tip.group(), tip.tag() + " " + tip.id());
    }

    private static void ring(String key, Timer timer, Context context) {
        if (timer.tag().startsWith(BACKSTOP)) {
            context.emit(COMPLAINTS, key, timer + " fired though it was cancelled");
            return;
        }
        if (timer.domain() == Timer.Domain.PROCESSING_TIME) {
            context.timers().cancel(backstopOf(timer));
            boolean early = context.timers().nowMillis() < timer.atMillis();
            context.emit(REMINDERS, key, early ? "too early" : timer.tag());
            takeTurn(key, "reminder " + timer.tag(), 0, 1 + Long.parseLong(timer.tag()) % 2, context);
            context.emit(BY_GROUP, "", NUDGE + key);
            return;
        }
        note(
                key,
                "timer " + timer.atMillis() + " " + timer.tag(),
                requestsOf(timer.atMillis() / 10 + timer.tag().length()),
                context);
        if (timer.tag().startsWith(SNOOZE)) {
            context.timers()
                    .set(Timer.inEventTime(timer.atMillis() + SNOOZE_MILLIS)
                            .tagged(timer.tag().substring(SNOOZE.length())));
        }
    }

    private static void note(String key, String what, long requests, Context context) {
        long line = context.state(LINES).orElse(0L) + 1;
        context.state(LINES).set(line);
        context.emit(DIARY, key, line + ": " + what);
        takeTurn(key, line + ": " + what, line, requests, context);
    }

    private static long requestsOf(long number) {
        return Math.max(0, Math.floorMod(number, 7) - 4);
    }

    private static void takeTurn(String key, String call, long line, long requests, Context context) {
        long turn = context.state(TURNS).orElse(0L);
        context.state(TURNS).set(turn + 1);
        int step = 0;
        for (int i = 0; i < requests; i++) {
            step = Lookups.ask(context, key, call, turn, line, step);
        }
        long watermark = context.timers().watermarkMillis();
        long before = context.state(WATERMARK).orElse(Long.MIN_VALUE);
        if (watermark < before) {
            context.emit(COMPLAINTS, key, "the watermark went back from " + before + " to " + watermark);
        }
        context.state(WATERMARK).set(watermark);
    }

    private static void count(String group, String text, Timing timing, Context context) {
        complainIfLate(group, context);
        if (text.startsWith(NUDGE)) {
            return;
        }
        String origin = text.substring(0, text.indexOf(' '));
        long id = Long.parseLong(text.substring(origin.length() + 1));
        if (context.state(LATEST).getOrDefault(origin, 0L) >= id) {
            context.emit(COMPLAINTS, group, text + " is repeated or out of order");
        }
        context.state(LATEST).put(origin, id);
        long end = timing.windowEnd(context.timestampMillis());
        context.state(SUMS).put(end, context.state(SUMS).getOrDefault(end, 0L) + id);
        context.timers().set(Timer.inEventTime(end));
    }

    private static void closeWindow(String group, Timer timer, Context context) {
        long sum = context.state(SUMS).getOrDefault(timer.atMillis(), -1L);
        context.state(SUMS).remove(timer.atMillis());
        context.emit(WINDOWS, group, timer.atMillis() + " " + sum);
        context.emit(BY_WINDOW, Long.toString(timer.atMillis()), sum);
    }

    private static void total(String window, long sum, Context context) {
        complainIfLate(window, context);
        context.state(TOTAL).set(context.state(TOTAL).orElse(0L) + sum);
        context.timers().set(Timer.inEventTime(context.timestampMillis()));
    }

    private static void closeTotal(String window, Timer timer, Context context) {
        context.emit(
                TOTALS, window, timer.atMillis() + " " + context.state(TOTAL).orElse(-1L));
        context.state(TOTAL).clear();
    }

    private static void complainIfLate(String key, Context context) {
        if (context.timestampMillis() <= context.timers().watermarkMillis()) {
            context.emit(COMPLAINTS, key, "a record of " + context.timestampMillis() + " came after the watermark");
        }
    }
}
