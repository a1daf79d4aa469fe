package dev.tidewater.codecs;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidewater.api.BadRecordException;
import dev.tidewater.api.Codec;
import dev.tidewater.api.UnknownSchemaException;
import java.util.HexFormat;

final class InputChecks {
    private InputChecks() {}

    static void assertWaits(Codec<?> codec, byte[] record, String cause) {
        assertThatThrownBy(() -> read(codec, record))
                .isInstanceOfSatisfying(
                        UnknownSchemaException.class,
                        e -> assertThat(e.isPending()).isFalse())
                .hasMessageContaining(cause);
    }

    static void assertBad(Codec<?> codec, byte[] record, String cause) {
        assertThatThrownBy(() -> read(codec, record))
                .isExactlyInstanceOf(BadRecordException.class)
                .hasMessageContaining(cause);
    }

    static <T> T read(Codec<T> codec, byte[] record) {
        return codec.decodeInput(RegistryFraming.concat(new byte[3], record), 3, record.length);
    }

    static byte[] framed(int id, String hex) {
        return RegistryFraming.concat(
                RegistryFraming.headerOf(id), HexFormat.of().parseHex(hex));
    }

    static String record(String fields) {
        return ("{'type':'record','name':'Usage','fields':[" + fields + "]}").replace('\'', '"');
    }
}
