package com.example;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.Job;
import dev.tidewater.api.JobProvider;
import dev.tidewater.api.Output;
import dev.tidewater.api.Parameters;
import dev.tidewater.api.Timer;
import dev.tidewater.api.ValueSpec;
import java.nio.charset.StandardCharsets;
import java.time.Duration;

/** Numbers each user's clicks within a visit, which ends a fixed time after its first click. */
public final class Visits implements JobProvider {
    static final ValueSpec<Long> CLICKS = new ValueSpec<>("clicks", Codecs.LONG);

    @Override
    public String name() {
        return "visits";
    }

    @Override
    public Job job(Parameters parameters) {
        String topic = parameters.text("output", "visits");
        Duration length = parameters.duration("length", Duration.ofMinutes(30));
        Output<String, String> visits = Output.appends(topic, Codecs.STRING, Codecs.STRING);

        return Job.reading("clicks", Codecs.STRING, Codecs.STRING)
                .keeping(CLICKS)
                .writing(visits)
                .deadLetters(topic + "-rejects")
                .answering((user, state) -> {
                    Long clicks = state.state(CLICKS).get();
                    return clicks == null ? null : ("{\"clicks\":" + clicks + "}").getBytes(StandardCharsets.UTF_8);
                })
                .onTimer((user, timer, context) -> {
                    context.emit(visits, user, "left after " + context.state(CLICKS).get());
                    context.state(CLICKS).clear();
                })
                .process((user, page, context) -> {
                    long clicks = context.state(CLICKS).orElse(0L) + 1;
                    context.state(CLICKS).set(clicks);
                    context.emit(visits, user, clicks + " " + page);
                    if (clicks == 1) {
                        long endMillis = context.timers().nowMillis() + length.toMillis();
                        context.timers().set(Timer.inProcessingTime(endMillis));
                    }
                });
    }
}
