/**
 * The engine's log on Kafka, spoken directly through kafka-clients' {@code NetworkClient}, which brings TLS and SASL.
 * {@code KafkaProducer} hides the producer id that exactly-once output rests on, and {@code KafkaConsumer} has one
 * position a partition and makes objects for every record.
 *
 * <p>{@link dev.tidewater.adapters.kafka.KafkaLog} hands each call to one {@code IoThread}, which owns everything else
 * here. A call finds its partition's leader in {@code Routes}, joins others bound for that broker in {@code Writes} or
 * {@code Reads}, and travels on the {@code Connection} of its {@code Lane}. Only the {@code Unpackers} work on other threads.
 *
 * <p>This is the only package that uses classes which Kafka does not promise to keep stable.
 */
package dev.tidewater.adapters.kafka;
