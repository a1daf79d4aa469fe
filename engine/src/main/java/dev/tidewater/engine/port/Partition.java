package dev.tidewater.engine.port;

/** One partition of a Kafka topic. */
public record Partition(String topic, int index) {
    @Override
    public String toString() {
        return topic + "-" + index;
    }
}
