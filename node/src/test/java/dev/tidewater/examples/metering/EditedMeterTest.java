package dev.tidewater.examples.metering;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HexFormat;
import org.junit.jupiter.api.Test;

/** An import encodes a value that was edited in an export with the job's own codec. */
class EditedMeterTest {
    @Test
    void aMeterOfTheFirstVersionKeepsItsNewestSlot() {
        byte[] old =
                HexFormat.of().parseHex("01000000c81c6c04265ae13380a8aff4ac34050505a0fe7900053a9c5c7e86418d900100");
        Meter edited = Meter.CODEC.decode(old, 0, old.length);
        assertThat(edited.slotToMigrate).isNotNull();
        edited.late++;

        byte[] imported = Meter.CODEC.encode(edited);
        Meter restored = Meter.CODEC.decode(imported, 0, imported.length);

        assertThat(restored.slotToMigrate).isEqualTo(edited.slotToMigrate);
    }
}
