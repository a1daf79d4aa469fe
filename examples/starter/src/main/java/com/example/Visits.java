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
    /** A later version of the job may add fields to this, and remove them. */
    record Visit(long clicks, String firstPage) {}

    static final ValueSpec<Visit> VISIT = new ValueSpec<>("visit", Codecs.record(Visit.class));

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
                .keeping(VISIT)
                .writing(visits)
                .deadLetters(topic + "-rejects")
                .answering((user, state) -> {
                    Visit visit = state.state(VISIT).get();
                    return visit == null ? null : ("{\"clicks\":" + visit.clicks() + "}").getBytes(StandardCharsets.UTF_8);
                })
                .onTimer((user, timer, context) -> {
                    context.emit(visits, user, "left after " + context.state(VISIT).get().clicks());
                    context.state(VISIT).clear();
                })
                .process((user, page, context) -> {
                    Visit visit = context.state(VISIT).orElse(new Visit(0, page));
                    long clicks = visit.clicks() + 1;
                    context.state(VISIT).set(new Visit(clicks, visit.firstPage()));
                    context.emit(visits, user, clicks + " " + page);
                    if (clicks == 1) {
                        long endMillis = context.timers().nowMillis() + length.toMillis();
                        context.timers().set(Timer.inProcessingTime(endMillis));
                    }
                });
    }
}
