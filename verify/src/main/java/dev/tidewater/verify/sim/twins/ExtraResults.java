package dev.tidewater.verify.sim.twins;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * What a twin's {@link Extra} has written, and what it should have, as the manual describes the operators and with none of their code.
 * A joined table must end right. On the way no row may go back to an older version of either side.
 */
final class ExtraResults {
    private static final Pattern VERSION = Pattern.compile("\\b([pc])(\\d+)\\b");

    private final Extra extra;
    private final Recipe recipe;
    private final Script script;

    /** By key. Of a table it has only the latest row. */
    private final Map<String, List<String>> written = new TreeMap<>();

    /** By the result's key and the side's row, the newest version that a result has had. */
    private final Map<String, Integer> versions = new HashMap<>();

    private Optional<String> breach = Optional.empty();

    ExtraResults(Extra extra, Recipe recipe, Script script) {
        this.extra = extra;
        this.recipe = recipe;
        this.script = script;
    }

    void add(String key, Optional<String> value) {
        switch (extra) {
            case TABLE_JOIN, FOREIGN_KEY_JOIN, CROWDED_FOREIGN_KEY_JOIN -> {
                written.remove(key);
                value.ifPresent(row -> noteVersions(key, row));
            }
            case TOP_N_OF_A_TABLE, COMBINED_TOTAL -> written.remove(key);
            default -> {}
        }
        value.filter(text -> !text.equals("[]")).ifPresent(text -> addTo(written, key, text));
    }

    /** @param payments reads them, and expects the late ones in the late topic */
    Optional<String> faultGiven(List<Item> results, Supplier<List<Item>> payments) {
        Map<String, List<String>> right = new TreeMap<>();
        UnaryOperator<List<String>> essence = texts -> texts;
        switch (extra) {
            case NONE -> {}
            case DEDUPLICATION -> deduplicate(ordered(results), right);
            case OUTER_INTERVAL_JOIN -> {
                joinIntervals(results, payments.get(), right);
                essence = texts -> texts.stream().sorted().toList();
            }
            case TOP_N -> {
                rank(ordered(results), right);
                essence = ExtraResults::withoutRepeats;
            }
            case LONG_SLIDING_WINDOW -> sumWindows(results, right);
            case COMBINED_TOTAL ->
                results.stream()
                        .map(item -> Step.amountOf(item.text()))
                        .reduce(Long::sum)
                        .ifPresent(sum -> addTo(right, Extra.HOT_KEY, String.valueOf(sum)));
            case COMBINED_UPDATES -> {
                closeAndCorrect(results, right);
                essence = ExtraResults::stepsOf;
            }
            case TABLE_JOIN -> joinByKey(right);
            case FOREIGN_KEY_JOIN -> plansWithCustomers().forEach((key, row) -> addTo(right, key, row));
            case CROWDED_FOREIGN_KEY_JOIN -> joinCrowds(right);
            case TOP_N_OF_A_TABLE -> rankPlans(right);
        }
        Set<String> keys = new TreeSet<>(right.keySet());
        keys.addAll(written.keySet());
        for (String key : keys) {
            List<String> own = essence.apply(written.getOrDefault(key, List.of()));
            List<String> wanted = essence.apply(right.getOrDefault(key, List.of()));
            if (!own.equals(wanted)) {
                return Optional.of(extra + " gave " + key + " " + own + " instead of " + wanted);
            }
        }
        return breach.map(what -> "in " + extra + ", " + what);
    }

    private void noteVersions(String key, String row) {
        String left = row.substring(0, row.indexOf('+'));
        String customer =
                extra == Extra.FOREIGN_KEY_JOIN ? Extra.customerOf(left).orElse("") : "";
        VERSION.matcher(row).results().forEach(match -> {
            int version = Integer.parseInt(match.group(2));
            String side = match.group(1).equals("c") ? "c" + customer : "p";
            if (versions.merge(key + " " + side, version, Math::max) > version) {
                breach = Optional.of(key + " went back to " + row);
            }
        });
    }

    private List<Item> ordered(List<Item> items) {
        return recipe.isOrdered()
                ? items
                : items.stream()
                        .sorted(Comparator.comparingLong(Item::millis).thenComparing(Item::text))
                        .toList();
    }

    private static void deduplicate(List<Item> items, Map<String, List<String>> right) {
        Map<String, Long> ends = new HashMap<>();
        for (Item item : items) {
            String id = item.key() + " " + Extra.idOf(item.text());
            if (ends.getOrDefault(id, Long.MIN_VALUE) <= item.millis()) {
                ends.put(id, item.millis() + Step.LIFETIME.toMillis());
                addTo(right, item.key(), item.text());
            }
        }
    }

    private static void joinIntervals(List<Item> items, List<Item> payments, Map<String, List<String>> right) {
        for (Item item : items) {
            List<Item> partners =
                    payments.stream().filter(payment -> match(item, payment)).toList();
            partners.forEach(
                    payment -> addTo(right, item.key(), Step.joined(item.text(), Optional.of(payment.text()))));
            if (partners.isEmpty()) {
                addTo(right, item.key(), Step.joined(item.text(), Optional.empty()));
            }
        }
        payments.stream()
                .filter(payment -> items.stream().noneMatch(item -> match(item, payment)))
                .forEach(payment ->
                        addTo(right, payment.key(), Extra.both(Optional.empty(), Optional.of(payment.text()))));
    }

    private static boolean match(Item item, Item payment) {
        long after = payment.millis() - item.millis();
        return payment.key().equals(item.key()) && after >= -Step.GAP.toMillis() && after <= Step.WINDOW.toMillis();
    }

