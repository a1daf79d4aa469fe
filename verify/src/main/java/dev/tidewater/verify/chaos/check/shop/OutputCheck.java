package dev.tidewater.verify.chaos.check.shop;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

import dev.tidewater.verify.chaos.check.Findings;
import dev.tidewater.verify.chaos.record.Entry;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;

/** P1, P2 and P9, for a job that began with nothing or from a savepoint. */
record OutputCheck(ShopOracle oracle, Saved start, Outputs outputs) {
    /** Each line of these topics that is owed came once, and no other did. */
    void checkOnce(Predicate<String> topics, Findings findings) {
        Map<Line, Long> shown = outputs.all().stream()
                .filter(emitted -> topics.test(emitted.topic()))
                .collect(groupingBy(Line::of, HashMap::new, counting()));
        Map<Line, Long> due = oracle.lines().stream()
                .filter(line -> topics.test(line.topic()))
                .collect(groupingBy(line -> line, LinkedHashMap::new, counting()));
        due.forEach((line, count) -> {
            long copies = Objects.requireNonNullElse(shown.remove(line), 0L);
            Saved.Debt debt = start.debt(line);
            boolean right = switch (debt) {
                case OWED -> copies == count;
                case PAID -> copies == 0;
                case EITHER -> copies == count || copies == 0;
            };
            findings.require(right, line, " was ", debt, " and came ", copies, " times");
        });
        shown.keySet().forEach(line -> findings.require(false, "nothing calls for ", line));
    }

    void checkLedgerOrder(Findings findings) {
        outputs.byKey("ledger").forEach((customer, steps) -> {
            long step = start.step(customer);
            for (Entry.Emitted emitted : steps) {
                findings.require(Line.of(emitted).number(0) == step + 1, emitted, " came after step ", step);
                step = Line.of(emitted).number(0);
            }
        });
    }

    /** Timers close a key's windows and make its pairs, so those come in order of time. */
    void checkTimeOrder(Findings findings) {
        for (String topic : ShopOracle.TIMED) {
            for (List<Entry.Emitted> ofKey : outputs.byKey(topic).values()) {
                for (int i = 1; i < ofKey.size(); i++) {
                    boolean inOrder = Line.of(ofKey.get(i - 1)).number(0)
                            <= Line.of(ofKey.get(i)).number(0);
                    findings.require(inOrder, ofKey.get(i), " came after ", ofKey.get(i - 1));
                }
            }
        }
    }

    /** A timer in processing time fires at the time that it was set for or later, and before any that is set for later. */
    void checkReminders(Findings findings) {
        outputs.byKey("reminders").forEach((customer, lines) -> {
            Map<String, Long> pending = new HashMap<>();
            start.reminders(customer).forEach((step, at) -> pending.put(step, Long.parseLong(at)));
            for (Entry.Emitted emitted : lines) {
                Line line = Line.of(emitted);
                long atMillis = Line.restOf(emitted).number(0);
                if (line.word(1).equals("set")) {
                    pending.put(line.word(0), atMillis);
                    continue;
                }
                findings.require(Objects.equals(pending.remove(line.word(0)), atMillis), emitted, " was not set so");
                findings.require(Line.restOf(emitted).number(1) >= atMillis, emitted, " fired early");
                findings.require(
                        pending.values().stream().allMatch(other -> other >= atMillis),
                        emitted,
                        " fired before an earlier one");
            }
        });
    }

    /** Behind a re-key, state takes each record once, in its sender's order, ahead of a watermark that never goes back. */
    void checkRekey(Findings findings) {
        outputs.byKey("stock").forEach((item, sales) -> {
            Line tally = new Line("stock", item, start.cells("sold", item).getOrDefault("", "0 0"));
            long watermark = Long.MIN_VALUE;
            Map<String, Long> lastSteps = new HashMap<>();
            for (Entry.Emitted emitted : sales) {
                Line sale = Line.of(emitted);
                Line after = Line.restOf(emitted);
                findings.require(
                        after.number(0) == tally.number(0) + 1
                                && after.number(1) == tally.number(1) * 1_000_003 + sale.number(3),
                        emitted,
                        " does not follow from ",
                        tally);
                Long lastStep = lastSteps.put(sale.word(0), sale.number(1));
                findings.require(lastStep == null || lastStep < sale.number(1), emitted, " came after ", lastStep);
                findings.require(sale.number(2) > after.number(2), emitted, " was behind the watermark");
                findings.require(after.number(2) >= watermark, emitted, " has a watermark below ", watermark);
                watermark = after.number(2);
                tally = after;
            }
        });
    }
}
