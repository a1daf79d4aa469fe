package dev.tidewater.bench.query;

/** An event or a result. In Kafka its key is decimal digits and its value is JSON. */
public record Row(String topic, long key, Record value) {}
