package dev.tidewater.engine.worker.cache;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class SortedPagesTest {
    private static final int PLACES = 120;

    @Test
    void aSearchFindsOnlyThePageThatIsThereNowWhateverWasFoundBefore() {
        SplittableRandom random = new SplittableRandom(1);
        SortedPages pages = new SortedPages(1);
        Map<Integer, CachedPage> model = new HashMap<>();
        for (int step = 0; step < 20_000; step++) {
            // Most steps are at a few places, so that a page is often replaced just after it was found.
            int place = step < PLACES ? step : random.nextInt(random.nextInt(4) == 0 ? PLACES : 3);
            if (step >= PLACES && random.nextBoolean()) {
                assertThat(pages.covering(name(place, random.nextInt(2)))).isSameAs(model.get(place));
                assertThat(pages.covering(name(place, 2))).isNull();
            } else if (model.containsKey(place)) {
                var _ = pages.remove(model.remove(place));
            } else {
                CachedPage page = new CachedPage(name(place, 0), name(place, 2), new byte[0], 0);
                model.put(place, page);
                var _ = pages.add(page);
            }
        }
        assertThat(pages.hasManyPages()).isTrue();
    }

    private static byte[] name(int place, int within) {
        return new byte[] {(byte) (place + 1), (byte) within};
    }
}
