package dev.tidewater.verify.chaos.clients;

import dev.tidewater.verify.chaos.check.InputRules;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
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

    int filingOf(String topic, int partition) {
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
