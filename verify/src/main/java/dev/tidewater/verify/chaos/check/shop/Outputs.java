package dev.tidewater.verify.chaos.check.shop;

import static java.util.stream.Collectors.groupingBy;

import dev.tidewater.verify.chaos.record.Entry;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** What one job wrote, in the order in which the consumer got it. */
final class Outputs {
    private final List<Entry.Emitted> all;
    private final Map<String, Map<String, List<Entry.Emitted>>> byTopicAndKey;

    Outputs(List<Entry.Emitted> all) {
        this.all = all;
        byTopicAndKey = all.stream().collect(groupingBy(Entry.Emitted::topic, groupingBy(Entry.Emitted::key)));
    }

    List<Entry.Emitted> all() {
        return all;
    }

    Map<String, List<Entry.Emitted>> byKey(String topic) {
        return byTopicAndKey.getOrDefault(topic, Map.of());
    }

    Stream<Entry.Emitted> of(String topic) {
        return byKey(topic).values().stream().flatMap(List::stream);
    }

    /** An item's first sales, in the order that its internal topic gave them. Fewer, if it never had so many. */
    List<Entry.Emitted> firstSales(String item, long count) {
        List<Entry.Emitted> sales = byKey("stock").getOrDefault(item, List.of());
        return sales.subList(0, Math.clamp(count, 0, sales.size()));
    }

    /** The state {@code sold} after so many. */
    Map<String, String> soldAfter(String item, long count) {
        List<Entry.Emitted> sales = firstSales(item, count);
        if (sales.isEmpty()) {
            return Map.of();
        }
        Line tally = Line.restOf(sales.getLast());
        return Map.of("", tally.word(0) + " " + tally.word(1));
    }
}
