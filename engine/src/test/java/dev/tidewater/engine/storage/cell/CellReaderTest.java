package dev.tidewater.engine.storage.cell;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class CellReaderTest {
    private static final byte[] ALPHABET = {0, 1, 2, (byte) 0x80, (byte) 0xFF};

    private final Random random = new Random(1);

    @Test
    void seeksAsASortedMapDoesAmongShortAndLongCells() {
        for (int round = 0; round < 3_000; round++) {
            TreeMap<byte[], byte[]> model = new TreeMap<>(CellNames::compare);
            for (int cell = random.nextInt(60); cell > 0; cell--) {
                model.put(name(), new byte[random.nextInt(8) == 0 ? 120 + random.nextInt(20) : random.nextInt(4)]);
            }
            CellWriter cells = new CellWriter();
            model.forEach((name, value) -> cells.add(name, name.length, value, 0, value.length));
            CellReader reader = new CellReader().reset(cells.toArray());
            byte[] last = null;
            for (boolean more = true; more; ) {
                byte[] target = name();
                Map.Entry<byte[], byte[]> expected = last != null && CellNames.compare(last, target) >= 0
                        ? model.higherEntry(last)
                        : model.ceilingEntry(target);
                more = reader.seek(target);
                assertThat(more).isEqualTo(expected != null);
                if (more) {
                    last = reader.copyName();
                    assertThat(last).isEqualTo(expected.getKey());
                    assertThat(reader.valueLength()).isEqualTo(expected.getValue().length);
                }
            }
        }
    }

    private byte[] name() {
        int start = random.nextInt(10) == 0 ? 125 : 0;
        byte[] name = new byte[start + 1 + random.nextInt(5)];
        Arrays.fill(name, (byte) 1);
        for (int i = start; i < name.length; i++) {
            name[i] = ALPHABET[random.nextInt(ALPHABET.length)];
        }
        return name;
    }
}
