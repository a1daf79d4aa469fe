package dev.tidewater.engine.wire;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidewater.engine.commit.JournalRecord;
import dev.tidewater.engine.control.log.ControlRecord;
import dev.tidewater.engine.protocol.Message;
import dev.tidewater.engine.savepoint.Savepoint;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.Type;
import java.util.Arrays;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A change to a record deep in a tree changes a format unnoticed, so each version is tied to a hash of its tree. */
class FormatVersionsTest {
    @Test
    void theJournalsFormatHasNotChangedUnderItsVersion() {
        requireUnchanged(JournalRecord.FORMAT, JournalRecord.class, "version 3, shape 8aec75c3");
    }

    @Test
    void theControlLogsFormatHasNotChangedUnderItsVersion() {
        requireUnchanged(ControlRecord.FORMAT, ControlRecord.class, "version 5, shape cd572f67");
    }

    @Test
    void theMessagesFormatHasNotChangedUnderItsVersion() {
        requireUnchanged(Message.FORMAT, Message.class, "version 7, shape 53706e6c");
    }

    @Test
    void theManifestsFormatHasNotChangedUnderItsVersion() {
        requireUnchanged(Savepoint.FORMAT, Savepoint.class, "version 1, shape b306f899");
    }

    @Test
    void anotherVersionIsRefusedByNumberAndNotTakenForNoise() {
        byte[] probe = new WireFormat<>(JournalRecord.class, 99).encode(new JournalRecord.Probe());

        assertThatThrownBy(() -> JournalRecord.FORMAT.decodeIfOurs(probe, 0, probe.length))
                .hasMessage(
                        "a JournalRecord has format 99, but this build reads format " + JournalRecord.FORMAT.version());
    }

    private static <T> void requireUnchanged(WireFormat<T> format, Class<T> type, String recorded) {
        assertThat("version %d, shape %08x"
                        .formatted(format.version(), describe(type).hashCode()))
                .as("if the shape of %s has changed, raise its version and then record both here", type.getSimpleName())
                .isEqualTo(recorded);
    }

    private static String describe(Type type) {
        return switch (type) {
            case ParameterizedType generic ->
                generic.getRawType().getTypeName() + "<" + describe(generic.getActualTypeArguments()[0]) + ">";
            case Class<?> plain when plain.isEnum() -> Arrays.toString(plain.getEnumConstants());
            case Class<?> plain
            when plain.isRecord() ->
                Stream.of(plain.getRecordComponents())
                        .map(component -> describe(component.getGenericType()))
                        .collect(joining(",", "(", ")"));
            case Class<?> plain
            when plain.isSealed() ->
                Stream.of(plain.getPermittedSubclasses())
                        .map(kind -> kind.getSimpleName() + describe(kind))
                        .sorted()
                        .collect(joining("|", "{", "}"));
            default -> type.getTypeName();
        };
    }
}
