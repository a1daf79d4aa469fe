package dev.tidewater.verify.chaos.check.shop;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** Every step that one customer's ledger takes. */
final class Customer {
    /** A timer that was set by one step, and is gone after another. */
    private static final class Alarm {
        final long amount;
        final int setAt;
        int goneAt = Integer.MAX_VALUE;

        Alarm(long amount, int setAt) {
            this.amount = amount;
            this.setAt = setAt;
        }
    }

    /** @param offset that of the order; or for a timer, of the record that made it due */
    private record Step(long digest, long offset, boolean isOrder) {}

    private final String name;
    private final NavigableMap<Long, Long> offsetsByWatermark;
    private final List<Line> lines;
    private final List<Fact> sales;
    private final List<Step> steps = new ArrayList<>();
    private final TreeMap<String, Alarm> pending = new TreeMap<>();
    private final List<Map.Entry<String, Alarm>> everSet = new ArrayList<>();

    /** @param offsetsByWatermark the record that raised the partition's watermark to each value, as far as replayed */
    Customer(String name, NavigableMap<Long, Long> offsetsByWatermark, List<Line> lines, List<Fact> sales) {
        this.name = name;
        this.offsetsByWatermark = offsetsByWatermark;
        this.lines = lines;
        this.sales = sales;
    }

    void order(Fact order, long offset) {
        step("order", order.millis(), order.amount(), offset);
        sales.add(new Fact(order.millis(), order.item(), order.amount(), name, steps.size()));
        long kind = order.amount() % 8;
        if (kind <= 1) {
            set(order.millis() + 100 * (order.amount() / 8 % 300), order.item(), order.amount());
        } else if (kind == 2) {
            set(order.millis() - 10_000, "past", order.amount());
        } else if (kind == 3 && !pending.isEmpty()) {
            pending.pollFirstEntry().getValue().goneAt = steps.size();
        } else if (kind == 4) {
            lines.add(new Line("reminders", name, steps.size() + " set"));
            lines.add(new Line("reminders", name, steps.size() + " fired"));
        }
    }

    /** Fires the timers that the watermark has reached. All times have 13 digits, so names sort as timers do. */
    void catchUp() {
        while (!pending.isEmpty()) {
            String[] words = pending.firstKey().split(" ", 2);
            long atMillis = Long.parseLong(words[0]);
            Map.Entry<Long, Long> reached = offsetsByWatermark.ceilingEntry(atMillis);
            if (reached == null) {
                return;
            }
            Alarm alarm = pending.pollFirstEntry().getValue();
            step(
                    "timer",
                    atMillis,
                    alarm.amount,
                    Math.max(reached.getValue(), steps.getLast().offset()));
            alarm.goneAt = steps.size();
            if (!words[1].equals("past")) {
                sales.add(new Fact(atMillis, words[1], alarm.amount, name, steps.size()));
                if (alarm.amount % 3 == 0) {
                    set(atMillis + 2000, words[1], alarm.amount + 1);
                }
            }
        }
    }

    /** Whether its state may be at this step when its range is at this offset. Timers that are due may yet have to fire. */
    boolean mayBeAt(long step, long offset) {
        if (step < 0
                || step > steps.size()
                || (step > 0 && steps.get((int) step - 1).offset() >= offset)) {
            return false;
        }
        return steps.subList((int) step, steps.size()).stream()
                .filter(Step::isOrder)
                .findFirst()
                .map(next -> next.offset() >= offset)
                .orElse(true);
    }

    /** Empty before the first step and after the last. */
    Map<String, String> accountAfter(long step) {
        return step < 1 || step > steps.size()
                ? Map.of()
                : Map.of("", step + " " + steps.get((int) step - 1).digest());
    }

    /** The amounts of the timers that are set, by time and tag. */
    Map<String, String> timersAfter(long step) {
        Map<String, String> timers = new TreeMap<>();
        for (Map.Entry<String, Alarm> each : everSet) {
            if (each.getValue().setAt <= step && step < each.getValue().goneAt) {
                timers.put(each.getKey(), Long.toString(each.getValue().amount));
            }
        }
        return timers;
    }

    Map<String, String> pendingAfter(long step) {
        Map<String, String> entries = timersAfter(step);
        if (step > 0) {
            entries.put("step", Long.toString(step));
        }
        return entries;
    }

    private void step(String cause, long millis, long amount, long offset) {
        long digest = (steps.isEmpty() ? 0 : steps.getLast().digest()) * 1_000_003 + amount;
        steps.add(new Step(digest, offset, cause.equals("order")));
        lines.add(new Line("ledger", name, steps.size() + " " + digest + " " + cause + " " + millis));
    }

    private void set(long atMillis, String tag, long amount) {
        Alarm alarm = new Alarm(amount, steps.size());
        Alarm equal = pending.put(atMillis + " " + tag, alarm);
        if (equal != null) {
            equal.goneAt = steps.size();
        }
        everSet.add(Map.entry(atMillis + " " + tag, alarm));
    }
}
