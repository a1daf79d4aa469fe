package dev.tidewater.verify.chaos.clients;

import dev.tidewater.verify.chaos.check.InputRules;
import dev.tidewater.verify.chaos.record.Recorder;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;
import org.apache.kafka.clients.producer.ProducerRecord;

/** Sends the meters' traffic. For one thread at a time. */
public final class Sender implements AutoCloseable {
    public static final String TOPIC = "readings";

    private final Producer producer;
    private final Traffic traffic;
    private final RandomGenerator random;
    private final Recorder recorder;

    public Sender(Kafka kafka, Numbering numbering, Traffic traffic, RandomGenerator random, Recorder recorder) {
        this.producer = new Producer(kafka, numbering, recorder);
        this.traffic = traffic;
        this.random = random;
        this.recorder = recorder;
    }

    public void sendHistory() {
        traffic.history(random).forEach(this::send);
        producer.flush();
    }

    public void sendDue(int eventsPerSecond) {
        producer.forEachDue(eventsPerSecond, millis -> send(traffic.draw(random, millis)));
    }

    /** A bill reads a meter's whole history, so whatever a move lost shows now. */
    public void billEveryMeter() {
        for (int meter = 0; meter < traffic.meters(); meter++) {
            send(traffic.bill(meter, TimeUnit.NANOSECONDS.toMillis(recorder.nanos())));
        }
        producer.flush();
    }

    /** Waits until all has been sent, and forgets what it knew of the topic. */
    public void startAfresh() {
        producer.reconnect();
        producer.flush();
    }

    public void sendHugeBadRecord() {
        send(new Traffic.Message(traffic.key(random.nextInt(traffic.meters())), Producer.hugeValue(random)));
    }

    /** Bills every meter as a sender does that knows the topic to have twice its partitions. */
    public void billEveryMeterAfterDoubling() {
        for (int meter = 0; meter < traffic.meters(); meter++) {
            Traffic.Message bill = traffic.bill(meter, TimeUnit.NANOSECONDS.toMillis(recorder.nanos()));
            int partition = InputRules.partitionOf(Objects.requireNonNull(bill.key()), 2 * traffic.partitions());
            producer.send(
                    new ProducerRecord<>(TOPIC, partition, bill.key(), bill.value()), partition % traffic.partitions());
        }
        producer.flush();
    }

    @Override
    public void close() {
        producer.close();
    }

    private void send(Traffic.Message message) {
        int partition = message.partition()
                .orElseGet(() -> InputRules.partitionOf(Objects.requireNonNull(message.key()), traffic.partitions()));
        producer.send(new ProducerRecord<>(TOPIC, partition, message.key(), message.value()), partition);
    }
}
