package dev.tidewater.engine.wire;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.junit.jupiter.api.Test;

class EmbeddedTest {
    record Flat(
            @Field(1) long first,
            @Field(2) String second,
            @Field(3) List<Long> third,
            @Field(4) int fourth) {}

    record Odd(@Field(1) long first, @Field(3) List<Long> third) {}

    record Gathered(
            @Field(2) String second,
            @Embedded Odd odd,
            @Field(4) int fourth) {}

    record Clashing(@Field(3) long other, @Embedded Odd odd) {}

    @Test
    void gatheringFieldsIntoARecordChangesNoByte() {
        byte[] flat = new WireFormat<>(Flat.class, 1).encode(new Flat(7, "two", List.of(9L), 4));
        WireFormat<Gathered> format = new WireFormat<>(Gathered.class, 1);
        Gathered gathered = new Gathered("two", new Odd(7, List.of(9L)), 4);

        assertThat(format.encode(gathered)).isEqualTo(flat);
        assertThat(format.decode(flat)).isEqualTo(gathered);
    }

    @Test
    void anEmbeddedRecordMayNotUseItsParentsNumbers() {
        assertThatThrownBy(() -> new WireFormat<>(Clashing.class, 1))
                .hasMessageContaining("(field 3) shares its number");
    }
}
