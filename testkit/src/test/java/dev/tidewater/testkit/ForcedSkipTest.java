package dev.tidewater.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.EventTime;
import dev.tidewater.api.Job;
import dev.tidewater.engine.client.Client;
import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.protocol.CallSite;
import dev.tidewater.engine.protocol.Remedy;
import dev.tidewater.engine.protocol.RemedyAnswer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ForcedSkipTest {
    private static final Partition INPUT = new Partition("in", 0);

    private final Nodes nodes = new Nodes();
    private final List<String> timed = new ArrayList<>();
    private final List<String> processed = new ArrayList<>();

    @Test
    void notEvenTheTimeOfARecordThatIsSkippedByForceIsRead() {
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

        assertThat(processed).containsOnly("sound");
        assertThat(timed).containsOnly("sound");
    }

    private long timeOf(String word) {
        timed.add(word);
        return 0;
    }
}
