package dev.tidewater.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class PartitionerTest {
    private record Named(String name) implements Partitioner {
        @Override
        public int hash(byte[] bytes, int offset, int length) {
            return length;
        }
    }

    /** KafkaJS 2.2.4 worked these out, with its default and its legacy partitioner. */
    @ParameterizedTest
    @CsvSource({
        "a, 584102524, 1337597815",
        "ab, 316155434, 461407235",
        "abc, 479470107, 1545667907",
        "abcd, 823834100, 7668264",
        "foobar, 1357151166, 1838350373",
        "meter-17, 634425894, 1335984960",
        "meter-39999999, 721042301, 2112873438",
        "Zähler-€, 1402417731, 313253461"
    })
    void bothMurmurHashesAreThoseOfKafkaJs(String key, int standard, int legacy) {
        assertThat(hash(Partitioner.MURMUR2, key)).isEqualTo(standard);
        assertThat(hash(Partitioner.KAFKAJS_LEGACY, key)).isEqualTo(legacy);
    }

    /** These are FNV's published test vectors. Go's clients take a signed remainder and drop its sign, or else clear the top bit first. */
    @ParameterizedTest
    @CsvSource({"a, e40c292c", "fo, 6222e842", "foobar, bf9cf968"})
    void bothFnvHashesChooseAsGoClientsDo(String key, String hex) {
        int fnv = Integer.parseUnsignedInt(hex, 16);
        for (int count = 1; count <= 1000; count++) {
            assertThat(Integer.remainderUnsigned(hash(Partitioner.FNV1A, key), count))
                    .isEqualTo(Math.abs(fnv % count));
        }
        assertThat(hash(Partitioner.FNV1A_REFERENCE, key)).isEqualTo(fnv & 0x7fffffff);
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "my hash", "CRC32", "NONE"})
    void aNameThatCouldNotBeToldApartInStoredStateIsRefused(String name) {
        assertThatThrownBy(() -> Job.reading("in", Codecs.STRING, Codecs.STRING).partitionedBy(new Named(name)))
                .hasMessageContaining("cannot be called '" + name + "'");
    }

    private static int hash(Partitioner partitioner, String key) {
        byte[] padded = ("<" + key + ">>>").getBytes(UTF_8);
        return partitioner.hash(padded, 1, padded.length - 4);
    }
}
