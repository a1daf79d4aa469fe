package dev.tidewater.adapters.kafka;

import dev.tidewater.engine.port.TopicUse;
import dev.tidewater.engine.protocol.Topics;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.kafka.common.config.TopicConfig;
import org.apache.kafka.common.record.TimestampType;

/** The settings that we give to new topics, and those that a job's own topics cannot do without. */
final class TopicSettings {
    /** Two can have every acknowledged record while the third restarts. */
    static final int SAFE_REPLICAS = 3;

    /** Trimming frees only whole segments, and every journal partition has one open. */
    private static final int SEGMENT_BYTES = 32 << 20;

    /** Kafka's default, and what earlier versions gave the topics between stages. Any other limit is an operator's choice. */
    private static final String A_WEEK = Long.toString(Duration.ofDays(7).toMillis());

    /** A week of two controllers' ticks for 32 busy partitions, or about ten hours for a thousand. */
    private static final long TICKS_BYTES = 4L << 30;

    private static final String FOR_EVER = "-1";

    /** A running job keeps minutes of its journal and its control log. A stopped one is lost once they expire. */
    private static final Duration MIN_RETENTION = Duration.ofDays(30);

    /** Records go in parts of under this size. Smaller ones would work, but slowly. */
    private static final int MIN_MESSAGE_BYTES = 1_000_000;

    /** What to ask for in turn, where a service's rules refuse the first choice. */
    private static final Map<String, List<String>> SECOND_CHOICES = Map.of(
            TopicConfig.MAX_MESSAGE_BYTES_CONFIG,
                    numbers(8 << 20, 4 << 20, Topics.MAX_JOB_BATCH_BYTES, 2 << 20, 1 << 20),
            TopicConfig.SEGMENT_BYTES_CONFIG, numbers(64 << 20, 128 << 20, 256 << 20),
            TopicConfig.RETENTION_MS_CONFIG,
                    numbers(Duration.ofDays(365).toMillis(), Duration.ofDays(90).toMillis(), MIN_RETENTION.toMillis()));

    private TopicSettings() {}

    static Map<String, String> forNewTopic(TopicUse use, int replicas) {
        Map<String, String> settings = new HashMap<>();
        settings.put(TopicConfig.MIN_IN_SYNC_REPLICAS_CONFIG, minInSync(replicas));
        settings.put(TopicConfig.MAX_MESSAGE_BYTES_CONFIG, Integer.toString(Topics.MAX_JOB_BATCH_BYTES));
        if (use == TopicUse.BETWEEN_STAGES) {
            settings.put(TopicConfig.MAX_MESSAGE_BYTES_CONFIG, Integer.toString(Topics.MAX_INTERNAL_BATCH_BYTES));
            // The controller trims what has been read. A limit blocks the reader that it overtakes, so an operator may
            // set one.
            settings.put(TopicConfig.RETENTION_MS_CONFIG, FOR_EVER);
            settings.put(TopicConfig.RETENTION_BYTES_CONFIG, FOR_EVER);
        }
        if (use == TopicUse.TICKS) {
            settings.put(TopicConfig.CLEANUP_POLICY_CONFIG, TopicConfig.CLEANUP_POLICY_DELETE);
            settings.put(TopicConfig.RETENTION_MS_CONFIG, A_WEEK);
            settings.put(TopicConfig.RETENTION_BYTES_CONFIG, Long.toString(TICKS_BYTES));
            settings.put(TopicConfig.SEGMENT_BYTES_CONFIG, Integer.toString(SEGMENT_BYTES));
            // So that a controller's clock can neither get ticks refused nor make them expire.
            settings.put(TopicConfig.MESSAGE_TIMESTAMP_TYPE_CONFIG, TimestampType.LOG_APPEND_TIME.name);
        }
        settings.putAll(needed(use, replicas));
        if (use == TopicUse.COMMITS) {
            settings.put(TopicConfig.MAX_MESSAGE_BYTES_CONFIG, Integer.toString(Topics.MAX_RECORD_BYTES));
            settings.put(TopicConfig.SEGMENT_BYTES_CONFIG, Integer.toString(SEGMENT_BYTES));
        }
        return settings;
    }

