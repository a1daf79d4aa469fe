package dev.tidewater.verify.chaos.check.shop;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

import dev.tidewater.verify.chaos.check.Findings;
import dev.tidewater.verify.chaos.record.Entry;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** P10: a savepoint holds each key's state and timers as of its offset, and nothing is in flight between its stages. */
record SavepointCheck(ShopOracle oracle, Outputs outputs, Saved saved, Findings findings) {
    void run() {
        findings.require(saved.repeats() == 0, saved, " lists ", saved.repeats(), " cells twice");
        Set<String> customers = new HashSet<>(oracle.customers());
        customers.addAll(saved.keysOf("account", "pending", "event_time", "processing_time"));
        customers.forEach(this::checkCustomer);
        checkStock();
    }

    /** It includes all that a read or a result had shown when it was asked for. */
    void checkFreshness(Sightings sightings, long askedNanos) {
        for (String name : oracle.customers()) {
            long seen = sightings.furthestBefore(name, askedNanos);
            findings.require(saved.step(name) >= seen, saved, " lacks step ", seen, " of ", name, ", shown before it");
        }
        for (String item : outputs.byKey("stock").keySet()) {
            long seen = sightings.furthestBefore(item, askedNanos);
            long step = Sightings.stepOf(saved.cells("sold", item));
            findings.require(step >= seen, saved, " lacks sale ", seen, " of ", item, ", shown before it");
        }
    }

    private void checkCustomer(String name) {
        Customer customer = oracle.customer(name);
        long step = saved.step(name);
        long offset = saved.offsetOf(name, oracle.partitions());
        findings.require(customer.mayBeAt(step, offset), saved, " has ", name, " at step ", step, ", offset ", offset);
        compare(name, saved.cells("account", name), customer.accountAfter(step));
        compare(name, saved.cells("pending", name), customer.pendingAfter(step));
        compare(
                name,
                saved.cells("event_time", name).keySet(),
                customer.timersAfter(step).keySet());
        checkReminders(name, step);
    }

    /** Those that it holds are all that were set and had not fired, at some moment between this step and the next. */
    private void checkReminders(String name, long step) {
        Map<String, String> pending = new HashMap<>();
        boolean matched = false;
        for (Entry.Emitted emitted : outputs.byKey("reminders").getOrDefault(name, List.of())) {
            Line line = Line.of(emitted);
            if (line.word(1).equals("fired")) {
                matched |= pending.equals(saved.reminders(name));
                pending.remove(line.word(0));
            } else if (line.number(0) <= step) {
                matched = false;
                pending.put(line.word(0), Line.restOf(emitted).word(0));
            } else {
                break;
            }
        }
        matched |= pending.equals(saved.reminders(name));
        findings.require(matched, saved, " has the reminders ", saved.reminders(name), " for ", name, " at ", step);
    }

    private void checkStock() {
        Map<String, Long> steps = new HashMap<>();
        oracle.customers().forEach(name -> steps.put(name, saved.step(name)));
        Map<String, Long> sent = oracle.sales().stream()
                .filter(sale -> sale.step() <= steps.getOrDefault(sale.customer(), 0L))
                .collect(groupingBy(Fact::item, counting()));
        Set<String> items = new HashSet<>(sent.keySet());
        items.addAll(saved.keysOf("sold"));
        for (String item : items) {
            long count = sent.getOrDefault(item, 0L);
            compare(item, saved.cells("sold", item), outputs.soldAfter(item, count));
            boolean allSent = outputs.firstSales(item, count).stream()
                    .map(Line::of)
                    .allMatch(sale -> sale.number(1) <= steps.getOrDefault(sale.word(0), 0L));
            findings.require(allSent, saved, " counts a sale of ", item, " that its customer has yet to make");
        }
    }

    private void compare(String key, Object held, Object expected) {
        findings.require(held.equals(expected), saved, " holds ", held, " for ", key, ", and not ", expected);
    }
}
