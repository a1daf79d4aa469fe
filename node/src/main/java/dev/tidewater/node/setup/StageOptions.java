package dev.tidewater.node.setup;

import dev.tidewater.api.Job;
import dev.tidewater.api.Stage;
import dev.tidewater.engine.controller.starts.EndOrder;
import dev.tidewater.engine.controller.starts.InputStarts;
import dev.tidewater.engine.controller.starts.StartAt;
import dev.tidewater.node.problem.ProblemException;
import dev.tidewater.node.security.KafkaAccess;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/**
 * What an operator has said about the stages that some code brings.
 *
 * @param graphVersion 0 if none was given. It stays with later code, and the rest holds for this code alone
 * @param drops what a change of the graph may drop
 * @param starts each as {@link StartOption} reads it
 * @param sameKeyBytes the stages whose senders all write a key in the same bytes. Empty if there are none
 * @param until each as {@link UntilOption} reads it. Empty if there are none
 */
public record StageOptions(
        int graphVersion,
        List<String> drops,
        List<String> starts,
        Optional<List<String>> sameKeyBytes,
        Optional<List<String>> until) {
    public static final StageOptions NONE =
            new StageOptions(0, List.of(), List.of(), Optional.empty(), Optional.empty());

    /** @throws ProblemException if a start is malformed */
    public static StageOptions of(int graphVersion, List<String> drops, List<String> starts) {
        return new StageOptions(
                graphVersion,
                drops,
                StartOption.parseAll(starts).stream().map(StartOption::text).toList(),
                Optional.empty(),
                Optional.empty());
    }

    public StageOptions vouchingFor(List<String> stages) {
        return new StageOptions(
                graphVersion, drops, starts, Optional.of(stages).filter(names -> !names.isEmpty()), until);
    }

    /** @throws ProblemException if one is malformed */
    public StageOptions endingAt(List<String> ends) {
        Optional<List<String>> given = Optional.of(UntilOption.normalize(ends)).filter(texts -> !texts.isEmpty());
        return new StageOptions(graphVersion, drops, starts, sameKeyBytes, given);
    }

    /** @throws ProblemException if it does not fit the job */
    public Optional<EndOrder> endFor(Job job, KafkaAccess kafka) {
        Optional<EndOrder> order = until.map(texts -> UntilOption.toOrder(texts, kafka));
        order.flatMap(it -> it.obstacleIn(job, startsFor(job, kafka))).ifPresent(why -> {
            throw new ProblemException(why);
        });
        return order;
    }

    public List<String> vouchedStages() {
        return sameKeyBytes.orElse(List.of());
    }

    void requireVouchedStagesIn(Job job) {
        List<String> sources = job.stages().stream()
                .filter(stage -> !stage.isInternal())
                .map(Stage::name)
                .toList();
        for (String stage : vouchedStages()) {
            if (!sources.contains(stage)) {
                throw new ProblemException(
                        "--same-key-bytes " + stage + ": the stages that read a Kafka topic are " + sources);
            }
        }
    }

    public StageOptions withGraphVersion(int version) {
        return new StageOptions(version, drops, starts, sameKeyBytes, until);
    }

    StageOptions over(StageOptions before) {
        return graphVersion > 0 ? this : withGraphVersion(before.graphVersion);
    }

    StageOptions besides(StageOptions running) {
        return new StageOptions(
                graphVersion,
                drops.isEmpty() ? running.drops : drops,
                starts.isEmpty() ? running.starts : starts,
                sameKeyBytes.or(running::sameKeyBytes),
                until.or(running::until));
    }

    /** Empty if nothing was said, which is also how a {@code cluster.json} of an earlier build reads. */
    public Optional<StageOptions> ifAny() {
        return Optional.of(this).filter(options -> !options.equals(NONE));
    }

    /** @throws ProblemException if they name a topic that the job does not read */
    public InputStarts startsFor(Job job, KafkaAccess kafka) {
        Map<String, StartAt> byTopic = new TreeMap<>();
        Optional<StartAt> forStreams = Optional.empty();
        for (StartOption option : StartOption.parseAll(starts)) {
            if (option.topic().isPresent()) {
                byTopic.put(option.topic().get(), option.toStart(kafka));
            } else {
                forStreams = Optional.of(option.toStart(kafka));
            }
        }
        InputStarts all = new InputStarts(byTopic, forStreams);
        all.obstacleIn(job).ifPresent(why -> {
            throw new ProblemException(why);
        });
        return all;
    }

    List<String> toArguments() {
        List<String> arguments = new ArrayList<>();
        if (graphVersion > 0) {
            arguments.add("--graph-version=" + graphVersion);
        }
        drops.forEach(name -> arguments.add("--drop=" + name));
        starts.forEach(start -> arguments.add("--start=" + start));
        until.orElse(List.of()).forEach(end -> arguments.add("--until=" + end));
        vouchedStages().forEach(stage -> arguments.add("--same-key-bytes=" + stage));
        return arguments;
    }
}
