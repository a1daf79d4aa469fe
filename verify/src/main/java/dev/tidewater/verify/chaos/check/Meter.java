package dev.tidewater.verify.chaos.check;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;

/** The oracle for one meter: every state that it has been in, and every notice that it has caused. */
final class Meter {
    private static final long SLOT_MILLIS = 900_000;
    private static final int KEPT_SLOTS = 3360;
    private static final int WEEK_SLOTS = 672;
    private static final int DAY_SLOTS = 96;
    private static final Slot ABSENT = new Slot(0, 0);

    private record Slot(long wh, long seal) {}

    private final NavigableMap<Long, Slot> slots = new TreeMap<>();
    private final List<Long> offsets = new ArrayList<>();
    private final List<Usage> states = new ArrayList<>();
    private final List<ObjectNode> notices = new ArrayList<>();
    private long newest;
    private long lastTs;
    private long totalWh;
    private long monthWh;
    private long digest;
    private long late;
    private long voltage;
    private long spike;

    void apply(long offset, Event event) {
        offsets.add(offset);
        digest = mix(digest, event.ts());
        long slot = event.ts() / SLOT_MILLIS;
        switch (event) {
            case Event.Reading reading -> read(slot, reading);
            case Event.Profile profile -> {
                for (int i = 0; i < profile.energies().size(); i++) {
                    add(slot + i, profile.energies().get(i));
                }
            }
            case Event.Bill _ -> bill();
        }
        long dayWh = slots.tailMap(newest - DAY_SLOTS, false).values().stream()
                .mapToLong(Slot::wh)
                .sum();
        states.add(new Usage(events(), totalWh, dayWh, monthWh, late, voltage, spike, hex(digest)));
    }

    int events() {
        return offsets.size();
    }

    Optional<Usage> after(long events) {
        return events >= 1 && events <= states.size() ? Optional.of(states.get((int) events - 1)) : Optional.empty();
    }

    int eventsBefore(long offset) {
        int index = Collections.binarySearch(offsets, offset);
        return index >= 0 ? index : -index - 1;
    }

    /** As JSON text with the fields in the order of their names. */
    List<String> notices() {
        return notices.stream().map(Canonical::textOf).toList();
    }

    private void read(long slot, Event.Reading reading) {
        long before = at(slot).wh();
        add(slot, reading.wh());
        long after = at(slot).wh();
        if (reading.ts() < lastTs) {
            late++;
            notice("late");
        }
        lastTs = Math.max(lastTs, reading.ts());
        if (reading.volts() < 207 || reading.volts() > 253) {
            voltage++;
            notice("voltage");
        }
        long weekEarlier = at(slot - WEEK_SLOTS).wh();
        if (weekEarlier > 0 && before <= 4 * weekEarlier && 4 * weekEarlier < after) {
            spike++;
            notice("spike");
        }
    }

    private void add(long slot, long wh) {
        newest = Math.max(newest, slot);
        while (!slots.isEmpty() && slots.firstKey() <= newest - KEPT_SLOTS) {
            monthWh -= slots.pollFirstEntry().getValue().wh();
        }
        totalWh += wh;
        digest = mix(digest, wh);
        if (slot > newest - KEPT_SLOTS) {
            Slot old = at(slot);
            slots.put(slot, new Slot(old.wh() + wh, mix(old.seal(), digest)));
            monthWh += wh;
        }
    }

    private void bill() {
        long seal = slots.values().stream().mapToLong(Slot::seal).reduce(0, (a, b) -> a ^ b);
        notice("bill").put("slots", slots.size()).put("wh", monthWh).put("seal", hex(seal));
    }

    private ObjectNode notice(String kind) {
        notices.add(JsonNodeFactory.instance.objectNode().put("kind", kind).put("event", events()));
        return notices.getLast();
    }

    private Slot at(long slot) {
        return slots.getOrDefault(slot, ABSENT);
    }

    private static String hex(long value) {
        return HexFormat.of().toHexDigits(value);
    }

    private static long mix(long h, long x) {
        long z = (h ^ x) + 0x9E3779B97F4A7C15L;
        z = (z ^ (z >>> 30)) * 0xBF58476D1CE4E5B9L;
        z = (z ^ (z >>> 27)) * 0x94D049BB133111EBL;
        return z ^ (z >>> 31);
    }
}
