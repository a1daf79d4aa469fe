package dev.tidewater.adapters.kafka;

import java.util.OptionalLong;
import org.apache.kafka.clients.admin.AdminClientConfig;

/** Those of Kafka's usual client settings that the user gave. Kafka's defaults for them do not apply here. */
record ClientSettings(AdminClientConfig config) {
    OptionalLong given(String name) {
        return config.originals().containsKey(name) && config.values().get(name) instanceof Number number
                ? OptionalLong.of(number.longValue())
                : OptionalLong.empty();
    }
}
