package dev.tidewater.adapters.kafka;

import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;

/** Kafka cannot be used as it stands. The message is one line, meant for the person who started the job. */
public final class KafkaSetupException extends RuntimeException {
    KafkaSetupException(String message) {
        super(message);
    }

    KafkaSetupException(String message, Throwable cause) {
        super(message, cause);
    }

    static KafkaSetupException badConfig(RuntimeException failure) {
        Throwable root = failure;
        while (root.getCause() != null) {
            root = root.getCause();
        }
        if (String.valueOf(root.getMessage()).contains("JAAS config")) {
            // Kafka quotes the word at which it stumbled, which is often part of the password.
            return new KafkaSetupException(
                    "The Kafka client settings cannot be used: sasl.jaas.config is missing, or is"
                            + " not like MODULE required username=\"NAME\" password=\"PASSWORD\";");
        }
        return new KafkaSetupException("The Kafka client settings cannot be used: " + root.getMessage(), failure);
    }

    public boolean isMissingTopic() {
        return getCause() instanceof KafkaSetupException inner
                ? inner.isMissingTopic()
                : getCause() instanceof UnknownTopicOrPartitionException;
    }
}
