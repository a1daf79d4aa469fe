package dev.tidewater.node;

import dev.tidewater.api.BadRecordException;
import dev.tidewater.api.Codecs;
import dev.tidewater.api.Job;
import dev.tidewater.api.JobProvider;
import dev.tidewater.api.Output;
import dev.tidewater.api.Parameters;

/** Answers each record with its parameters {@code label} and {@code suffix}, and rejects the value "bad". It has no view. */
public final class Labelling implements JobProvider {
    @Override
    public String name() {
        return "labelling";
    }

    @Override
    public Job job(Parameters parameters) {
        String label = parameters.text("label", "none") + parameters.text("suffix", "");
        Job job = labelling(parameters.text("input", "lines"), label, parameters.text("rejects", "rejects"));
        return parameters.text("stages", "1").equals("1") ? job : job.then(labelling("more-lines", label, "rejects"));
    }

    private static Job labelling(String input, String label, String rejects) {
        Output<String, String> labels = Output.appends(input + "-labels", Codecs.STRING, Codecs.STRING);
        return Job.reading(input, Codecs.STRING, Codecs.STRING)
                .writing(labels)
                .deadLetters(rejects)
                .process((key, value, context) -> {
                    if (value.equals("bad")) {
                        throw new BadRecordException("it is bad");
                    }
                    context.emit(labels, key, label);
                });
    }
}
