package dev.tidewater.verify.chaos.clients;

import dev.tidewater.verify.chaos.record.Recorder;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;
import org.apache.kafka.clients.producer.ProducerRecord;

/** Sends the shop's traffic. For one thread at a time. */
public final class ShopSender implements AutoCloseable {
    private static final int SLOW_ORDERS = 1000;

    private final Producer producer;
    private final ShopTraffic traffic;
    private final RandomGenerator random;
    private final Recorder recorder;

    public ShopSender(
            Kafka kafka, Numbering numbering, ShopTraffic traffic, RandomGenerator random, Recorder recorder) {
        this.producer = new Producer(kafka, numbering, recorder);
        this.traffic = traffic;
        this.random = random;
        this.recorder = recorder;
        producer.flush();
    }

    public void sendDue(int eventsPerSecond) {
        producer.forEachDue(eventsPerSecond, millis -> send(traffic.draw(random, millis)));
    }

    public void sendClosing() {
        traffic.closing(random, TimeUnit.NANOSECONDS.toMillis(recorder.nanos())).forEach(this::send);
        producer.flush();
    }

    /** Waits until all has been sent, and forgets what it knew of the topics. */
    public void startAfresh() {
        producer.reconnect();
        producer.flush();
    }

    public void sendHugeBadRecord() {
        send(traffic.order(traffic.customer(random, 0), Producer.hugeValue(random)));
    }

    public void sendSlowOrders() {
        for (int i = 0; i < SLOW_ORDERS; i++) {
            send(traffic.slowOrder(random, TimeUnit.NANOSECONDS.toMillis(recorder.nanos())));
        }
    }

    public void sendPoison() {
        traffic.poison(random, TimeUnit.NANOSECONDS.toMillis(recorder.nanos())).forEach(this::send);
        producer.flush();
    }

    @Override
    public void close() {
        producer.close();
    }

    private void send(ProducerRecord<String, String> record) {
        producer.send(record, traffic.filingOf(record.topic(), record.partition()));
    }
}
