package dev.tidewater.verify.sim.twins;

import dev.tidewater.verify.sim.cluster.Scenario;
import dev.tidewater.verify.sim.world.Coverage;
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
import java.util.function.LongFunction;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Computes a recipe's answers from the whole script, as the manual describes the operators, and with none of their code. Where the manual
 * leaves a twin a choice, it checks that choice and goes on with it.
 */
final class Batch {
    private static final String ERASURE = "erasure";

    /** An instant has its records, then its erasure, and then the late records that met it. */
    private static final Comparator<Item> BY_TURN = Comparator.comparingLong(Item::turnMillis)
            .thenComparing(Item::isLate)
            .thenComparing(item -> item.text().equals(ERASURE))
            .thenComparingLong(item -> item.isLate() ? item.source().sentMillis() : 0);

    private final Recipe recipe;
    private final Script script;
    private final History history;
    private final Observed observed;
    private final Coverage coverage;
    private final RowRules rules;
    private final Map<String, Watermarks> watermarks = new HashMap<>();
    private final Answers answers;
    private final List<String> breaches = new ArrayList<>();

    Batch(Recipe recipe, Script script, Scenario scenario, History history, Observed observed, Coverage coverage) {
        this.recipe = recipe;
        this.script = script;
        this.history = history;
        this.observed = observed;
        this.coverage = coverage;
        this.rules = new RowRules(recipe, script, history);
        this.answers = new Answers(recipe);
        for (String topic : Script.TOPICS) {
            watermarks.put(topic, new Watermarks(scenario, script.in(topic).toList(), history.growthsOf(topic)));
        }
    }

    /** Describes something that is wrong or missing in what the twin has written. A later row never hides a missed change, which is worse. */
    Optional<String> judge() {
        List<Item> items =
                read(Script.USES, recipe.traffic().allowsLateness() ? Script.ALLOWED_LATENESS : Duration.ZERO);
        items.forEach(item -> answers.add(Graph.ECHOES.topic(), item.key(), item.text()));
        for (int index = 0; index < recipe.steps().size(); index++) {
            items = apply(index, items);
        }
        items.forEach(item -> answers.add(Graph.RESULTS.topic(), item.key(), item.text()));
        observed.extras()
                .faultGiven(items, () -> read(Script.PAYMENTS, Duration.ZERO))
                .ifPresent(breaches::add);
        return breaches.stream()
                .min(Comparator.comparing(breach -> breach.contains(Choices.LATER_ROW)))
                .or(() -> observed.answers().differenceFrom(answers));
    }

    private List<Item> read(String topic, Duration allowed) {
        List<Item> items = new ArrayList<>();
        script.in(topic).forEach(sent -> {
            String text = Objects.requireNonNull(sent.value());
            long millis = Script.timeOf(text);
            long metMillis = watermarksOf(topic).metBy(sent);
            if (millis + allowed.toMillis() <= metMillis) {
                answers.add(Graph.LATE, sent.key(), text);
            } else if (Script.counts(text)) {
                items.add(new Item(sent.key(), text, millis, sent, metMillis, Cause.of(sent)));
            }
        });
        return items;
    }

    private List<Item> apply(int index, List<Item> items) {
        Step step = recipe.steps().get(index);
        List<Item> payments = step == Step.INTERVAL_JOIN ? read(Script.PAYMENTS, Duration.ZERO) : List.of();
        if (step == Step.JOIN_AS_OF) {
            script.in(Script.RATES)
                    .filter(rate -> countsFrom(rate) > rate.stampMillis())
                    .forEach(rate -> {
                        coverage.reached(TwinSituation.LATE_RATE);
                        answers.add(Graph.LATE, rate.key(), Objects.requireNonNull(rate.value()));
                    });
        }
        return items.stream().collect(Collectors.groupingBy(Item::key)).entrySet().stream()
                .flatMap(ofKey -> apply(index, ofKey.getKey(), ofKey.getValue(), payments).stream())
                .map(item -> step.holdsEveryRecord() ? waitingForItsTurn(index, item) : item)
                .toList();
    }

