package dev.tidewater.testkit;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.EventTime;
import dev.tidewater.api.Job;
import dev.tidewater.api.Output;
import dev.tidewater.api.Stage;
import dev.tidewater.api.flow.Flow;
import dev.tidewater.api.flow.Pipeline;
import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.port.Records;
import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.protocol.CallSite;
import dev.tidewater.engine.protocol.ControllerLevels;
import dev.tidewater.engine.protocol.JobStatus;
import dev.tidewater.engine.protocol.Remedy;
import dev.tidewater.engine.protocol.RemedyAnswer;
import dev.tidewater.engine.protocol.client.Client;
import dev.tidewater.engine.wire.FeatureLevels;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;

/** A pipeline of texts that begins on one worker, with the commands of the person who runs it. */
final class OperatedJob {
    final Nodes nodes = new Nodes();
    final Nodes.Deployment deployment;
    final Client client;

    OperatedJob(Function<Pipeline, Flow<String, String>> results) {
        this(results, Optional.empty());
    }

    OperatedJob(Function<Pipeline, Flow<String, String>> results, Optional<Integer> featureLevel) {
        deployment = nodes.new Deployment("test", jobOf(results), "c:1");
        deployment.levels = new ControllerLevels(FeatureLevels.OF_THIS_BUILD, featureLevel);
        client = deployment.controller("c:1").client();
        deployment.worker("w:1");
        nodes.run(client);
    }

    static Job jobOf(Function<Pipeline, Flow<String, String>> results) {
        Pipeline pipeline = new Pipeline();
        results.apply(pipeline)
                .inStage(stage -> stage.deadLetters("dead"))
                .to(Output.appends("out", Codecs.STRING, Codecs.STRING));
        return pipeline.job();
    }

    static Stage.Builder<String, String> timed(String topic, long latenessMillis) {
        return Job.reading(topic, Codecs.STRING, Codecs.STRING)
                .eventTime(EventTime.<String>ofRecords(Duration.ZERO)
                        .allowingLateness(Duration.ofMillis(latenessMillis))
                        .lateTo("late"));
    }

    /** Sends values of one key and one instant. The time of day then moves on by two seconds. */
    void send(String topic, long millis, String... values) {
        for (String value : values) {
            byte[] bytes = value == null ? null : Codecs.STRING.encode(value);
            deployment.log.add(new Partition(topic, 0), Codecs.STRING.encode("ann"), bytes, millis);
        }
        nodes.pass(Duration.ofSeconds(2));
        nodes.loop.setWallMillis(nodes.loop.wallMillis() + 2_000);
        nodes.pass(Duration.ofSeconds(2));
    }

    List<CallSite> blocked() {
        return this.<JobStatus>answer(client::status).ranges().stream()
                .flatMap(range -> range.blockedOn().stream())
                .toList();
    }

    void skipWhatBlocks() {
        skip(blocked().getFirst(), false);
    }

    RemedyAnswer.Kind skip(CallSite site, boolean force) {
        RemedyAnswer answer = answer(then -> client.remedy(new Remedy.SkipRecord(site, true, force), true, then));
        nodes.pass(Duration.ofSeconds(5));
        return answer.kind();
    }

    Records recordsIn(String topic) {
        return answer(then -> deployment.log.read(new Partition(topic, 0), 0, 1 << 20, then));
    }

    List<String> valuesIn(String topic) {
        Records all = recordsIn(topic);
        return IntStream.range(0, all.count())
                .mapToObj(
                        i -> Codecs.STRING.decode(all.data(), all.valueStarts()[i], Math.max(0, all.valueLengths()[i])))
                .toList();
    }

    private <T> T answer(Consumer<Consumer<Result<T>>> question) {
        return ((Result.Ok<T>) nodes.ask(question)).value();
    }
}
