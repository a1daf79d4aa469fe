package dev.tidewater.verify.chaos.clients;

import dev.tidewater.verify.chaos.check.InputRules;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.producer.ProducerRecord;

/**
 * Who orders and views what, and when by their clocks. A few customers and items are hot, and which they are shifts. Most
 * are so cold that their timers fall due with no event of theirs near.
 */
public record ShopTraffic(int customers, int partitions) {
    private static final long ORIGIN_MILLIS = 1_798_761_600_000L;
    private static final long SHIFT_MILLIS = 20_000;

    int items() {
        return Math.ceilDiv(customers, 4);
    }

    String customer(RandomGenerator random, long elapsedMillis) {
        return "c" + uneven(customers, 4, random, elapsedMillis);
    }

    String item(RandomGenerator random, long elapsedMillis) {
        return "i" + uneven(items(), 2, random, elapsedMillis);
    }

    ProducerRecord<String, String> draw(RandomGenerator random, long elapsedMillis) {
        boolean isOrder = random.nextBoolean();
        String customer = customer(random, elapsedMillis);
        int partition = isOrder ? InputRules.partitionOf(customer, partitions) : uneven(partitions, 2, random, 0);
        // Times are coarse, so that many tie or fall on the bound of a window, and give or take the millisecond that
        // decides. Partitions' clocks differ, and some events are behind by more than the lateness.
        long behind = partition % 4 * 300L + (random.nextInt(5) == 0 ? random.nextInt(2600) : 0);
        long millis = (elapsedMillis - behind) / 50 * 50 - (random.nextInt(4) == 0 ? 1 : 0);
        String value = random.nextInt(200) == 0 ? "garbage" : value(millis, item(random, elapsedMillis), random);
        String key = isOrder || random.nextBoolean() ? customer : null;
        return new ProducerRecord<>(isOrder ? "orders" : "views", partition, key, value);
    }

    /** One record for each partition, so far ahead that every earlier window closes and every earlier timer fires. */
    List<ProducerRecord<String, String>> closing(RandomGenerator random, long elapsedMillis) {
        long millis = elapsedMillis + Duration.ofHours(1).toMillis();
        List<ProducerRecord<String, String>> records = new ArrayList<>();
        for (int partition = 0, number = 0; partition < partitions; number++) {
            String customer = "closer" + number;
            if (InputRules.partitionOf(customer, partitions) == partition) {
                records.add(new ProducerRecord<>("orders", partition, customer, value(millis, "i0", random)));
                records.add(new ProducerRecord<>("views", partition, customer, value(millis, "i0", random)));
                partition++;
            }
        }
        return records;
    }

    /** Long after the closing records, a view of amount 1 in each partition, and then one that closes its windows. */
    public static List<ProducerRecord<String, String>> oneViewInEach(String item, int partitions) {
        long millis = ORIGIN_MILLIS + Duration.ofDays(30).toMillis();
        return IntStream.range(0, partitions)
                .boxed()
                .flatMap(partition -> Stream.of(millis + " " + item + " 1", (millis + 60_000) + " i0 1")
                        .map(value -> new ProducerRecord<>("views", partition, "", value)))
                .toList();
    }

    /** One that takes the stage {@code stock} a few milliseconds. */
    ProducerRecord<String, String> slowOrder(RandomGenerator random, long elapsedMillis) {
        return order(customer(random, elapsedMillis), value(elapsedMillis, "slow", random));
    }

    /** An order that makes the job throw, behind one of the same time, so that it does nothing to the watermark. */
    List<ProducerRecord<String, String>> poison(RandomGenerator random, long elapsedMillis) {
        String customer = customer(random, elapsedMillis);
        return List.of(
                order(customer, value(elapsedMillis, "i0", random)),
                order(customer, value(elapsedMillis, "POISON", random)));
    }

    ProducerRecord<String, String> order(String customer, String value) {
        return new ProducerRecord<>("orders", InputRules.partitionOf(customer, partitions), customer, value);
    }

    public int filingOf(String topic, int partition) {
        return topic.equals("orders") ? partition : partitions + partition;
    }

    private static String value(long millis, String item, RandomGenerator random) {
        return (ORIGIN_MILLIS + millis) + " " + item + " " + random.nextLong(1_000_000_000L, 9_000_000_000L);
    }

    private static int uneven(int count, int power, RandomGenerator random, long elapsedMillis) {
        int rank = (int) (count * Math.pow(random.nextDouble(), power));
        return (int) ((rank + elapsedMillis / SHIFT_MILLIS * 37) % count);
    }
}
