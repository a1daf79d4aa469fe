package dev.tidewater.peers.job;

import dev.tidewater.api.Codec;
import dev.tidewater.api.MapState;
import dev.tidewater.api.Scan;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A meter's closed slots, by number, laid out in pages. */
record PagedMap<V>(Pages pages, Codec<V> codec) implements MapState<Long, V> {
    @Override
    public @Nullable V get(Long slot) {
        byte[] cell = pages.get(Page.numberOf(slot)).get(slot);
        return cell == null ? null : codec.decode(cell, 0, cell.length);
    }

    @Override
    public void put(Long slot, V value) {
        pages.get(Page.numberOf(slot)).set(slot, codec.encode(value));
    }

    @Override
    public void remove(Long slot) {
        pages.get(Page.numberOf(slot)).set(slot, null);
    }

    @Override
    public List<Map.Entry<Long, V>> entries() {
        return entries(Long.MIN_VALUE, Long.MAX_VALUE);
    }

    @Override
    public List<Map.Entry<Long, V>> entries(Long from, Long until) {
        List<Map.Entry<Long, V>> entries = new ArrayList<>();
        if (from < until) {
            pages.span(Page.numberOf(from), Page.numberOf(until - 1)).forEach((number, page) -> {
                for (int i = 0; i < Page.SLOTS; i++) {
                    long slot = number * Page.SLOTS + i;
                    byte[] cell = page.get(slot);
                    if (cell != null && from <= slot && slot < until) {
                        entries.add(Map.entry(slot, codec.decode(cell, 0, cell.length)));
                    }
                }
            });
        }
        return entries;
    }

    @Override
    public Scan<Map.Entry<Long, V>> scan(@Nullable Long from, @Nullable Long until) {
        return Scan.over(entries(
                Objects.requireNonNullElse(from, Long.MIN_VALUE), Objects.requireNonNullElse(until, Long.MAX_VALUE)));
    }

    @Override
    public void removeRange(@Nullable Long from, @Nullable Long until) {
        scan(from, until).forEach(entry -> remove(entry.getKey()));
    }
}
