package dev.tidewater.verify.chaos.shop;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.Context;
import dev.tidewater.api.MapSpec;
import dev.tidewater.api.Output;
import dev.tidewater.api.Timer;
import dev.tidewater.api.ValueSpec;
import dev.tidewater.api.flow.ProcessFunction;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Takes a step for each of a customer's orders and event-time timers, so that the digest shows where a timer fired. An
 * order's amount chooses what else it does: set a timer, in the future or the past, cancel one, or ask for a reminder.
 */
record Ledger(int version, Output<String, String> steps, Output<String, String> reminders)
        implements ProcessFunction<String, Sale, Sale> {
    /** The amount of each timer that is set, by its time and tag; and the step, so that a read of this map can be dated. */
    static final MapSpec<String, Long> PENDING = new MapSpec<>("pending", Codecs.STRING, Codecs.LONG);

    private static final String PAST = "past";

    ValueSpec<String> account() {
        return new ValueSpec<>("account", new VersionedText(version));
    }

    @Override
    public void process(String customer, Sale order, Context context, Consumer<Sale> out) {
        long step = step(customer, "order", order.amount(), context);
        if (order.item().equals("POISON")) {
            // After a step, which must then leave no trace.
            throw new IllegalStateException("the order is poison");
        }
        out.accept(new Sale(order.millis(), order.item(), order.amount(), customer + " " + step));
        long choice = order.amount() / 8;
        switch ((int) (order.amount() % 8)) {
            case 0, 1 -> set(order.millis() + choice % 300 * 100, order.item(), order.amount(), context);
            case 2 -> set(order.millis() - 10_000, PAST, order.amount(), context);
            case 3 -> cancelEarliest(context);
            case 4 -> {
                long atMillis = context.timers().nowMillis() + choice % 8000;
                context.timers().set(Timer.inProcessingTime(atMillis).tagged(Long.toString(step)));
                context.emit(reminders, customer, step + " set | " + atMillis);
            }
            default -> {}
        }
    }

    @Override
    public void onTimer(String customer, Timer timer, Context context, Consumer<Sale> out) {
        if (timer.domain() == Timer.Domain.PROCESSING_TIME) {
            long nowMillis = context.timers().nowMillis();
            context.emit(reminders, customer, timer.tag() + " fired | " + timer.atMillis() + " " + nowMillis);
            return;
        }
        String name = timer.atMillis() + " " + timer.tag();
        // A timer that should not have fired must show in the output, and not just hold its range.
        long amount = context.state(PENDING).getOrDefault(name, -1L);
        context.state(PENDING).remove(name);
        long step = step(customer, "timer", amount, context);
        if (!timer.tag().equals(PAST)) {
            out.accept(new Sale(timer.atMillis(), timer.tag(), amount, customer + " " + step));
            if (amount % 3 == 0) {
                set(timer.atMillis() + 2000, timer.tag(), amount + 1, context);
            }
        }
    }

    private long step(String customer, String cause, long amount, Context context) {
        Tally tally = Tally.parse(context.state(account()).get()).plus(amount);
        context.state(account()).set(tally.text());
        context.state(PENDING).put("step", tally.steps());
        context.emit(steps, customer, tally.text() + " " + cause + " " + context.timestampMillis() + " | " + version);
        return tally.steps();
    }

    private static void set(long atMillis, String tag, long amount, Context context) {
        context.state(PENDING).put(atMillis + " " + tag, amount);
        context.timers().set(Timer.inEventTime(atMillis).tagged(tag));
    }

    private static void cancelEarliest(Context context) {
        List<Map.Entry<String, Long>> timers = context.state(PENDING).entries("0", "a");
        if (!timers.isEmpty()) {
            String name = timers.getFirst().getKey();
            String[] words = name.split(" ", 2);
            context.state(PENDING).remove(name);
            context.timers().cancel(Timer.inEventTime(Long.parseLong(words[0])).tagged(words[1]));
        }
    }
}
