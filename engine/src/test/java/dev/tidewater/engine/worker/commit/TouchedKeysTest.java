package dev.tidewater.engine.worker.commit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Codecs;
import dev.tidewater.engine.worker.cache.CacheBudget;
import dev.tidewater.engine.worker.state.KeyHandle;
import dev.tidewater.engine.worker.state.StateBackend;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;

class TouchedKeysTest {
    @Test
    void keysKeepTheirOwnPlacesThroughCollisionsGrowthAndReuse() {
        StateBackend backend = new CacheBudget(1 << 30).newBackend((_, _, _, _) -> {});
        TouchedKeys keys = new TouchedKeys();
        Random random = new Random(1);
        for (int calls : List.of(3, 5_000, 1, 1, 1, 1, 300, 0, 2_000)) {
            Map<Integer, Integer> expected = new HashMap<>();
            for (int call = 0; call < calls; call++) {
                int number = random.nextInt(2_000);
                byte[] bytes = Codecs.STRING.encode("key " + number);
                KeyHandle key = backend.open(number / 3, bytes, 0, bytes.length);
                assertThat(keys.find(key) != TouchedKeys.NONE).isEqualTo(expected.containsKey(number));

                int entry = keys.add(key);

                assertThat(keys.groupAt(entry)).isEqualTo(expected.getOrDefault(number, TouchedKeys.NONE));
                assertThat(keys.upsertAt(entry)).isEqualTo((long) keys.groupAt(entry));
                keys.setGroupAt(entry, call);
                keys.setUpsertAt(entry, call);
                expected.put(number, call);
            }
            keys.clear();
        }
    }
}
