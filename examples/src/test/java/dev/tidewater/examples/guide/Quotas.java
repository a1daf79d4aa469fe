package dev.tidewater.examples.guide;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.Job;
import dev.tidewater.api.Output;
import dev.tidewater.api.ValueSpec;

/** The job of docs/mending-a-key.md. */
final class Quotas {
    static final ValueSpec<Long> TOTAL = new ValueSpec<>("total", Codecs.LONG);
    static final Output<String, Long> TOTALS = Output.upserts("totals", Codecs.STRING, Codecs.LONG);

    private Quotas() {}

    static Job job() {
        return Job.reading("usage", Codecs.STRING, Codecs.LONG)
                .keeping(TOTAL)
                .writing(TOTALS)
                .afterMend((customer, mend) ->
                        mend.emit(TOTALS, customer, mend.state(TOTAL).orElse(0L)))
                .process((customer, units, context) -> {
                    long total = context.state(TOTAL).orElse(0L) + units;
                    context.state(TOTAL).set(total);
                    context.emit(TOTALS, customer, total);
                });
    }
}