    private static void rank(List<Item> items, Map<String, List<String>> right) {
        Map<String, Map<Long, String>> latest = new HashMap<>();
        for (Item item : items) {
            Map<Long, String> rows = latest.computeIfAbsent(item.key(), _ -> new TreeMap<>());
            rows.put(Extra.idOf(item.text()), item.text());
            addTo(
                    right,
                    item.key(),
                    best(rows.entrySet().stream())
                            .map(Map.Entry::getValue)
                            .toList()
                            .toString());
        }
    }

    /** @param rows in the order of their ids */
    private static <I> Stream<Map.Entry<I, String>> best(Stream<Map.Entry<I, String>> rows) {
        return rows.sorted(Comparator.comparingLong(row -> -Step.amountOf(row.getValue())))
                .limit(Extra.TOP);
    }

    /** Only those that the script's last records close are sure to come, so the others are left out on both sides. */
    private void sumWindows(List<Item> items, Map<String, List<String>> right) {
        long size = Extra.LONG_WINDOW.toMillis();
        long slide = Extra.SHORT_SLIDE.toMillis();
        long lastStart = script.endMillis() + 5_000 - size;
        Map<String, Map<Long, Long>> sums = new HashMap<>();
        for (Item item : items) {
            Map<Long, Long> ofKey = sums.computeIfAbsent(item.key(), _ -> new TreeMap<>());
            for (long start = item.millis() - item.millis() % slide; start + size > item.millis(); start -= slide) {
                if (start <= lastStart) {
                    ofKey.merge(start, Step.amountOf(item.text()), Long::sum);
                }
            }
        }
        sums.forEach((key, ofKey) -> ofKey.forEach((start, sum) -> addTo(right, key, Step.total(start, sum))));
        written.values()
                .forEach(texts ->
                        texts.removeIf(text -> Long.parseLong(text.substring(0, text.indexOf('='))) > lastStart));
    }

    /** By window, the sum at its close and after each record that was late for it. */
    private static void closeAndCorrect(List<Item> items, Map<String, List<String>> right) {
        long size = Step.WINDOW.toMillis();
        items.stream()
                .collect(Collectors.groupingBy(item -> item.millis() - item.millis() % size))
                .forEach((start, inWindow) -> {
                    Map<Boolean, List<Long>> byLateness = inWindow.stream()
                            .collect(Collectors.partitioningBy(
                                    item -> item.metMillis() >= start + size - 1,
                                    Collectors.mapping(item -> Step.amountOf(item.text()), Collectors.toList())));
                    List<Long> steps = new ArrayList<>(byLateness.getOrDefault(true, List.of()));
                    byLateness.getOrDefault(false, List.of()).stream()
                            .reduce(Long::sum)
                            .ifPresent(steps::addFirst);
                    long sum = 0;
                    for (long step : steps) {
                        sum += step;
                        addTo(right, String.valueOf(start), String.valueOf(sum));
                    }
                });
    }

    /** What each sum has added to the one before it. The corrections of several senders come in any order. */
    private static List<String> stepsOf(List<String> sums) {
        return IntStream.range(0, sums.size())
                .mapToLong(index ->
                        Long.parseLong(sums.get(index)) - (index == 0 ? 0 : Long.parseLong(sums.get(index - 1))))
                .sorted()
                .mapToObj(String::valueOf)
                .toList();
    }

    private void joinByKey(Map<String, List<String>> right) {
        Map<String, String> plans = rowsOf(Script.PLANS);
        Map<String, String> customers = rowsOf(Script.CUSTOMERS);
        Stream.concat(plans.keySet().stream(), customers.keySet().stream())
                .distinct()
                .forEach(key -> addTo(
                        right,
                        key,
                        Extra.both(Optional.ofNullable(plans.get(key)), Optional.ofNullable(customers.get(key)))));
    }

    private Map<String, String> plansWithCustomers() {
        Map<String, String> customers = rowsOf(Script.CUSTOMERS);
        Map<String, String> rows = rowsOf(Script.PLANS);
        rows.replaceAll((_, plan) -> Step.joined(plan, Extra.customerOf(plan).map(customers::get)));
        return rows;
    }

    private void joinCrowds(Map<String, List<String>> right) {
        Map<String, String> customers = rowsOf(Script.CUSTOMERS);
        script.in(Script.PAYMENTS)
                .map(Sent::value)
                .filter(payment -> payment != null && Script.counts(payment))
                .flatMap(payment ->
                        IntStream.range(0, Extra.ROWS_PER_PAYMENT).mapToObj(number -> payment + "." + number))
                .forEach(row ->
                        addTo(right, row, Step.joined(row, Optional.ofNullable(customers.get(Extra.crowdOf(row))))));
    }

    private void rankPlans(Map<String, List<String>> right) {
        plansWithCustomers().entrySet().stream()
                .collect(Collectors.groupingBy(row -> Extra.groupOf(row.getValue())))
                .forEach((group, rows) ->
                        addTo(right, group, best(rows.stream()).toList().toString()));
    }

    private Map<String, String> rowsOf(String table) {
        Map<String, String> rows = new TreeMap<>();
        script.in(table).forEach(change -> rows.compute(change.key(), (_, _) -> change.value()));
        return rows;
    }

    private static List<String> withoutRepeats(List<String> texts) {
        return IntStream.range(0, texts.size())
                .filter(index -> index == 0 || !texts.get(index).equals(texts.get(index - 1)))
                .mapToObj(texts::get)
                .toList();
    }

    private static void addTo(Map<String, List<String>> lists, String key, String text) {
        lists.computeIfAbsent(key, _ -> new ArrayList<>()).add(text);
    }
}
