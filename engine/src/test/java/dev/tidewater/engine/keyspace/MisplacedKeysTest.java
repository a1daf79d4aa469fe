package dev.tidewater.engine.keyspace;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.Partitioner;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class MisplacedKeysTest {
    @ParameterizedTest
    @CsvSource({"2, 30", "12, 9", "960, 4"})
    void aHashIsNamedAsSoonAsItsFitCannotBeLuck(int partitions, int needed) {
        MisplacedKeys keys = new MisplacedKeys(partitions);
        for (int i = 0; i < needed; i++) {
            assertThat(keys.explanation()).isEmpty();
            byte[] key = Codecs.STRING.encode("meter-" + i);
            int partition = Keys.partition(Partitioner.CRC32, key, 0, key.length, partitions);
            keys.add(key, 0, key.length, partition);
            keys.add(key, 0, key.length, partition);
        }

        assertThat(keys.explanation()).contains(Partitioner.CRC32);
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 3, 12, 960})
    void straysAreNeverPutDownToAHash(int partitions) {
        MisplacedKeys keys = new MisplacedKeys(partitions);
        for (int i = 0; i < 100_000; i++) {
            keys = keys.count() == 64 ? new MisplacedKeys(partitions) : keys;
            byte[] key = Codecs.STRING.encode("meter-" + i);
            int home = Keys.partition(Partitioner.MURMUR2, key, 0, key.length, partitions);
            keys.add(key, 0, key.length, (home + 1) % partitions);

            assertThat(keys.explanation()).isEmpty();
        }
    }
}
