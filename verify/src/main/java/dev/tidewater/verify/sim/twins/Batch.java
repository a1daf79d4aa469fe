package dev.tidewater.verify.sim.twins;

import dev.tidewater.verify.sim.cluster.Scenario;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeSet;
import java.util.function.LongConsumer;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Computes a recipe's answers from the whole script, as the manual describes the operators, and with none of their code. */
public final class Batch {
    private static final String ERASURE = "erasure";

    /** An instant has its records, then its erasure, and then the late records that met it. */
    private static final Comparator<Item> BY_TURN = Comparator.comparingLong(Item::turnMillis)
            .thenComparing(Item::isLate)
            .thenComparing(item -> item.text().equals(ERASURE))
            .thenComparingLong(item -> item.isLate() ? item.sentMillis() : 0);

    private final Script script;
    private final Scenario scenario;
    private final Answers answers;

    private Batch(Recipe recipe, Script script, Scenario scenario) {
        this.script = script;
        this.scenario = scenario;
        this.answers = new Answers(recipe);
    }

    public static Answers compute(Recipe recipe, Script script, Scenario scenario) {
        Batch batch = new Batch(recipe, script, scenario);
        List<Item> items = batch.read(Script.USES, recipe.allowsLateness() ? Script.ALLOWED_LATENESS : Duration.ZERO);
        items.forEach(item -> batch.answers.add(Graph.ECHOES.topic(), item.key(), item.text()));
        for (Step step : recipe.steps()) {
            List<Item> payments = step == Step.INTERVAL_JOIN ? batch.read(Script.PAYMENTS, Duration.ZERO) : List.of();
            items = items.stream().collect(Collectors.groupingBy(Item::key)).entrySet().stream()
                    .flatMap(ofKey -> batch.apply(step, ofKey.getKey(), ofKey.getValue(), payments).stream())
                    .toList();
        }
        items.forEach(item -> batch.answers.add(Graph.RESULTS.topic(), item.key(), item.text()));
        return batch.answers;
    }

    private List<Item> read(String topic, Duration allowed) {
        Map<Integer, Long> watermarks = new HashMap<>();
        List<Item> items = new ArrayList<>();
        script.in(topic).forEach(sent -> {
            String text = Objects.requireNonNull(sent.value());
            long millis = Script.timeOf(text);
            int partition = scenario.partitionOf(sent.key());
            long metMillis = watermarks.getOrDefault(partition, Long.MIN_VALUE);
            watermarks.merge(partition, millis - Script.DISORDER.toMillis() - 1, Math::max);
            if (millis + allowed.toMillis() <= metMillis) {
                answers.add(Graph.LATE, sent.key(), text);
            } else if (Script.counts(text)) {
                items.add(new Item(sent.key(), text, millis, sent.millis(), metMillis));
            }
        });
        return items;
    }

    private List<Item> apply(Step step, String key, List<Item> items, List<Item> payments) {
        return switch (step) {
            case REKEY ->
                items.stream()
                        .map(item -> item.withKey(Step.newKeyOf(item.text())))
                        .toList();
            case BROADCAST_LOOKUP -> join(items.stream(), Script.TARIFFS, Item::sentMillis);
            case JOIN -> join(items.stream(), Script.PLANS, Item::sentMillis);
            case JOIN_AS_OF -> join(items.stream().sorted(BY_TURN), Script.RATES, Item::millis);
            case INTERVAL_JOIN -> pair(items, payments);
            case REDUCE -> reduce(items);
            case REDUCE_IN_TIME_ORDER -> reduce(inTurn(items.stream()));
            case ERASED_REDUCE -> reduce(withErasures(key, items));
            case TUMBLING_WINDOW, SLIDING_WINDOW, UPDATING_WINDOW -> windows(step, key, inTurn(items.stream()));
            case SESSION -> sessions(key, inTurn(items.stream()));
            case ERASED_WINDOW -> windows(step, key, withErasures(key, items));
        };
    }

    private static List<Item> inTurn(Stream<Item> items) {
        return items.sorted(BY_TURN.thenComparing(Item::text)).toList();
    }

