package dev.tidewater.node;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.InputRecord;
import dev.tidewater.api.Job;
import dev.tidewater.api.JobProvider;
import dev.tidewater.api.Output;
import dev.tidewater.api.OutputRecord;
import dev.tidewater.api.Parameters;
import dev.tidewater.api.Partitioner;
import dev.tidewater.api.Stage;
import dev.tidewater.api.ValueSpec;
import dev.tidewater.codecs.JsonCodec;

/** Repeats each record of three topics with its number among its key's, so that any loss, copy or swap shows. It also copies each whole. */
public final class Echo implements JobProvider {
    record Seen(long number, String value) {}

    /** It is kcat's hash, as a job would bring one that Tidewater lacks. */
    record OwnHash(String name) implements Partitioner {
        @Override
        public int hash(byte[] bytes, int offset, int length) {
            return Partitioner.CRC32.hash(bytes, offset, length);
        }
    }

    private static final JsonCodec<Seen> JSON = JsonCodec.of(Seen.class);
    private static final ValueSpec<Seen> LAST = new ValueSpec<>("last", JSON);

    @Override
    public String name() {
        return "echo";
    }

    @Override
    public Job job(Parameters parameters) {
        return echo("piped", new OwnHash("echo_crc"))
                .then(echo("transacted", Partitioner.MURMUR2))
                .then(echo("compacted", Partitioner.MURMUR2));
    }

    private static Job echo(String topic, Partitioner partitioner) {
        Output<String, Seen> echoes = Output.appends(topic + "-echoes", Codecs.STRING, JSON);
        Output<String, String> copies = Output.appends(topic + "-copies", Codecs.STRING, Codecs.STRING)
                .withIds()
                .withEventTime();
        Stage.Builder<String, String> stage = Job.reading(topic, Codecs.STRING, Codecs.STRING);
        return (topic.equals("compacted") ? stage.acceptingCompaction() : stage)
                .partitionedBy(partitioner)
                .takingTombstones()
                .writing(echoes, copies)
                .deadLetters("rejects")
                .answering((_, state) -> JSON.encode(state.state(LAST).orElse(new Seen(0, ""))))
                .process((key, value, context) -> {
                    Seen seen =
                            new Seen(context.state(LAST).orElse(new Seen(0, "")).number() + 1, value);
                    context.state(LAST).set(seen);
                    context.emit(echoes, key, seen);
                    InputRecord input = context.inputRecord().orElseThrow();
                    String origin = input.topic() + "-" + input.partition() + "@" + input.offset();
                    context.emit(copies, new OutputRecord<>(key, value, input.headers()).withHeader("origin", origin));
                });
    }
}
