package dev.tidewater.node;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.Job;
import dev.tidewater.api.JobProvider;
import dev.tidewater.api.Output;
import dev.tidewater.api.Parameters;
import dev.tidewater.api.ValueSpec;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.locks.LockSupport;

/** Numbers each key's events, and fails in the way that an event's value names. */
public final class Fragile implements JobProvider {
    private static final ValueSpec<Long> COUNT = new ValueSpec<>("count", Codecs.LONG);
    private static final Output<String, String> NUMBERED = Output.appends("numbered", Codecs.STRING, Codecs.STRING);

    /** It has every value that is asked for but one, so that compiled code meets its first null late. */
    private static final Map<Boolean, String> PREFIXES = new HashMap<>(Map.of(true, ""));

    @Override
    public String name() {
        return "fragile";
    }

    @Override
    public Job job(Parameters parameters) {
        return Job.reading("events", Codecs.STRING, Codecs.STRING)
                .writing(NUMBERED)
                .deadLetters("rejects")
                .process((key, value, context) -> {
                    long count = context.state(COUNT).orElse(0L) + 1;
                    context.state(COUNT).set(count);
                    if (value.equals("slow")) {
                        Thread.sleep(5000);
                    }
                    while (value.equals("hang")) {
                        LockSupport.park();
                    }
                    String text = PREFIXES.get(!value.equals("null")).concat(Long.toString(count));
                    context.emit(NUMBERED, key, value.equals("huge") ? "x".repeat(9 << 20) : text);
                });
    }
}