    private List<Item> apply(int index, String key, List<Item> items, List<Item> payments) {
        Step step = recipe.steps().get(index);
        return switch (step) {
            case REKEY -> map(items, item -> item.withKey(Step.newKeyOf(item.text())));
            case PASS -> items;
            case LATENESS_FLAG -> map(items, item -> item.withText(Step.flagged(item.text(), item.isLate())));
            case BROADCAST_LOOKUP -> lookUp(index, items);
            case JOIN -> join(index, key, items);
            case JOIN_AS_OF -> joinAsOf(key, items);
            case INTERVAL_JOIN -> pair(items, payments);
            case REDUCE -> reduce(items);
            case REDUCE_IN_TIME_ORDER -> reduce(inTurn(items.stream()));
            case ERASED_REDUCE -> reduce(withErasures(key, items));
            case TUMBLING_WINDOW, SLIDING_WINDOW, UPDATING_WINDOW, UNMERGED_WINDOW, WINDOW_BY_TIMERS ->
                windows(step, key, inTurn(items.stream()));
            case SESSION, SESSION_BY_TIMERS -> sessions(key, inTurn(items.stream()));
            case ERASED_WINDOW -> windows(step, key, withErasures(key, items));
            case REMINDER ->
                Stream.concat(items.stream(), map(items, item -> reminderOf(index, item)).stream())
                        .toList();
            case EXPIRING_STATE -> recall(items);
            case WATCHDOG -> {
                boolean keptUp =
                        history.disturbances().isEmpty() && script.growth().isEmpty();
                observed.silences()
                        .breachOf(index, key, items, keptUp, sent -> isPlacedAmongTimers(index, sent))
                        .ifPresent(breaches::add);
                yield items;
            }
        };
    }

    /** Elsewhere a later record may still cancel a timer, which is the open bug SX2a. */
    private boolean isPlacedAmongTimers(int index, Sent sent) {
        return index == 0
                && !recipe.has(Step.BROADCAST_LOOKUP)
                && history.growthsOf(Script.USES).isEmpty()
                && history.gaps().around(sent).isEmpty();
    }

    private Item reminderOf(int index, Item item) {
        long millis = item.millis() + Step.GAP.toMillis();
        return waitingForItsTurn(index, Item.onTime(item.key(), Step.reminded(item.text()), millis, item.source()));
    }

    /** A stage's watermark is its own partition's at the source. Further on it is the lowest of all that lead there. */
    private Item waitingForItsTurn(int index, Item item) {
        Recipe soFar = recipe.before(index + 1);
        Optional<String> onlyKey = Optional.of(item.key()).filter(_ -> soFar.staysAtTheSource());
        LongFunction<Cause> reaching = millis -> Stream.concat(
                        Stream.of(Script.USES), soFar.steps().stream().flatMap(it -> it.otherInput().stream()))
                .map(topic -> watermarksOf(topic).reaching(millis, onlyKey))
                .reduce(Cause::and)
                .orElseThrow();
        // What a function has taken in no order must keep the order that it gave, so a late record then waits only for
        // its own time.
        boolean keepsItsPlace = soFar.endsWith(Step.JOIN_AS_OF) && Trait.hasFunctionBehindAKeyBy(soFar);
        return item.waitingFor(reaching.apply(keepsItsPlace ? item.millis() : item.turnMillis()));
    }

    private Watermarks watermarksOf(String topic) {
        return Objects.requireNonNull(watermarks.get(topic));
    }

    private static List<Item> map(List<Item> items, UnaryOperator<Item> change) {
        return items.stream().map(change).toList();
    }

    private static List<Item> inTurn(Stream<Item> items) {
        return items.sorted(BY_TURN.thenComparing(Item::text)).toList();
    }

    /** Leaves out the late records that are from before an erasure, and have their turn after it. */
    private List<Item> withErasures(String key, List<Item> items) {
        List<Item> erasures = script.in(Script.CUSTOMERS)
                .filter(change -> change.key().equals(key) && change.value() == null)
                .map(change -> Item.onTime(key, ERASURE, change.stampMillis(), change))
                .toList();
        Stream<Item> kept = items.stream()
                .filter(item -> erasures.stream()
                        .noneMatch(
                                erasure -> item.millis() <= erasure.millis() && erasure.millis() <= item.metMillis()));
        return inTurn(Stream.concat(kept, erasures.stream()));
    }

