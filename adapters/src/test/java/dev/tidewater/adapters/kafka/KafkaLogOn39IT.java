package dev.tidewater.adapters.kafka;

import org.junit.jupiter.api.extension.ExtendWith;

/** The same contract, on the oldest Kafka that is supported. */
@ExtendWith(OnKafka39.class)
class KafkaLogOn39IT extends KafkaLogIT {}
