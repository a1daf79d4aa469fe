package dev.tidewater.node.setup;

import dev.tidewater.adapters.kafka.CommittedOffsets;
import dev.tidewater.engine.controller.starts.StartAt;
import dev.tidewater.node.problem.ProblemException;
import dev.tidewater.node.security.KafkaAccess;
import java.nio.file.Path;
import java.time.OffsetDateTime;
import java.time.format.DateTimeParseException;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * One {@code --start [TOPIC=]WHERE}.
 *
 * @param where with a file's path made absolute, since the nodes of a local cluster run in another directory
 */
record StartOption(Optional<String> topic, String where) {
    private static final Pattern WITH_TOPIC = Pattern.compile("([A-Za-z0-9._-]+)=(.*)", Pattern.DOTALL);
    private static final String GROUP = "group:";
    private static final String FILE = "offsets:";

    static List<StartOption> parseAll(List<String> texts) {
        List<StartOption> options = texts.stream().map(StartOption::parse).toList();
        Set<Optional<String>> topics = new HashSet<>();
        for (StartOption option : options) {
            if (!topics.add(option.topic)) {
                throw new ProblemException("--start is given twice for " + option.topic.orElse("all inputs")
                        + "; give it once, or for each as TOPIC=WHERE");
            }
        }
        return options;
    }

    private static StartOption parse(String text) {
        return find(text)
                .orElseThrow(
                        () -> new ProblemException(
                                "--start " + text
                                        + ": give earliest, latest, a time with its zone such as 2027-01-08T06:00Z, group:NAME or offsets:FILE. A stage that replaces another may also resume"));
    }

    /** Empty if the text is malformed. */
    static Optional<StartOption> find(String text) {
        Matcher named = WITH_TOPIC.matcher(text);
        Optional<String> topic = named.matches() ? Optional.of(named.group(1)) : Optional.empty();
        String where = topic.isPresent() ? named.group(2) : text;
        if (where.startsWith(FILE) && !where.equals(FILE)) {
            return Optional.of(new StartOption(
                    topic,
                    FILE
                            + Path.of(where.substring(FILE.length()))
                                    .toAbsolutePath()
                                    .normalize()));
        }
        return Optional.of(new StartOption(topic, where))
                .filter(option -> where.matches("earliest|latest|resume|" + GROUP + ".+")
                        || option.time().isPresent());
    }

    Optional<Long> time() {
        return timeOf(where);
    }

    String text() {
        return topic.map(name -> name + "=").orElse("") + where;
    }

    StartAt toStart(KafkaAccess kafka) {
        if (where.startsWith(FILE)) {
            Path file = Path.of(where.substring(FILE.length()));
            return new StartAt.Offsets(
                    file.toString(), name -> OffsetsFile.read(file).getOrDefault(name, List.of()));
        }
        if (where.startsWith(GROUP)) {
            String group = where.substring(GROUP.length());
            return new StartAt.Offsets(
                    "consumer group " + group,
                    name -> CommittedOffsets.fetch(kafka.clientConfig(), group, name).entrySet().stream()
                            .map(entry -> new StartAt.Offset(entry.getKey(), entry.getValue(), Optional.empty()))
                            .toList(),
                    true);
        }
        return switch (where) {
            case "earliest" -> new StartAt.Earliest();
            case "latest" -> new StartAt.Latest();
            case "resume" -> new StartAt.Resume();
            default -> new StartAt.Time(timeOf(where).orElseThrow());
        };
    }

    /** Kafka gives a meaning of its own to a time below 0. */
    private static Optional<Long> timeOf(String text) {
        try {
            return Optional.of(
                    Math.max(0, OffsetDateTime.parse(text).toInstant().toEpochMilli()));
        } catch (DateTimeParseException | ArithmeticException _) {
            return Optional.empty();
        }
    }
}
