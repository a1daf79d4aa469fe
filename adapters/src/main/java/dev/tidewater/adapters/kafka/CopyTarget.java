package dev.tidewater.adapters.kafka;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.config.TopicConfig;

/** What a topic's settings must be if it is to keep a copy as it was written, until a job has had time to read it. */
record CopyTarget(Map<String, String> settings) {
    /** A job that comes later than this is refused if it finds records gone. */
    private static final Duration TIME_TO_START = Duration.ofHours(1);

    /** The settings that have to be changed. */
    List<String> corrections(boolean sourceIsCompacted, long oldestAgeMillis, long bytes) {
        List<String> corrections = new ArrayList<>();
        if ("LogAppendTime".equals(settings.get(TopicConfig.MESSAGE_TIMESTAMP_TYPE_CONFIG))) {
            corrections.add(TopicConfig.MESSAGE_TIMESTAMP_TYPE_CONFIG + "=CreateTime");
        }
        if (isCompacted() && !sourceIsCompacted) {
            corrections.add(TopicConfig.CLEANUP_POLICY_CONFIG + "=delete");
        }
        if (policy().contains(TopicConfig.CLEANUP_POLICY_DELETE)) {
            if (isBelow(TopicConfig.RETENTION_MS_CONFIG, oldestAgeMillis + TIME_TO_START.toMillis())) {
                corrections.add(TopicConfig.RETENTION_MS_CONFIG + "=-1");
            }
            if (isBelow(TopicConfig.RETENTION_BYTES_CONFIG, bytes)) {
                corrections.add(TopicConfig.RETENTION_BYTES_CONFIG + "=-1");
            }
        }
        return corrections;
    }

    boolean isCompacted() {
        return policy().contains(TopicConfig.CLEANUP_POLICY_COMPACT);
    }

    private String policy() {
        return settings.getOrDefault(TopicConfig.CLEANUP_POLICY_CONFIG, TopicConfig.CLEANUP_POLICY_DELETE);
    }

    private boolean isBelow(String setting, long needed) {
        long limit = Long.parseLong(settings.getOrDefault(setting, "-1"));
        return limit >= 0 && limit < needed;
    }
}
