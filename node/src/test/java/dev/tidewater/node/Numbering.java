package dev.tidewater.node;

import dev.tidewater.api.BadRecordException;
import dev.tidewater.api.Codecs;
import dev.tidewater.api.Job;
import dev.tidewater.api.JobProvider;
import dev.tidewater.api.Output;
import dev.tidewater.api.Parameters;
import dev.tidewater.api.ValueSpec;

/** Numbers each key's records in a second stage, so that a loss or a copy shows. Values that begin with "bad" are rejected. */
public final class Numbering implements JobProvider {
    private static final ValueSpec<Long> COUNT = new ValueSpec<>("count", Codecs.LONG);

    @Override
    public String name() {
        return "numbering";
    }

    @Override
    public Job job(Parameters parameters) {
        Output<String, String> between = Output.internal("between", Codecs.STRING, Codecs.STRING);
        Output<String, String> numbered = Output.appends("numbered", Codecs.STRING, Codecs.STRING);
        return Job.reading("lines", Codecs.STRING, Codecs.STRING)
                .writing(between)
                .deadLetters("rejects")
                .process((key, value, context) -> {
                    if (value.startsWith("bad")) {
                        throw new BadRecordException("it is bad");
                    }
                    context.emit(between, key, value);
                })
                .then(Job.reading(between).keeping(COUNT).writing(numbered).process((key, value, context) -> {
                    long count = context.state(COUNT).orElse(0L) + 1;
                    context.state(COUNT).set(count);
                    // One that begins with "wide" is repeated whole.
                    context.emit(numbered, key, count + " " + (value.startsWith("wide") ? value : value.length()));
                }));
    }
}
