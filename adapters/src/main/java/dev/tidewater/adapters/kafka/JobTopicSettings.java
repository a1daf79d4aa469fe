package dev.tidewater.adapters.kafka;

import dev.tidewater.api.Job;
import dev.tidewater.api.Output;
import dev.tidewater.engine.protocol.Topics;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.kafka.common.config.TopicConfig;

/** The settings that a new topic gets for what the job reads from it or writes to it, on top of {@link TopicSettings}. */
public final class JobTopicSettings {
    /**
     * Each key's latest value stays for ever. A week's records all stay, since they show a publisher what was written before a crash.
     * Deletion with no limit removes nothing, and lets an operator purge the topic.
     */
    private static final Map<String, String> UPSERTS = Map.of(
            TopicConfig.CLEANUP_POLICY_CONFIG, "compact,delete",
            TopicConfig.MIN_COMPACTION_LAG_MS_CONFIG,
                    Long.toString(Duration.ofDays(7).toMillis()),
            TopicConfig.MAX_COMPACTION_LAG_MS_CONFIG, Long.toString(Long.MAX_VALUE),
            TopicConfig.RETENTION_MS_CONFIG, "-1",
            TopicConfig.RETENTION_BYTES_CONFIG, "-1");

    /** A limit in time would leave such a topic empty, and a broker that restarts forgets an empty partition's producers. */
    private static final Map<String, String> RARE_RECORDS =
            Map.of(TopicConfig.RETENTION_MS_CONFIG, "-1", TopicConfig.RETENTION_BYTES_CONFIG, Long.toString(10L << 30));

    /** A backlog finds its rows for as long as the ticks that order it are kept. Each start reads that week's changes. */
    private static final Map<String, String> BROADCAST = Map.of(
            TopicConfig.CLEANUP_POLICY_CONFIG, TopicConfig.CLEANUP_POLICY_COMPACT,
            TopicConfig.MIN_COMPACTION_LAG_MS_CONFIG,
                    Long.toString(Duration.ofDays(7).toMillis()),
            TopicConfig.MAX_COMPACTION_LAG_MS_CONFIG, Long.toString(Long.MAX_VALUE));

    private JobTopicSettings() {}

    /** For each topic that the job's stages read or write. */
    public static Map<String, Map<String, String>> of(Topics topics, Job job) {
        List<String> written = topics.outputsOf(job);
        Map<String, Duration> timed = Topics.timedInputsOf(job);
        Map<String, Map<String, String>> byTopic = new LinkedHashMap<>();
        for (String topic : topics.usedBy(job)) {
            Map<String, String> settings = new HashMap<>(retentionOf(topic, job));
            // An input must take a backfill.
            settings.putAll(written.contains(topic) ? OutputGuards.FOR_NEW_TOPIC : Map.of());
            Optional.ofNullable(timed.get(topic)).map(StampLimits::forNewTopic).ifPresent(settings::putAll);
            byTopic.put(topic, settings);
        }
        return byTopic;
    }

    /** A topic that gets records of several kinds keeps the brokers' defaults. */
    private static Map<String, String> retentionOf(String topic, Job job) {
        List<Output<?, ?>> outputs = job.outputs().stream()
                .filter(output -> !output.isInternal() && output.topic().equals(topic))
                .toList();
        boolean getsRejects = job.stages().stream()
                .anyMatch(stage -> topic.equals(stage.deadLetterTopic()) || topic.equals(stage.lateTopic()));
        if (outputs.isEmpty()
                && job.broadcastTables().stream()
                        .anyMatch(table -> table.topic().equals(topic))) {
            return BROADCAST;
        }
        if (outputs.isEmpty()) {
            return getsRejects ? RARE_RECORDS : Map.of();
        }
        return !getsRejects && outputs.stream().allMatch(Output::upserts) ? UPSERTS : Map.of();
    }
}
