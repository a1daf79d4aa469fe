package dev.tidewater.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.EventTime;
import dev.tidewater.api.Job;
import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.protocol.CallSite;
import dev.tidewater.engine.protocol.Command;
import dev.tidewater.engine.protocol.Remedy;
import dev.tidewater.engine.protocol.RemedyAnswer;
import dev.tidewater.engine.protocol.client.Client;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ForcedSkipTest {
    private static final Partition INPUT = new Partition("in", 0);

    private final Nodes nodes = new Nodes();
    private final List<String> timed = new ArrayList<>();
    private final List<String> processed = new ArrayList<>();

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void notEvenTheTimeOfARecordThatIsSkippedByForceIsRead(boolean isSplit) {
        Nodes.Deployment job = nodes
        .new Deployment(
                "test",
                Job.reading("in", Codecs.STRING, Codecs.STRING)
                        .eventTime(EventTime.of(this::timeOf, Duration.ZERO).aheadAtMost(Duration.ofDays(1)))
                        .process((_, word, _) -> processed.add(word)),
                "c:1");
        Client client = job.controller("c:1").client();
        job.worker("w:1");
        nodes.run(client);
        if (isSplit) {
            client.command(new Command.Split(Optional.empty()), _ -> {});
            nodes.await(
                    client,
                    status -> status.ranges().size() > 1 && status.plan().finished());
        }
        nodes.kill("w:1");
        for (String word : List.of("deadly", "sound")) {
            job.log.add(INPUT, Codecs.STRING.encode("k"), Codecs.STRING.encode(word));
        }

        Remedy skip = new Remedy.SkipRecord(CallSite.ofRecord("in", INPUT, 0), false, true);
        assertThat(nodes.<RemedyAnswer>ask(then -> client.remedy(skip, true, then))
                        .map(RemedyAnswer::kind))
                .isEqualTo(Result.ok(RemedyAnswer.Kind.APPLIED));
        job.worker("v:1");
        nodes.await(() -> !processed.isEmpty());
        nodes.pass(Duration.ofSeconds(30));
        nodes.kill("v:1");
        job.worker("u:1");
        nodes.pass(Duration.ofSeconds(30));

        assertThat(processed).containsOnly("sound");
        assertThat(timed).containsOnly("sound");
    }

    private long timeOf(String word) {
        timed.add(word);
        return 0;
    }
}