    /** Leaves out the late records that are from before an erasure, and have their turn after it. */
    private List<Item> withErasures(String key, List<Item> items) {
        List<Item> erasures = script.in(Script.CUSTOMERS)
                .filter(change -> change.key().equals(key) && change.value() == null)
                .map(change -> Item.onTime(key, ERASURE, change.millis()))
                .toList();
        Stream<Item> kept = items.stream()
                .filter(item -> erasures.stream()
                        .noneMatch(
                                erasure -> item.millis() <= erasure.millis() && erasure.millis() <= item.metMillis()));
        return inTurn(Stream.concat(kept, erasures.stream()));
    }

    private List<Item> join(Stream<Item> items, String table, ToLongFunction<Item> time) {
        return items.map(item -> item.withText(
                        Step.joined(item.text(), script.rowAt(table, item.key(), time.applyAsLong(item)))))
                .toList();
    }

    private static List<Item> pair(List<Item> items, List<Item> payments) {
        List<Item> pairs = new ArrayList<>();
        for (Item item : items) {
            for (Item payment : payments) {
                long after = payment.millis() - item.millis();
                if (payment.key().equals(item.key())
                        && after >= -Step.GAP.toMillis()
                        && after <= Step.WINDOW.toMillis()) {
                    String text = Step.joined(item.text(), Optional.of(payment.text()));
                    pairs.add(Item.onTime(item.key(), text, Math.max(item.millis(), payment.millis())));
                }
            }
        }
        return pairs;
    }

    private static List<Item> reduce(List<Item> items) {
        List<Item> results = new ArrayList<>();
        String soFar = null;
        for (Item item : items) {
            if (item.text().equals(ERASURE)) {
                soFar = null;
            } else {
                soFar = soFar == null ? item.text() : Step.reduced(soFar, item.text());
                results.add(item.withText(soFar));
            }
        }
        return results;
    }

    private static List<Item> windows(Step step, String key, List<Item> items) {
        Duration slide = step == Step.SLIDING_WINDOW ? Step.SLIDE : Step.WINDOW;
        Map<Long, Integer> revisions = new HashMap<>();
        long size = Step.WINDOW.toMillis();
        Map<Long, Long> sums = new HashMap<>();
        NavigableSet<Long> unreported = new TreeSet<>();
        List<Item> results = new ArrayList<>();
        LongConsumer reportUpTo = watermark -> {
            while (!unreported.isEmpty() && unreported.first() + size - 1 <= watermark) {
                long start = unreported.removeFirst();
                String revision = step.givesUpdates() ? "/" + revisions.merge(start, 1, Integer::sum) : "";
                results.add(
                        Item.onTime(key, Step.total(start, sums.getOrDefault(start, 0L)) + revision, start + size - 1));
            }
        };
        for (Item item : items) {
            reportUpTo.accept(item.isLate() ? item.metMillis() : item.millis() - 1);
            if (item.text().equals(ERASURE)) {
                sums.clear();
                revisions.clear();
                unreported.clear();
                continue;
            }
            long last = item.millis() - item.millis() % slide.toMillis();
            for (long start = last; start + size > item.millis(); start -= slide.toMillis()) {
                sums.merge(start, Step.amountOf(item.text()), Long::sum);
                unreported.add(start);
            }
        }
        reportUpTo.accept(Long.MAX_VALUE);
        return results;
    }

    private static List<Item> sessions(String key, List<Item> items) {
        List<Item> results = new ArrayList<>();
        int first = 0;
        for (int next = 1; next <= items.size(); next++) {
            long endMillis = items.get(next - 1).millis() + Step.GAP.toMillis();
            if (next == items.size() || items.get(next).millis() >= endMillis) {
                long sum = items.subList(first, next).stream()
                        .mapToLong(item -> Step.amountOf(item.text()))
                        .sum();
                results.add(Item.onTime(key, Step.total(items.get(first).millis(), sum), endMillis - 1));
                first = next;
            }
        }
        return results;
    }
}