    /** The values to ask for, best first. */
    static List<String> choicesFor(String name, String wanted) {
        Stream<String> others = SECOND_CHOICES.getOrDefault(name, List.of()).stream()
                .filter(other -> !name.equals(TopicConfig.MAX_MESSAGE_BYTES_CONFIG)
                        || Long.parseLong(other) < Long.parseLong(wanted));
        return Stream.concat(Stream.of(wanted), others).toList();
    }

    /** What an operator should know of a topic that is safe to run on. */
    static Optional<String> caveat(String topic, TopicUse use, Map<String, String> actual) {
        String retention = actual.getOrDefault(TopicConfig.RETENTION_MS_CONFIG, FOR_EVER);
        return use == TopicUse.COMMITS
                        && !retention.equals(FOR_EVER)
                        && willDo(TopicConfig.RETENTION_MS_CONFIG, retention, FOR_EVER)
                ? Optional.of(
                        "topic %s keeps records for %d days, and a job that is stopped for longer loses its state; take a savepoint before such a stop"
                                .formatted(
                                        topic,
                                        Duration.ofMillis(Long.parseLong(retention))
                                                .toDays()))
                : Optional.empty();
    }

    /** The changes, as {@code name=value}, without which a topic could lose or refuse what the job relies on. */
    static List<String> corrections(TopicUse use, Map<String, String> actual, int replicas) {
        List<String> corrections = new ArrayList<>();
        needed(use, replicas).forEach((name, wanted) -> {
            String value = actual.get(name);
            if (value != null && !willDo(name, value, wanted)) {
                corrections.add(name + "=" + wanted);
            }
        });
        return corrections;
    }

    /** The changes that a topic needs too, but whose lack does not keep a node from starting. */
    static List<String> advice(TopicUse use, Map<String, String> actual) {
        return use == TopicUse.BETWEEN_STAGES && A_WEEK.equals(actual.get(TopicConfig.RETENTION_MS_CONFIG))
                ? List.of(TopicConfig.RETENTION_MS_CONFIG + "=" + FOR_EVER)
                : List.of();
    }

    /** Whether a record may be acknowledged while only one disk has it. */
    static boolean trustsOneDisk(Map<String, String> actual, int replicas) {
        return replicas == 1 || "1".equals(actual.get(TopicConfig.MIN_IN_SYNC_REPLICAS_CONFIG));
    }

    private static Map<String, String> needed(TopicUse use, int replicas) {
        Map<String, String> settings = new TreeMap<>();
        if (use == TopicUse.TICKS) {
            // A tick that is lost or refused costs a gap, and is no reason to keep a job from running.
            return settings;
        }
        settings.put(TopicConfig.UNCLEAN_LEADER_ELECTION_ENABLE_CONFIG, "false");
        settings.put(TopicConfig.MIN_IN_SYNC_REPLICAS_CONFIG, minInSync(replicas));
        if (use != TopicUse.EXTERNAL) {
            settings.put(TopicConfig.CLEANUP_POLICY_CONFIG, TopicConfig.CLEANUP_POLICY_DELETE);
        }
        if (use == TopicUse.COMMITS) {
            settings.put(TopicConfig.MAX_MESSAGE_BYTES_CONFIG, Integer.toString(MIN_MESSAGE_BYTES));
            settings.put(TopicConfig.RETENTION_MS_CONFIG, FOR_EVER);
            settings.put(TopicConfig.RETENTION_BYTES_CONFIG, FOR_EVER);
            // So that a node's clock cannot get its records refused, and the answers tell it the brokers' time.
            settings.put(TopicConfig.MESSAGE_TIMESTAMP_TYPE_CONFIG, TimestampType.LOG_APPEND_TIME.name);
        }
        return settings;
    }

    private static List<String> numbers(long... values) {
        return LongStream.of(values).mapToObj(Long::toString).toList();
    }

    private static String minInSync(int replicas) {
        return replicas >= SAFE_REPLICAS ? "2" : "1";
    }

    private static boolean willDo(String name, String actual, String wanted) {
        return switch (name) {
            case TopicConfig.RETENTION_MS_CONFIG ->
                actual.equals(FOR_EVER) || Long.parseLong(actual) >= MIN_RETENTION.toMillis();
            case TopicConfig.MAX_MESSAGE_BYTES_CONFIG, TopicConfig.MIN_IN_SYNC_REPLICAS_CONFIG ->
                Long.parseLong(actual) >= Long.parseLong(wanted);
            default -> actual.equals(wanted);
        };
    }
}
