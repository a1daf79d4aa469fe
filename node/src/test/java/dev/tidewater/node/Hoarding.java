package dev.tidewater.node;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.Counter;
import dev.tidewater.api.Job;
import dev.tidewater.api.JobProvider;
import dev.tidewater.api.Output;
import dev.tidewater.api.Parameters;
import dev.tidewater.api.Resource;
import dev.tidewater.api.ValueSpec;
import java.util.Arrays;
import java.util.Random;

/** Each event replaces 1.5 MB of its key's state with bytes that do not compress, and says whether the last ones were intact. */
public final class Hoarding implements JobProvider {
    private static final ValueSpec<Long> COUNT = new ValueSpec<>("count", Codecs.LONG);
    private static final ValueSpec<byte[]> HOARD = new ValueSpec<>("hoard", Codecs.BYTES);
    private static final Counter HOARDS = Counter.of("hoards", "Hoards that were written.");
    private static final Output<String, String> COUNTS = Output.appends("counts", Codecs.STRING, Codecs.STRING);

    @Override
    public String name() {
        return "hoarding";
    }

    @Override
    public Job job(Parameters parameters) {
        Resource notes = new Resource() {
            @Override
            public void open() {
                System.out.println("The hoard is open");
            }

            @Override
            public void close() {
                System.out.println("The hoard is closed");
            }
        };
        return Job.reading("events", Codecs.STRING, Codecs.STRING)
                .writing(COUNTS)
                .process((key, _, context) -> {
                    long count = context.state(COUNT).orElse(0L);
                    boolean isIntact = Arrays.equals(context.state(HOARD).orElse(hoardOf(0)), hoardOf(count));
                    context.state(COUNT).set(count + 1);
                    context.state(HOARD).set(hoardOf(count + 1));
                    context.emit(COUNTS, key, isIntact ? Long.toString(count + 1) : "damaged");
                    context.count(HOARDS);
                })
                .using(notes);
    }

    private static byte[] hoardOf(long count) {
        byte[] bytes = new byte[1_500_000];
        new Random(count).nextBytes(bytes);
        return bytes;
    }
}
