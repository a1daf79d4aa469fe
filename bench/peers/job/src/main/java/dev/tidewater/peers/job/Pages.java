package dev.tidewater.peers.job;

import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The pages that one event has touched. Each is read from the store once at most, and written once at most. */
final class Pages {
    /** A day's profile spans 13 pages. Only a bill spans many more, and it wants them all. */
    private static final int MAX_POINT_READS = 16;

    private final Stored stored;
    private final NavigableMap<Long, Page> touched = new TreeMap<>();

    Pages(Stored stored) {
        this.stored = stored;
    }

    Page get(long number) {
        return touched.computeIfAbsent(number, _ -> new Page(read(number)));
    }

    /** In order, with both ends included. */
    Map<Long, Page> span(long first, long last) {
        if (last - first < MAX_POINT_READS) {
            for (long number = first; number <= last; number++) {
                get(number);
            }
        } else {
            scan();
        }
        return touched.subMap(first, true, last, true);
    }

    Map<Long, byte[]> changes() {
        if (touched.isEmpty()) {
            return Map.of();
        }
        Map<Long, byte[]> changes = new HashMap<>();
        touched.forEach((number, page) -> {
            if (page.changed()) {
                changes.put(number, page.encode());
            }
        });
        return changes;
    }

    private byte @Nullable [] read(long number) {
        try {
            return stored.page(number);
        } catch (Exception e) {
            throw new IllegalStateException("the peer could not read page " + number, e);
        }
    }

    private void scan() {
        try {
            for (Map.Entry<Long, byte[]> page : stored.allPages()) {
                touched.putIfAbsent(page.getKey(), new Page(page.getValue()));
            }
        } catch (Exception e) {
            throw new IllegalStateException("the peer could not scan a meter's pages", e);
        }
    }
}
