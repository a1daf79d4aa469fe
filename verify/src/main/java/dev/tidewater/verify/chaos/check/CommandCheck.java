package dev.tidewater.verify.chaos.check;

import dev.tidewater.verify.chaos.record.Entry;
import java.util.Comparator;
import java.util.List;

/**
 * P12: a command that was confirmed is not lost. Each is a plan with the next number, so a controller that had forgotten
 * one, or two that led at once, would give a number again.
 */
record CommandCheck(Findings findings) {
    /** For the orders that one job was given. */
    void run(List<Entry.Order> orders) {
        orders.forEach(order -> findings.require(
                List.of(0, 200, 409, 503).contains(order.code()), order, " is neither a verdict nor a refusal"));
        List<Entry.Order> confirmed = orders.stream()
                .filter(order -> order.code() == 200)
                .sorted(Comparator.comparingLong(Entry.Order::plan))
                .toList();
        Entry.Order lastToBegin = null;
        for (int i = 0; i < confirmed.size(); i++) {
            Entry.Order order = confirmed.get(i);
            if (lastToBegin != null) {
                Entry.Order before = confirmed.get(i - 1);
                findings.require(before.plan() < order.plan(), order, " has the plan of ", before);
                findings.require(lastToBegin.startNanos() <= order.nanos(), lastToBegin, " undid ", order);
            }
            if (lastToBegin == null || order.startNanos() > lastToBegin.startNanos()) {
                lastToBegin = order;
            }
        }
    }
}
