package dev.tidewater.verify.chaos.check.shop;

import static java.util.stream.Collectors.groupingBy;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The windows and joins of one item, whether or not the watermark has reached them. Each line begins with its time. */
record Item(String name, List<Fact> sales, List<Fact> views, List<Change> lateViews) {
    private static final long SECOND = 1000;

    /** A view as a change of its item's row. A late one is made just after the watermark that it met. */
    record Change(long atMillis, Fact view) {}

    Stream<Line> lines() {
        NavigableMap<Long, Fact> rows = rowsByTime();
        NavigableMap<Long, List<Fact>> viewsByTime =
                views.stream().collect(groupingBy(Fact::millis, TreeMap::new, Collectors.toList()));
        return Stream.of(
                        windows("tumbling", sales, SECOND),
                        windows("sliding", views, 3 * SECOND),
                        sessions(viewsByTime),
                        sales.stream().flatMap(sale -> pairs(sale, viewsByTime)),
                        sales.stream().map(sale -> latest(sale, rows)))
                .flatMap(lines -> lines);
    }

    /** One starts every second. */
    private Stream<Line> windows(String topic, List<Fact> facts, long size) {
        Map<Long, Long> sums = new TreeMap<>();
        for (Fact fact : facts) {
            for (long start = fact.millis() / SECOND * SECOND; start + size > fact.millis(); start -= SECOND) {
                sums.merge(start, fact.amount(), Long::sum);
            }
        }
        return sums.entrySet().stream().map(sum -> window(topic, sum.getKey(), sum.getKey() + size, sum.getValue()));
    }

    private Stream<Line> sessions(NavigableMap<Long, List<Fact>> viewsByTime) {
        List<Line> sessions = new ArrayList<>();
        long start = Long.MAX_VALUE;
        long sum = 0;
        for (Map.Entry<Long, List<Fact>> moment : viewsByTime.entrySet()) {
            start = Math.min(start, moment.getKey());
            sum += moment.getValue().stream().mapToLong(Fact::amount).sum();
            Long next = viewsByTime.higherKey(moment.getKey());
            if (next == null || next - moment.getKey() >= SECOND) {
                sessions.add(window("sessions", start, moment.getKey() + SECOND, sum));
                start = Long.MAX_VALUE;
                sum = 0;
            }
        }
        return sessions.stream();
    }

    private Stream<Line> pairs(Fact sale, NavigableMap<Long, List<Fact>> viewsByTime) {
        return viewsByTime.subMap(sale.millis() - 100, true, sale.millis() + 200, true).values().stream()
                .flatMap(List::stream)
                .map(view -> new Line(
                        "pairs",
                        name,
                        Math.max(sale.millis(), view.millis()) + " " + sale.origin() + " " + view.amount()));
    }

    /** Changes of one moment apply in the order of their bytes, and all amounts have ten digits. None replaces a newer view. */
    private NavigableMap<Long, Fact> rowsByTime() {
        NavigableMap<Long, Fact> rows = new TreeMap<>();
        Stream.concat(views.stream().map(view -> new Change(view.millis(), view)), lateViews.stream())
                .sorted(Comparator.comparingLong(Change::atMillis)
                        .thenComparingLong(change -> change.view().millis())
                        .thenComparingLong(change -> change.view().amount()))
                .forEachOrdered(change -> {
                    if (rows.isEmpty()
                            || rows.lastEntry().getValue().millis()
                                    <= change.view().millis()) {
                        rows.put(change.atMillis(), change.view());
                    }
                });
        return rows;
    }

    private Line latest(Fact sale, NavigableMap<Long, Fact> rows) {
        Map.Entry<Long, Fact> last = rows.floorEntry(sale.millis());
        long amount = last == null ? 0 : last.getValue().amount();
        return new Line("latest", name, sale.millis() + " " + sale.origin() + " " + amount);
    }

    private Line window(String topic, long start, long end, long sum) {
        return new Line(topic, name, (end - 1) + " " + start + " " + sum);
    }
}
