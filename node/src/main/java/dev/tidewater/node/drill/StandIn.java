package dev.tidewater.node.drill;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.Context;
import dev.tidewater.api.EventTime;
import dev.tidewater.api.Job;
import dev.tidewater.api.ListSpec;
import dev.tidewater.api.MapSpec;
import dev.tidewater.api.MapState;
import dev.tidewater.api.Output;
import dev.tidewater.api.Service;
import dev.tidewater.api.ServiceException;
import dev.tidewater.api.Stage;
import dev.tidewater.api.Timer;
import dev.tidewater.api.ValueSpec;
import dev.tidewater.engine.port.OutputRecords.Entry;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * A stage that every drill runs, with the job or without. A few seconds of input against empty state never show the engine a
 * long map or a parked call, and a move begins with both. So this stage has keys with long maps, and calls a service.
 */
final class StandIn {
    static final String INPUT = "tidewater-stand-in";

    private static final String REJECTS = INPUT + "-rejects";
    private static final int KEYS = 8000;
    private static final int LARGE_KEYS = 40;
    private static final int LARGE_ENTRIES = 3000;
    private static final int ENTRIES_AT_ONCE = 100;
    private static final ValueSpec<Long> COUNT = new ValueSpec<>("count", Codecs.LONG);
    private static final MapSpec<Long, Long> RECENT = new MapSpec<>("recent", Codecs.LONG, Codecs.LONG);
    private static final ListSpec<Long> PENDING = new ListSpec<>("pending", Codecs.LONG);
    private static final Output<Long, Long> COUNTS = Output.upserts(INPUT + "-counts", Codecs.LONG, Codecs.LONG);
    private static final Output<Long, Long> SUMS = Output.appends(INPUT + "-sums", Codecs.LONG, Codecs.LONG);
    private static final Service<Long, Long> ECHO = Service.of(INPUT, number -> number);

    private StandIn() {}

    static Job job() {
        return Job.reading(INPUT, Codecs.LONG, Codecs.LONG)
                .eventTime(EventTime.<Long>of(millis -> millis, Duration.ofSeconds(1))
                        .allowingFutureTimes())
                .writing(COUNTS, SUMS)
                .deadLetters(REJECTS)
                .onTimer((key, _, context) -> {
                    context.emit(SUMS, key, (long) context.state(PENDING).get().size());
                    context.state(PENDING).clear();
                })
                .process(StandIn::process);
    }

    /** A job as a drill runs it, followed by this stage. */
    static Job beside(Job job) {
        return new Job(Stream.concat(
                        job.stages().stream().<Stage<?, ?>>map(stage -> stage.forWarmUp(REJECTS)),
                        job().stages().stream())
                .toList());
    }

    static Entry event(long number, long millis) {
        long key = number % 16 == 0 ? number / 16 % LARGE_KEYS : number * 7919 % KEYS;
        return new Entry(Codecs.LONG.encode(key), Codecs.LONG.encode(millis), List.of());
    }

    private static void process(Long key, Long millis, Context context) {
        long seen = context.state(COUNT).orElse(0L) + 1;
        context.state(COUNT).set(seen);
        MapState<Long, Long> recent = context.state(RECENT);
        long kept = key < LARGE_KEYS ? LARGE_ENTRIES : 16;
        if (key < LARGE_KEYS && seen * ENTRIES_AT_ONCE <= kept) {
            for (long i = 0; i < ENTRIES_AT_ONCE; i++) {
                recent.put(-seen * ENTRIES_AT_ONCE + i, millis);
            }
        }
        long slot = seen / 2;
        recent.put(slot, recent.getOrDefault(slot, 0L) + recent.getOrDefault(slot - kept / 4, millis));
        for (Map.Entry<Long, Long> old : recent.entries(slot - kept - 1, slot - kept)) {
            recent.remove(old.getKey());
        }
        long turn = key + seen;
        if (turn % 64 == 0) {
            context.emit(SUMS, key, (long) recent.entries().size());
        } else if (turn % 64 == 1) {
            context.state(PENDING).add(millis);
            context.timers().set(Timer.inEventTime(millis + 1000));
        } else if (turn % 128 == 2) {
            ask(key, context);
        }
        context.emit(COUNTS, key, seen);
    }

    private static void ask(Long key, Context context) {
        try {
            context.emit(SUMS, key, context.call(ECHO, key));
        } catch (ServiceException stubbed) {
            context.emit(SUMS, key, 0L);
        }
    }
}
