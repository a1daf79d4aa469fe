package dev.tidewater.node;

import dev.tidewater.api.Codec;
import dev.tidewater.api.Codecs;
import dev.tidewater.api.Job;
import dev.tidewater.api.JobProvider;
import dev.tidewater.api.Output;
import dev.tidewater.api.Parameters;
import dev.tidewater.api.ValueSpec;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;

/** Counts each key's events three times: with a codec that has examples, with one that has none, and in undeclared state. */
public final class MaskedCounts implements JobProvider {
    /** From a file, so that neither the jar nor the parameters show it. */
    private static volatile long mask;

    private record Masked(Map<String, Long> examples) implements Codec<Long> {
        @Override
        public byte[] encode(Long count) {
            return Codecs.LONG.encode(count ^ mask);
        }

        @Override
        public Long decode(byte[] bytes, int offset, int length) {
            return Codecs.LONG.decode(bytes, offset, length) ^ mask;
        }
    }

    @Override
    public String name() {
        return "masked";
    }

    @Override
    public Job job(Parameters parameters) {
        readMask(Path.of(parameters.text("mask")));
        String version = parameters.text("version", "1");
        ValueSpec<Long> proven = new ValueSpec<>("proven", new Masked(Map.of("ten", 10L)));
        ValueSpec<Long> bare = new ValueSpec<>("bare", new Masked(Map.of()));
        List<ValueSpec<Long>> all = List.of(proven, bare, new ValueSpec<>("undeclared", Codecs.LONG));
        Output<String, String> counts = Output.appends("counts", Codecs.STRING, Codecs.STRING);
        return Job.reading("events", Codecs.STRING, Codecs.STRING)
                .keeping(proven, bare)
                .writing(counts)
                .process((key, _, context) -> {
                    StringJoiner line = new StringJoiner(" ").add(version);
                    for (ValueSpec<Long> spec : all) {
                        long count = context.state(spec).orElse(0L) + 1;
                        context.state(spec).set(count);
                        line.add(Long.toString(count));
                    }
                    context.emit(counts, key, line.toString());
                });
    }

    private static void readMask(Path file) {
        try {
            mask = Long.parseLong(Files.readString(file));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
