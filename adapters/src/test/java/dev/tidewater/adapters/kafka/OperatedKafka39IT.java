package dev.tidewater.adapters.kafka;

import org.junit.jupiter.api.extension.ExtendWith;

@ExtendWith(OnKafka39.class)
class OperatedKafka39IT extends OperatedKafkaIT {}
