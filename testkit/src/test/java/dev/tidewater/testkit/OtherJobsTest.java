package dev.tidewater.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.Job;
import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.port.TopicId;
import dev.tidewater.engine.protocol.Command;
import dev.tidewater.engine.protocol.JobStatus;
import dev.tidewater.engine.protocol.Message;
import dev.tidewater.engine.protocol.ReadAnswer;
import dev.tidewater.engine.protocol.Verdict;
import dev.tidewater.engine.protocol.client.Client;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An address in a node's list of controllers leads to another job's, which has another name or another control log. */
class OtherJobsTest {
    private final Nodes nodes = new Nodes();

    @ParameterizedTest
    @ValueSource(strings = {"theirs", "ours"})
    void aWorkerIsNotEvictedByAnotherJobsController(String theirName) {
        Nodes.Deployment ours = deploy("ours", "our value", "c:1", "other:1");
        Client client = ours.controller("c:1").client();
        ours.worker("w:1");
        nodes.run(client);
        List<Message> evictions = new ArrayList<>();
        nodes.wiretap = message -> {
            if (message instanceof Message.Evicted) {
                evictions.add(message);
            }
        };

        runTheirs(theirName);
        nodes.pass(Duration.ofSeconds(20));

        assertThat(evictions).isEmpty();
        assertThat(read(client)).isEqualTo(Result.ok("our value"));
    }

    @ParameterizedTest
    @ValueSource(strings = {"theirs", "ours"})
    void nodesNeitherJoinNorReadNorCommandAnotherJob(String theirName) {
        Client theirs = runTheirs(theirName);
        Nodes.Deployment ours = deploy("ours", "our value", "other:1");

        for (Client client :
                List.of(ours.worker("w:1").client(), ours.controller("c:1").client())) {
            requireRefused(nodes.<Verdict>ask(then -> client.command(new Command.Rescale(2), then)));
            requireRefused(nodes.<JobStatus>ask(client::status));
            requireRefused(read(client));
        }

        nodes.await(
                theirs, status -> status.workers().size() == 1 && status.plan().finished());
    }

    @Test
    void aNodeThatOutlivesItsJobStopsAnsweringForIt() {
        Nodes.Deployment earlier = deploy("ours", "old value", "c:1");
        Client controller = earlier.controller("c:1").client();
        Client worker = earlier.worker("w:1").client();
        nodes.run(controller);
        assertThat(read(worker)).isEqualTo(Result.ok("old value"));

        earlier.controlLog = new TopicId(7, 7);
        nodes.pass(Duration.ofSeconds(5));

        requireRefused(read(worker));
        requireRefused(nodes.<JobStatus>ask(controller::status));
    }

    @Test
    void aJobGoesOnOnceABrokerNoLongerTellsOfAnEarlierControlLog() {
        Nodes.Deployment ours = deploy("ours", "our value", "c:1");
        Client controller = ours.controller("c:1").client();
        Client worker = ours.worker("w:1").client();
        nodes.run(controller);
        TopicId real = ours.controlLog;

        ours.controlLog = new TopicId(7, 7);
        nodes.pass(Duration.ofSeconds(20));
        ours.controlLog = real;

        nodes.await(() -> read(worker).equals(Result.ok("our value")));
        nodes.await(
                controller,
                status -> status.problems().isEmpty() && status.plan().finished());
    }

    private Client runTheirs(String name) {
        Nodes.Deployment theirs = deploy(name, "their value", "other:1");
        Client client = theirs.controller("other:1").client();
        theirs.worker("x:1");
        nodes.run(client);
        return client;
    }

    private Nodes.Deployment deploy(String name, String view, String... controllers) {
        Job job = Job.reading("in", Codecs.STRING, Codecs.STRING)
                .answering((_, _) -> Codecs.STRING.encode(view))
                .process((_, _, _) -> {});
        return nodes.new Deployment(name, job, controllers);
    }

    private Result<String> read(Client client) {
        return nodes.<ReadAnswer>ask(then -> client.read(new byte[] {'k'}, true, then))
                .map(answer -> Codecs.STRING.decode(
                        answer.view().orElseThrow(), 0, answer.view().orElseThrow().length));
    }

    private static void requireRefused(Result<?> result) {
        assertThat(result)
                .isInstanceOfSatisfying(
                        Result.Failed.class,
                        failed -> assertThat(failed.detail()).contains("--controllers"));
    }
}
