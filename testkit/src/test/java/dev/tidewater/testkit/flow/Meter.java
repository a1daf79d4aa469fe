package dev.tidewater.testkit.flow;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.Context;
import dev.tidewater.api.Job;
import dev.tidewater.api.MapState;
import dev.tidewater.api.Stage;
import dev.tidewater.api.Timers;
import dev.tidewater.testkit.Input;
import dev.tidewater.testkit.JobHarness;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.util.stream.IntStream;

/** Counts what the functions of a one-stage job ask of their context. */
final class Meter {
    int timersSet;
    int mapWrites;

    /** Sends records of one key, five to a millisecond. The first goes alone, so that the rest are not rehearsed too. */
    void run(Job job, int records, String value) {
        JobHarness harness = start(job);
        Input<String, String> input = harness.input("left", Codecs.STRING, Codecs.STRING);
        input.send("k", value, 0);
        timersSet = 0;
        mapWrites = 0;
        harness.atOnce(() -> IntStream.range(0, records).forEach(i -> input.send("k", value, i / 5)));
    }

    @SuppressWarnings("unchecked")
    private JobHarness start(Job job) {
        Stage<String, String> stage = (Stage<String, String>) job.stages().getFirst();
        return JobHarness.start(() -> Rig.topic(stage.input())
                .writing(Rig.OUT)
                .onTimer((key, timer, context) -> stage.onTimer().onTimer(key, timer, watch(Context.class, context)))
                .process((key, value, context) -> stage.function().process(key, value, watch(Context.class, context))));
    }

    private <T> T watch(Class<T> type, Object real) {
        return type.cast(Proxy.newProxyInstance(
                type.getClassLoader(), new Class<?>[] {type}, (_, method, arguments) -> {
                    Object result;
                    try {
                        result = method.invoke(real, arguments);
                    } catch (InvocationTargetException e) {
                        throw e.getCause();
                    }
                    timersSet += method.getName().equals("set") ? 1 : 0;
                    mapWrites += method.getName().equals("put") ? 1 : 0;
                    Class<?> returned = method.getReturnType();
                    return returned == Timers.class || returned == MapState.class ? watch(returned, result) : result;
                }));
    }
}