    private List<Item> lookUp(int index, List<Item> items) {
        List<Sent> tariffs = script.in(Script.TARIFFS).toList();
        Recipe earlier = recipe.before(index);
        boolean isDirect = !earlier.has(Step.REKEY) && !earlier.waitsForTheWatermark();
        return map(items, item -> {
            boolean isByATimer = Step.isReminder(item.text()) || earlier.has(Step::holdsEveryRecord, _ -> true);
            RowRules.Permitted permitted =
                    rules.forLookup(tariffs, item.cause(), isDirect, isByATimer && !earlier.has(Step.REKEY));
            boolean hasChoice = permitted.least() < permitted.most();
            coverage.reached(hasChoice ? TwinSituation.LOOKUP_WITH_A_CHOICE : TwinSituation.LOOKUP_WITH_ONE_RIGHT_ROW);
            history.gaps().around(item.source()).ifPresent(_ -> coverage.reached(TwinSituation.LOOKUP_IN_A_GAP));
            return withChosenRow(index, item, permitted);
        });
    }

    private List<Item> join(int index, String key, List<Item> items) {
        List<Sent> plans = changesOf(Script.PLANS, key);
        return map(items, item -> {
            Sent use = item.source();
            history.gaps().around(use).ifPresent(_ -> coverage.reached(TwinSituation.JOIN_IN_A_GAP));
            if (plans.stream()
                    .anyMatch(it -> it.sentMillis() > use.sentMillis() && it.sentMillis() < use.arrivalMillis())) {
                coverage.reached(TwinSituation.USE_OVERTAKEN_BY_A_CHANGE);
            }
            return withChosenRow(
                    index, item, rules.forJoin(plans, use, observed.choices().reportMillisOf(index, item)));
        });
    }

    private Item withChosenRow(int index, Item item, RowRules.Permitted permitted) {
        observed.choices().breachOf(index, item, permitted).ifPresent(breaches::add);
        return item.withText(Step.joined(item.text(), observed.choices().rowOf(index, item, permitted)));
    }

    private List<Item> joinAsOf(String key, List<Item> items) {
        List<Sent> rates = changesOf(Script.RATES, key);
        return map(items.stream().sorted(BY_TURN).toList(), item -> {
            Optional<String> row = rates.stream()
                    .filter(rate -> countsFrom(rate) <= item.millis())
                    .reduce((_, later) -> later)
                    .map(Sent::value);
            return item.withText(Step.joined(item.text(), row));
        });
    }

    /** A late change counts from just after the watermark that it met. */
    private long countsFrom(Sent change) {
        return Math.max(change.stampMillis(), watermarksOf(change.topic()).metBy(change) + 1);
    }

    private List<Sent> changesOf(String table, String key) {
        return script.in(table).filter(change -> change.key().equals(key)).toList();
    }

    /** State lives from the latest time at which it was written, and a call sees it if its own time is before the end. No watermark matters. */
    private List<Item> recall(List<Item> items) {
        List<Item> results = new ArrayList<>();
        Map<Long, Long> counts = new HashMap<>();
        Map<Long, Long> endsOfCounts = new HashMap<>();
        Optional<String> previous = Optional.empty();
        long endOfPrevious = Long.MIN_VALUE;
        for (Item item : items) {
            long slot = Step.slotOf(item.millis());
            long count =
                    endsOfCounts.getOrDefault(slot, Long.MIN_VALUE) > item.millis() ? counts.getOrDefault(slot, 0L) : 0;
            boolean isAlive = endOfPrevious > item.millis();
            previous.ifPresent(
                    _ -> coverage.reached(isAlive ? TwinSituation.STATE_ALIVE : TwinSituation.STATE_EXPIRED));
            results.add(item.withText(Step.recalled(item.text(), previous.filter(_ -> isAlive), count)));
            long endMillis = item.millis() + Step.LIFETIME.toMillis();
            counts.put(slot, count + 1);
            endsOfCounts.merge(slot, endMillis, Math::max);
            previous = Optional.of(item.text());
            endOfPrevious = Math.max(endOfPrevious, endMillis);
        }
        return results;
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
                    pairs.add(Item.onTime(item.key(), text, Math.max(item.millis(), payment.millis()), item.source()));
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
                results.add(Item.onTime(
                        key,
                        Step.total(start, sums.getOrDefault(start, 0L)) + revision,
                        start + size - 1,
                        items.getFirst().source()));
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
                results.add(Item.onTime(
                        key,
                        Step.total(items.get(first).millis(), sum),
                        endMillis - 1,
                        items.get(first).source()));
                first = next;
            }
        }
        return results;
    }
}
