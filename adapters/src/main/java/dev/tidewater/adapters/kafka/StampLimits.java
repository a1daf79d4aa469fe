package dev.tidewater.adapters.kafka;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.kafka.common.config.TopicConfig;
import org.apache.kafka.common.record.TimestampType;

/**
 * Keeps records that are stamped in the future out of an input with event time. Only the broker sees when a record arrives. To a
 * worker that reads it later, it looks just like a sound one.
 */
final class StampLimits {
    private static final String LIMIT = TopicConfig.MESSAGE_TIMESTAMP_AFTER_MAX_MS_CONFIG;

    /** All that {@link #objection} goes by. */
    static final List<String> SETTINGS = List.of(LIMIT, TopicConfig.MESSAGE_TIMESTAMP_TYPE_CONFIG);

    private StampLimits() {}

    static Map<String, String> forNewTopic(Duration mostAhead) {
        return Map.of(LIMIT, Long.toString(mostAhead.toMillis()));
    }

    static String unreadable(String topic) {
        return "topic " + topic
                + " may take records that are stamped in the future, which would make sound events late."
                + " Give the job's Kafka user DescribeConfigs on it, so that it can tell";
    }

    /** What an operator must do, unless the topic's settings are enough. */
    static Optional<String> objection(String topic, Map<String, String> settings, Duration mostAhead) {
        String limit = settings.get(LIMIT);
        if (TimestampType.LOG_APPEND_TIME.name.equals(settings.get(TopicConfig.MESSAGE_TIMESTAMP_TYPE_CONFIG))
                || (limit != null && Long.parseLong(limit) <= mostAhead.toMillis())) {
            return Optional.empty();
        }
        return Optional.of(
                ("topic %s takes records that are stamped in the future, and in a backlog one of them would make"
                                + " sound events late. Set %s=%d or %s=LogAppendTime on it, or if such times are right, give the"
                                + " job's event time allowingFutureTimes()")
                        .formatted(topic, LIMIT, mostAhead.toMillis(), TopicConfig.MESSAGE_TIMESTAMP_TYPE_CONFIG));
    }
}
