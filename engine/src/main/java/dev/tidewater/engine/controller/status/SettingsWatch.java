package dev.tidewater.engine.controller.status;

import dev.tidewater.engine.port.Ports;
import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.port.TopicUse;
import dev.tidewater.engine.protocol.Topics;
import dev.tidewater.engine.protocol.problem.KafkaProblem;
import dev.tidewater.engine.protocol.problem.Problem;
import dev.tidewater.engine.protocol.problem.TimeProblem;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps checking the settings of the job's own topics, since somebody may change them, or the brokers' defaults, after the
 * nodes have started. The user's topics are the user's choice, so they get one warning from each leader. The
 * exception is an input with event time that takes records from the future, since that gives wrong results with no other sign.
 */
final class SettingsWatch {
    private static final Logger LOG = LoggerFactory.getLogger(SettingsWatch.class);
    private static final Duration INTERVAL = Duration.ofSeconds(10);

    private final Ports ports;
    private final Topics topics;
    private final Map<String, Problem> problems = new TreeMap<>();
    private final Map<String, Problem> laxInputs = new TreeMap<>();

    SettingsWatch(Ports ports, Topics topics) {
        this.ports = ports;
        this.topics = topics;
    }

    /** @param jobTopics all that the stages read and write */
    void start(List<String> jobTopics) {
        Stream.concat(Stream.of(topics.control(), topics.journal()), jobTopics.stream())
                .forEach(this::check);
    }

    Collection<Problem> problems() {
        return Stream.concat(problems.values().stream(), laxInputs.values().stream())
                .toList();
    }

    private void check(String topic) {
        TopicUse use = topics.useOf(topic);
        ports.log().checkSettings(topic, use, result -> {
            if (result instanceof Result.Ok<List<String>>(List<String> corrections)) {
                note(topic, use, corrections);
            }
            boolean unanswered =
                    result instanceof Result.Failed<List<String>> failed && failed.fault() == Result.Fault.UNAVAILABLE;
            if (use != TopicUse.EXTERNAL || unanswered) {
                ports.loop().schedule(INTERVAL, () -> check(topic));
            }
        });
    }

    void watchStamps(String input, Duration mostAhead) {
        ports.log().checkFutureStamps(input, mostAhead, result -> {
            if (result instanceof Result.Ok<Optional<String>>(Optional<String> objection)) {
                objection.ifPresentOrElse(
                        text -> laxInputs.put(input, TimeProblem.FUTURE_TIMESTAMPS_ALLOWED.of(input, text)),
                        () -> laxInputs.remove(input));
            }
            ports.loop().schedule(INTERVAL, () -> watchStamps(input, mostAhead));
        });
    }

    private void note(String topic, TopicUse use, List<String> corrections) {
        if (corrections.isEmpty()) {
            problems.remove(topic);
            return;
        }
        Problem problem = KafkaProblem.TOPIC_SETTINGS_UNSAFE.of(topic, Topics.unsafe(topic, corrections));
        if (use == TopicUse.EXTERNAL || !problem.equals(problems.put(topic, problem))) {
            LOG.warn("The settings are unsafe: {}", problem);
        }
    }
}
