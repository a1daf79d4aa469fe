package dev.tidewater.verify.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Codec;
import dev.tidewater.api.Codecs;
import dev.tidewater.api.Job;
import dev.tidewater.api.ValueSpec;
import dev.tidewater.api.flow.Pipeline;
import dev.tidewater.engine.KnownBug;
import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.protocol.ReadAnswer;
import dev.tidewater.engine.protocol.Request;
import dev.tidewater.verify.sim.WholeFrontsTest.OfSeveralSchemas;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** A pipeline with no {@code keyBy} keeps each key's last value, and a client wants to read its own write. */
class RegistryOffsetsTest {
    private static final ValueSpec<String> LAST = new ValueSpec<>("last", Codecs.STRING);

    @Test
    void aReadNamesTheSendersPartition() {
        assertThat(readAfterAWrite(Codecs.STRING).partition()).contains(0);
    }

    @Test
    void alsoIfKeysHaveSchemaIds() {
        ReadAnswer answer = readAfterAWrite(new OfSeveralSchemas());

        KnownBug.expectFailure(
                "TF5b", "but was empty", () -> assertThat(answer.partition()).contains(0));
    }

    private static ReadAnswer readAfterAWrite(Codec<String> keys) {
        Pipeline pipeline = new Pipeline();
        pipeline.from(Job.reading(StagedResults.INPUT, keys, Codecs.STRING))
                .byKey()
                .<String>process(
                        "last", (_, value, context, _) -> context.state(LAST).set(value))
                .inStage(stage -> stage.keeping(LAST)
                        .answering((_, state) ->
                                Codecs.STRING.encode(state.state(LAST).orElse(""))));
        StagedResults job = new StagedResults(pipeline.job()) {};
        job.startOneWorker();
        job.send("key", "value");
        job.pass(5);

        List<ReadAnswer> answers = new ArrayList<>();
        String stage = job.operator.status().orElseThrow().stages().getLast().name();
        job.operator.client().read(new Request.Read(stage, keys.encode("key"), Optional.empty(), false), result -> {
            if (result instanceof Result.Ok<ReadAnswer>(ReadAnswer answer)) {
                answers.add(answer);
            }
        });
        job.pass(5);
        assertThat(answers.getFirst().view()).contains(Codecs.STRING.encode("value"));
        return answers.getFirst();
    }
}
