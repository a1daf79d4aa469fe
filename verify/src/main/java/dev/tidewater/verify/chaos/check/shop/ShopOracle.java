package dev.tidewater.verify.chaos.check.shop;

import static java.util.stream.Collectors.groupingBy;

import dev.tidewater.verify.chaos.check.InputRules;
import dev.tidewater.verify.chaos.record.Entry;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;

/** All that the shop job owes for some input, once its timers in processing time have fallen due. */
public final class ShopOracle {
    /** Those whose lines wait for the watermark. Each has the name of its stage. */
    static final List<String> TIMED = List.of("tumbling", "sliding", "sessions", "pairs", "latest");

    public static final List<String> OUTPUTS = Stream.concat(
                    Stream.of("ledger", "reminders", "stock", "late-orders", "late-views", "bad-orders", "bad-views"),
                    TIMED.stream())
            .toList();

    static final long LATENESS_MILLIS = 2000;

    private final int partitions;
    private final List<Line> lines = new ArrayList<>();
    private final List<Fact> sales = new ArrayList<>();
    private final List<Fact> views = new ArrayList<>();
    private final Map<String, List<Item.Change>> lateViews = new HashMap<>();
    private final Map<String, Customer> customers = new HashMap<>();
    private final Map<String, Long> watermarks = new HashMap<>();

    /** @param inputs the partitions of {@code orders}, and then those of {@code views} */
    public ShopOracle(List<List<Entry.Input>> inputs) {
        partitions = inputs.size() / 2;
        for (int partition = 0; partition < partitions; partition++) {
            replay("orders", partition, inputs.get(partition));
            replay("views", partition, inputs.get(partitions + partition));
        }
        customers.values().forEach(Customer::catchUp);
        for (Fact sale : sales) {
            lines.add(new Line("stock", sale.item(), sale.origin() + " " + sale.millis() + " " + sale.amount()));
        }
        Map<String, List<Fact>> sold = sales.stream().collect(groupingBy(Fact::item));
        Map<String, List<Fact>> viewed = views.stream().collect(groupingBy(Fact::item));
        Stream.concat(sold.keySet().stream(), viewed.keySet().stream())
                .distinct()
                .map(item -> new Item(
                        item,
                        sold.getOrDefault(item, List.of()),
                        viewed.getOrDefault(item, List.of()),
                        lateViews.getOrDefault(item, List.of())))
                .flatMap(Item::lines)
                .filter(line -> line.number(0) <= watermarkOf(line.topic()))
                .forEach(lines::add);
    }

    public List<Line> lines() {
        return lines;
    }

    int partitions() {
        return partitions;
    }

    List<Fact> sales() {
        return sales;
    }

    Set<String> customers() {
        return customers.keySet();
    }

    Customer customer(String name) {
        return customers.getOrDefault(name, new Customer(name, new TreeMap<>(), lines, sales));
    }

    private void replay(String topic, int partition, List<Entry.Input> inputs) {
        NavigableMap<Long, Long> offsetsByWatermark = new TreeMap<>();
        long watermark = Long.MIN_VALUE;
        for (Entry.Input input : inputs) {
            String key = Objects.requireNonNullElse(input.key(), "");
            Fact fact = Fact.parse(input.value()).orElse(null);
            if (fact == null || fact.millis() <= watermark) {
                String text = partition + " " + input.offset() + " " + InputRules.keptOf(input.value());
                lines.add(new Line((fact == null ? "bad-" : "late-") + topic, key, text));
                if (fact != null && topic.equals("views")) {
                    lateViews
                            .computeIfAbsent(fact.item(), _ -> new ArrayList<>())
                            .add(new Item.Change(watermark + 1, fact));
                }
                continue;
            }
            if (topic.equals("views")) {
                views.add(fact);
            } else {
                Customer customer =
                        customers.computeIfAbsent(key, _ -> new Customer(key, offsetsByWatermark, lines, sales));
                customer.catchUp();
                customer.order(fact, input.offset());
            }
            watermark = Math.max(watermark, fact.millis() - LATENESS_MILLIS - 1);
            offsetsByWatermark.putIfAbsent(watermark, input.offset());
        }
        watermarks.merge(topic, watermark, Math::min);
    }

    private long watermarkOf(String stage) {
        long ofOrders = watermarks.getOrDefault("orders", Long.MIN_VALUE);
        long ofViews = watermarks.getOrDefault("views", Long.MIN_VALUE);
        return switch (stage) {
            case "tumbling" -> ofOrders;
            case "sliding", "sessions" -> ofViews;
            default -> Math.min(ofOrders, ofViews);
        };
    }
}
