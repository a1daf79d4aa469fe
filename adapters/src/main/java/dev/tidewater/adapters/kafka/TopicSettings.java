package dev.tidewater.adapters.kafka;

import dev.tidewater.engine.protocol.Topics;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.Config;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.common.config.TopicConfig;
import org.apache.kafka.common.record.TimestampType;

/** The settings that we give to new topics, and those that a job's own topics cannot do without. */
final class TopicSettings {
    /** A record of 2 MiB, with room for the batch around it. */
    private static final int JOB_BATCH_BYTES = (2 << 20) + (64 << 10);

    /** Trimming frees only whole segments, and every journal partition has one open. */
    private static final int SEGMENT_BYTES = 32 << 20;

    private static final String FOR_EVER = "-1";

    private TopicSettings() {}

    static Map<String, String> forJobTopic(int replicas) {
        return Map.of(
                TopicConfig.MIN_IN_SYNC_REPLICAS_CONFIG,
                replicas >= 3 ? "2" : "1",
                TopicConfig.MAX_MESSAGE_BYTES_CONFIG,
                Integer.toString(JOB_BATCH_BYTES));
    }

    static Map<String, String> forInternalTopic(int replicas) {
        Map<String, String> settings = new HashMap<>(forJobTopic(replicas));
        settings.put(TopicConfig.MAX_MESSAGE_BYTES_CONFIG, Integer.toString(Topics.MAX_RECORD_BYTES));
        settings.put(TopicConfig.CLEANUP_POLICY_CONFIG, TopicConfig.CLEANUP_POLICY_DELETE);
        settings.put(TopicConfig.RETENTION_MS_CONFIG, FOR_EVER);
        settings.put(TopicConfig.RETENTION_BYTES_CONFIG, FOR_EVER);
        settings.put(TopicConfig.UNCLEAN_LEADER_ELECTION_ENABLE_CONFIG, "false");
        settings.put(TopicConfig.SEGMENT_BYTES_CONFIG, Integer.toString(SEGMENT_BYTES));
        // So that a node's clock cannot get its records refused, and the answers tell it the brokers' time.
        settings.put(TopicConfig.MESSAGE_TIMESTAMP_TYPE_CONFIG, TimestampType.LOG_APPEND_TIME.name);
        return settings;
    }

    /** The changes, as {@code name=value}, without which an internal topic could lose or refuse a commit. */
    static List<String> corrections(Config actual, int replicas) {
        Map<String, String> wanted = forInternalTopic(replicas);
        List<String> corrections = new ArrayList<>();
        for (ConfigEntry entry : actual.entries()) {
            String value = wanted.get(entry.name());
            if (value != null && entry.value() != null && !willDo(entry.name(), entry.value(), value)) {
                corrections.add(entry.name() + "=" + value);
            }
        }
        Collections.sort(corrections);
        return corrections;
    }

    private static boolean willDo(String name, String actual, String wanted) {
        return switch (name) {
            case TopicConfig.SEGMENT_BYTES_CONFIG -> Long.parseLong(actual) >= Topics.MAX_RECORD_BYTES;
            case TopicConfig.MAX_MESSAGE_BYTES_CONFIG, TopicConfig.MIN_IN_SYNC_REPLICAS_CONFIG ->
                Long.parseLong(actual) >= Long.parseLong(wanted);
            default -> actual.equals(wanted);
        };
    }
}
