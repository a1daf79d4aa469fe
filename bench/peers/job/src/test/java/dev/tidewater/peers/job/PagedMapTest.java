package dev.tidewater.peers.job;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Codecs;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class PagedMapTest implements Stored {
    private final Map<Long, byte[]> store = new HashMap<>();

    @Test
    void behavesAsASortedMapWithinAnEventAndAcrossEvents() {
        Random random = new Random(1);
        TreeMap<Long, String> model = new TreeMap<>();
        for (int event = 0; event < 2000; event++) {
            Pages pages = new Pages(this);
            PagedMap<String> map = new PagedMap<>(pages, Codecs.STRING);
            for (int step = 0; step < 6; step++) {
                long slot = random.nextLong(-100, 300);
                long until = slot + random.nextLong(250);
                int choice = random.nextInt(500);
                if (choice == 0) {
                    map.clear();
                    model.clear();
                } else if (choice < 200) {
                    map.put(slot, "v" + event);
                    model.put(slot, "v" + event);
                } else if (choice < 300) {
                    map.remove(slot);
                    model.remove(slot);
                } else if (choice < 400) {
                    assertThat(map.get(slot)).isEqualTo(model.get(slot));
                } else {
                    assertThat(map.entries(slot, until))
                            .isEqualTo(List.copyOf(model.subMap(slot, until).entrySet()));
                }
            }
            store.putAll(pages.changes());
            store.values().removeIf(page -> page.length == 0);
            assertThat(store).hasSize((int)
                    model.keySet().stream().map(Page::numberOf).distinct().count());
        }
    }

    @Override
    public byte[] head() {
        return null;
    }

    @Override
    public byte[] page(long number) {
        return store.get(number);
    }

    @Override
    public Iterable<Map.Entry<Long, byte[]>> allPages() {
        return store.entrySet();
    }
}
