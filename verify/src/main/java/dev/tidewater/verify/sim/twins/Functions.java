package dev.tidewater.verify.sim.twins;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.Context;
import dev.tidewater.api.MapSpec;
import dev.tidewater.api.Timer;
import dev.tidewater.api.Ttl;
import dev.tidewater.api.ValueSpec;
import dev.tidewater.api.flow.Flow;
import dev.tidewater.api.flow.KeyedFlow;
import dev.tidewater.api.flow.ProcessFunction;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;

/** The steps that are functions of a user's own, with their state and timers. */
final class Functions {
    private static final ValueSpec<String> PREVIOUS = new ValueSpec<>("previous", Codecs.STRING);
    private static final ValueSpec<Long> START = new ValueSpec<>("start", Codecs.LONG);
    private static final ValueSpec<Long> DUE = new ValueSpec<>("due", Codecs.LONG);
    private static final ValueSpec<Long> TOTAL = new ValueSpec<>("total", Codecs.LONG);
    private static final MapSpec<Long, Long> TOTALS = new MapSpec<>("totals", Codecs.LONG, Codecs.LONG);

    private Functions() {}

    static Flow<String, String> pass(String name, KeyedFlow<String, String> flow) {
        return flow.process(name, (_, text, _, out) -> out.accept(text));
    }

    static Flow<String, String> latenessFlag(String name, KeyedFlow<String, String> flow) {
        return flow.process(name, (_, text, context, out) -> out.accept(Step.flagged(text, context.isLateEvent())));
    }

    static Flow<String, String> expiringState(String name, KeyedFlow<String, String> flow) {
        ProcessFunction<String, String, String> recall = (_, text, context, out) -> {
            long slot = Step.slotOf(context.timestampMillis());
            long count = context.state(TOTALS).getOrDefault(slot, 0L);
            out.accept(Step.recalled(
                    text, Optional.ofNullable(context.state(PREVIOUS).get()), count));
            context.state(TOTALS).put(slot, count + 1);
            context.state(PREVIOUS).set(text);
        };
        Ttl ttl = Ttl.inEventTime(Step.LIFETIME);
        return flow.process(name, recall)
                .inStage(stage -> stage.expiring(PREVIOUS, ttl).expiring(TOTALS, ttl));
    }

    static Flow<String, String> windowByTimers(String name, KeyedFlow<String, String> flow) {
        return flow.process(name, new Windows()).inStage(stage -> stage.keeping(TOTALS));
    }

    static Flow<String, String> sessionByTimers(String name, KeyedFlow<String, String> flow) {
        return flow.inTimeOrder().process(name, new Sessions()).inStage(stage -> stage.keeping(START, DUE, TOTAL));
    }

    static Flow<String, String> watchdog(String name, int step, boolean raisesAlarms, KeyedFlow<String, String> flow) {
        return flow.process(name, new Watchdog(step, raisesAlarms))
                .inStage(stage -> stage.keeping(DUE, TOTAL).writing(Graph.SILENCES));
    }

    static Flow<String, String> reminder(String name, KeyedFlow<String, String> flow) {
        return flow.process(name, new Reminder());
    }

    /** Replaces the key's one timer. */
    private static void postpone(Timer timer, Context context) {
        Long dueMillis = context.state(DUE).get();
        if (dueMillis != null) {
            context.timers().cancel(new Timer(timer.domain(), dueMillis, timer.tag()));
        }
        context.state(DUE).set(timer.atMillis());
        context.timers().set(timer);
    }

    private static long totalIn(Context context) {
        return Objects.requireNonNullElse(context.state(TOTAL).get(), 0L);
    }

    private record Windows() implements ProcessFunction<String, String, String> {
        private static final long SIZE_MILLIS = Step.WINDOW.toMillis();

        @Override
        public void process(String key, String text, Context context, Consumer<String> out) {
            long startMillis = context.timestampMillis() / SIZE_MILLIS * SIZE_MILLIS;
            long sum = context.state(TOTALS).getOrDefault(startMillis, 0L) + Step.amountOf(text);
            context.state(TOTALS).put(startMillis, sum);
            context.timers().set(Timer.inEventTime(startMillis + SIZE_MILLIS - 1));
        }

        @Override
        public void onTimer(String key, Timer timer, Context context, Consumer<String> out) {
            long startMillis = timer.atMillis() + 1 - SIZE_MILLIS;
            out.accept(Step.total(startMillis, context.state(TOTALS).getOrDefault(startMillis, 0L)));
            context.state(TOTALS).remove(startMillis);
        }
    }

    private record Sessions() implements ProcessFunction<String, String, String> {
        @Override
        public void process(String key, String text, Context context, Consumer<String> out) {
            if (context.state(START).get() == null) {
                context.state(START).set(context.timestampMillis());
            }
            context.state(TOTAL).set(totalIn(context) + Step.amountOf(text));
            postpone(Timer.inEventTime(context.timestampMillis() + Step.GAP.toMillis() - 1), context);
        }

        @Override
        public void onTimer(String key, Timer timer, Context context, Consumer<String> out) {
            out.accept(Step.total(Objects.requireNonNull(context.state(START).get()), totalIn(context)));
            context.state(START).clear();
            context.state(TOTAL).clear();
        }
    }

    private record Reminder() implements ProcessFunction<String, String, String> {
        @Override
        public void process(String key, String text, Context context, Consumer<String> out) {
            context.timers()
                    .set(Timer.inEventTime(context.timestampMillis() + Step.GAP.toMillis())
                            .tagged(text));
            out.accept(text);
        }

        @Override
        public void onTimer(String key, Timer timer, Context context, Consumer<String> out) {
            out.accept(Step.reminded(timer.tag()));
        }
    }

    private record Watchdog(int step, boolean raisesAlarms) implements ProcessFunction<String, String, String> {
        @Override
        public void process(String key, String text, Context context, Consumer<String> out) {
            Long cancelledMillis = context.state(DUE).get();
            if (cancelledMillis != null) {
                context.emit(Graph.SILENCES, key, Silences.report(step, totalIn(context), cancelledMillis, false));
            }
            context.state(TOTAL).set(totalIn(context) + 1);
            postpone(Timer.inProcessingTime(context.timers().nowMillis() + Step.SILENCE.toMillis()), context);
            if (raisesAlarms) {
                // One in four is due at once.
                long dueMillis = context.timers().nowMillis() + Step.amountOf(text) % 4 * Step.GAP.toMillis();
                context.timers().set(Timer.inProcessingTime(dueMillis).tagged(Step.ALARM + text));
            }
            out.accept(text);
        }

        @Override
        public void onTimer(String key, Timer timer, Context context, Consumer<String> out) {
            if (timer.tag().startsWith(Step.ALARM)) {
                out.accept(timer.tag());
            } else {
                context.emit(Graph.SILENCES, key, Silences.report(step, totalIn(context), timer.atMillis(), true));
                context.state(DUE).clear();
            }
        }
    }
}
