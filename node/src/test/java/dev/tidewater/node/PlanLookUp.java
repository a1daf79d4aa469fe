package dev.tidewater.node;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.Job;
import dev.tidewater.api.JobProvider;
import dev.tidewater.api.Output;
import dev.tidewater.api.Parameters;
import dev.tidewater.api.flow.Pipeline;

/** Gives each use its customer's plan, from a table. */
public final class PlanLookUp implements JobProvider {
    @Override
    public String name() {
        return "plans";
    }

    @Override
    public Job job(Parameters parameters) {
        Pipeline pipeline = new Pipeline();
        pipeline.from(Job.reading("uses", Codecs.STRING, Codecs.STRING))
                .byKey()
                .join(
                        "plan",
                        pipeline.table(Job.reading("customers", Codecs.STRING, Codecs.STRING)),
                        (_, plan) -> plan.orElse("none"))
                .to(Output.appends(parameters.text("out", "out"), Codecs.STRING, Codecs.STRING));
        return pipeline.job();
    }
}
