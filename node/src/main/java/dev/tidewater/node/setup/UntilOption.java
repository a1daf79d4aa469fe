package dev.tidewater.node.setup;

import dev.tidewater.engine.controller.starts.EndOrder;
import dev.tidewater.engine.controller.starts.StartAt;
import dev.tidewater.node.problem.ProblemException;
import dev.tidewater.node.security.KafkaAccess;
import java.time.Instant;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;

/** All the {@code --until [TOPIC=]WHERE} of a command. They are written as those of {@code --start} are. */
final class UntilOption {
    private UntilOption() {}

    /** In one spelling and one order, so that a job can tell whether it has been given the same again. */
    static List<String> normalize(List<String> texts) {
        Set<String> subjects = new HashSet<>();
        return texts.stream()
                .map(text -> {
                    StartOption option = parse(text);
                    String subject = option.time().isPresent()
                            ? "the time"
                            : option.topic().orElse("all inputs");
                    if (!subjects.add(subject)) {
                        throw new ProblemException("--until is given twice for " + subject);
                    }
                    return option.time()
                            .map(millis -> Instant.ofEpochMilli(millis).toString())
                            .orElse(option.text());
                })
                .sorted()
                .toList();
    }

    static EndOrder toOrder(List<String> texts, KafkaAccess kafka) {
        Optional<Long> millis = Optional.empty();
        Map<String, StartAt> byTopic = new TreeMap<>();
        Optional<StartAt> forStreams = Optional.empty();
        for (String text : texts) {
            StartOption option = parse(text);
            if (option.time().isPresent()) {
                millis = option.time();
            } else if (option.topic().isPresent()) {
                byTopic.put(option.topic().get(), option.toStart(kafka));
            } else {
                forStreams = Optional.of(option.toStart(kafka));
            }
        }
        return new EndOrder(String.join(" ", texts), millis, byTopic, forStreams);
    }

    private static StartOption parse(String text) {
        StartOption option = StartOption.find(text)
                .filter(it -> !it.where().matches("earliest|resume"))
                .orElseThrow(() -> new ProblemException("--until " + text
                        + ": give a time with its zone such as 2027-02-01T00:00Z, latest, group:NAME or offsets:FILE"));
        if (option.time().isPresent() && option.topic().isPresent()) {
            throw new ProblemException("--until " + text + ": a time goes for the whole job, so leave out the topic");
        }
        return option;
    }
}
