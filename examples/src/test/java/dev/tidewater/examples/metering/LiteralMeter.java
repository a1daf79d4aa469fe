package dev.tidewater.examples.metering;

import com.fasterxml.jackson.databind.JsonNode;
import dev.tidewater.api.Codecs;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/** The job's specification, line by line and with no thought for speed. It shares no logic with the job. */
final class LiteralMeter {
    final NavigableMap<Long, long[]> slots = new TreeMap<>();
    final List<JsonNode> notices = new ArrayList<>();
    long newest;
    long spike;

    private long events;
    private long totalWh;
    private long digest;
    private long lastTs;
    private long late;
    private long voltage;

    void apply(Event event) {
        notices.clear();
        events += 1;
        digest = mix(digest, event.ts());
        long slot = event.ts() / 900_000;
        if (event instanceof Event.Reading reading) {
            long before = wh(slot);
            add(slot, reading.wh());
            long after = wh(slot);
            if (reading.ts() < lastTs) {
                late++;
                notices.add(json("{'kind':'late','event':%d}", events));
            }
            lastTs = Math.max(lastTs, reading.ts());
            if (reading.volts() < 207 || reading.volts() > 253) {
                voltage++;
                notices.add(json("{'kind':'voltage','event':%d}", events));
            }
            long w = wh(slot - 672);
            if (w > 0 && before <= 4 * w && 4 * w < after) {
                spike++;
                notices.add(json("{'kind':'spike','event':%d}", events));
            }
        } else if (event instanceof Event.Profile profile) {
            for (int i = 0; i < profile.wh().length; i++) {
                add(slot + i, profile.wh()[i]);
            }
        } else {
            long seal = slots.values().stream().mapToLong(kept -> kept[1]).reduce(0, (a, b) -> a ^ b);
            notices.add(json(
                    "{'kind':'bill','event':%d,'slots':%d,'wh':%d,'seal':'%016x'}",
                    events, slots.size(), sumAbove(Long.MIN_VALUE), seal));
        }
    }

    JsonNode usage() {
        return json(
                "{'events':%d,'total_wh':%d,'day_wh':%d,'month_wh':%d,'late':%d,'voltage':%d,'spike':%d,'digest':'%016x'}",
                events, totalWh, sumAbove(newest - 96), sumAbove(Long.MIN_VALUE), late, voltage, spike, digest);
    }

    private void add(long s, long wh) {
        newest = Math.max(newest, s);
        slots.headMap(newest - 3360, true).clear();
        totalWh += wh;
        digest = mix(digest, wh);
        if (s > newest - 3360) {
            long[] slot = slots.computeIfAbsent(s, absent -> new long[2]);
            slot[0] += wh;
            slot[1] = mix(slot[1], digest);
        }
    }

    private long wh(long slot) {
        return slots.getOrDefault(slot, new long[2])[0];
    }

    private long sumAbove(long slot) {
        return slots.tailMap(slot, false).values().stream()
                .mapToLong(kept -> kept[0])
                .sum();
    }

    private static long mix(long h, long x) {
        long z = (h ^ x) + 0x9E3779B97F4A7C15L;
        z = (z ^ z >>> 30) * 0xBF58476D1CE4E5B9L;
        z = (z ^ z >>> 27) * 0x94D049BB133111EBL;
        return z ^ z >>> 31;
    }

    private static JsonNode json(String format, Object... values) {
        return MemoryContext.parse(Codecs.STRING.encode(format.formatted(values).replace('\'', '"')));
    }
}
