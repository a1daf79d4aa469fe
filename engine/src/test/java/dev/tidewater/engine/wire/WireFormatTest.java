package dev.tidewater.engine.wire;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;

class WireFormatTest {
    record Position(@Field(1) long offset, @Field(3) long watermark) {}

    record Reordered(@Field(3) long watermark, @Field(1) long offset) {}

    record Grown(
            @Field(1) long offset,
            @Field(2) Optional<Position> previous,
            @Field(3) long watermark,
            @Field(4) List<Event> events,
            @Field(value = 5, optional = true) String label,
            @Field(value = 200, optional = true) long count) {}

    record Demanding(@Field(1) long offset, @Field(2) long epoch) {}

    record Retyped(@Field(1) String offset) {}

    record Narrowed(@Field(1) int offset) {}

    sealed interface Event {}

    @Case(1)
    record Started(@Field(1) Colour colour) implements Event {}

    @Case(2)
    record Stopped() implements Event {}

    sealed interface OlderEvent {}

    @Case(1)
    record Begun(@Field(1) OlderColour colour) implements OlderEvent {}

    enum Colour {
        @Case(2)
        GREEN,
        @Case(1)
        RED
    }

    enum OlderColour {
        @Case(1)
        RED
    }

    record Unnumbered(long offset) {}

    record Doubled(@Field(1) long offset, @Field(1) long watermark) {}

    record NoDefault(@Field(value = 1, optional = true) Colour colour) {}

    enum UnnumberedColour {
        RED
    }

    sealed interface Clashing {}

    @Case(1)
    record One() implements Clashing {}

    @Case(1)
    record Another() implements Clashing {}

    private static final Position POSITION = new Position(9120, 1_798_761_600_000L);

    @Test
    void theOrderOfComponentsDoesNotMatter() {
        assertThat(read(POSITION, Position.class, Reordered.class)).isEqualTo(new Reordered(1_798_761_600_000L, 9120));
    }

    @Test
    void unknownFieldsOfEveryTypeAreSkipped() {
        Grown grown = new Grown(1, Optional.of(POSITION), 2, List.of(new Started(Colour.RED), new Stopped()), "a", -1);

        assertThat(read(grown, Grown.class, Grown.class)).isEqualTo(grown);
        assertThat(read(grown, Grown.class, Position.class)).isEqualTo(new Position(1, 2));
    }

    @Test
    void absentFieldsHaveTheirDefaults() {
        assertThat(read(new Position(1, 2), Position.class, Grown.class))
                .isEqualTo(new Grown(1, Optional.empty(), 2, List.of(), "", 0));
    }

    @Test
    void anAbsentFieldWithNoDefaultIsAnError() {
        assertThatThrownBy(() -> read(POSITION, Position.class, Demanding.class))
                .isInstanceOf(MalformedException.class)
                .hasMessage("Demanding.epoch (field 2) is required, but absent");
    }

    @Test
    void aFieldThatChangedItsTypeIsAnError() {
        assertThatThrownBy(() -> read(POSITION, Position.class, Retyped.class))
                .hasMessage("Retyped.offset (field 1) is written as VARINT, not as BYTES");
        assertThatThrownBy(() -> read(new Position(1L << 32, 0), Position.class, Narrowed.class))
                .hasMessage("4294967296 does not fit in an int");
    }

    @Test
    void casesAreKnownByNumberAndAnUnknownOneIsAnError() {
        assertThat(read(new Started(Colour.RED), Event.class, OlderEvent.class)).isEqualTo(new Begun(OlderColour.RED));
        assertThatThrownBy(() -> read(new Stopped(), Event.class, OlderEvent.class))
                .hasMessageStartingWith("this build knows no case 2 of OlderEvent");
        assertThatThrownBy(() -> read(new Started(Colour.GREEN), Event.class, OlderEvent.class))
                .hasMessageStartingWith("this build knows no case 2 of OlderColour");
    }

    @Test
    void aMissingOrSharedNumberIsRefusedWhenTheFormatIsMade() {
        assertThatThrownBy(() -> new WireFormat<>(Unnumbered.class, 1)).hasMessageContaining("offset needs a @Field");
        assertThatThrownBy(() -> new WireFormat<>(Doubled.class, 1)).hasMessageContaining("shares its number");
        assertThatThrownBy(() -> new WireFormat<>(NoDefault.class, 1)).hasMessageContaining("make it an Optional");
        assertThatThrownBy(() -> new WireFormat<>(UnnumberedColour.class, 1)).hasMessageContaining("RED needs a @Case");
        assertThatThrownBy(() -> new WireFormat<>(Clashing.class, 1)).hasMessageContaining("shares @Case(1)");
    }

    @Test
    void aRepeatedFieldIsAnError() {
        assertThatThrownBy(() ->
                        new WireFormat<>(Position.class, 1).decode(sealed("01" + "0901" + "0902" + "1903" + "00")))
                .hasMessage("field 1 of a Position is repeated or out of order");
    }

    @Test
    void anUnknownFieldCannotOverflowTheStack() {
        assertThatThrownBy(() -> new WireFormat<>(Position.class, 1).decode(sealed("01" + "13".repeat(100_000))))
                .isInstanceOf(MalformedException.class);
    }

    @Test
    void anotherVersionIsRefusedByNumberAndNotTakenForNoise() {
        byte[] later = new WireFormat<>(Position.class, 99).encode(POSITION);

        assertThatThrownBy(() -> new WireFormat<>(Position.class, 1).decodeIfOurs(later, 0, later.length))
                .hasMessageStartingWith("a Position has format 99, but this build reads format 1");
    }

    private static <W, R> R read(W value, Class<W> writtenAs, Class<R> readAs) {
        return new WireFormat<>(readAs, 1).decode(new WireFormat<>(writtenAs, 1).encode(value));
    }

    private static byte[] sealed(String hex) {
        byte[] body = HexFormat.of().parseHex(hex);
        CRC32C checksum = new CRC32C();
        checksum.update(body);
        return new ByteWriter(0).write(body).writeInt((int) checksum.getValue()).toArray();
    }
}
