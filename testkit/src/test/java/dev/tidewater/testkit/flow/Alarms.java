package dev.tidewater.testkit.flow;

import dev.tidewater.api.Context;
import dev.tidewater.api.Timer;
import dev.tidewater.api.flow.ProcessFunction;
import java.util.function.Consumer;

/** Passes each value on at the time that follows its letter, which may be in the past. */
final class Alarms implements ProcessFunction<String, String, String> {
    @Override
    public void process(String key, String value, Context context, Consumer<String> out) {
        context.timers()
                .set(Timer.inEventTime(Long.parseLong(value.substring(1))).tagged(value));
    }

    @Override
    public void onTimer(String key, Timer timer, Context context, Consumer<String> out) {
        out.accept(timer.tag());
    }
}
