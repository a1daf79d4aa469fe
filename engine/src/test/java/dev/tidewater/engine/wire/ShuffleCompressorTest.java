package dev.tidewater.engine.wire;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;

class ShuffleCompressorTest {
    private final Random random = new Random(1);
    private final ShuffleCompressor sender = new ShuffleCompressor();
    private final ShuffleCompressor receiver = new ShuffleCompressor();

    @Test
    void cellsOfAnyLengthComeBackAsTheyWere() {
        for (int cellBytes = 2; cellBytes < 130; cellBytes++) {
            byte[] plain = new byte[(8 << 10) + random.nextInt(30_000)];
            for (int at = 0; at < plain.length; at++) {
                plain[at] = (byte) (at % cellBytes < cellBytes / 3 ? random.nextInt() : at % cellBytes);
            }

            assertThat(receiver.decompress(sender.compress(plain).orElseThrow()))
                    .isEqualTo(plain);
        }
    }

    @Test
    void aHistoryOfSmallNumbersAndHashesIsHalved() {
        assertThat(sender.compress(history()).orElseThrow()).hasSizeLessThan(history().length * 52 / 100);
    }

    @Test
    void bytesThatAreFewOrRandomAreLeftAlone() {
        byte[] noise = new byte[100_000];
        random.nextBytes(noise);

        assertThat(sender.compress(noise)).isEmpty();
        assertThat(sender.compress(new byte[1000])).isEmpty();
    }

    @Test
    void aLargePieceIsJudgedByItsMiddle() {
        ByteBuffer histories = ByteBuffer.allocate(10 * history().length);
        while (histories.hasRemaining()) {
            histories.put(history());
        }
        byte[] piece = histories.array();
        assertThat(receiver.decompress(sender.compress(piece).orElseThrow())).isEqualTo(piece);

        byte[] noise = new byte[20_000];
        random.nextBytes(noise);
        histories.put(piece.length / 2 - 100, noise);
        assertThat(sender.compress(piece)).isEmpty();
    }

    @Test
    void bytesThatAreCutShortOrClaimTooMuchAreRefused() {
        byte[] good = sender.compress(history()).orElseThrow();
        byte[] huge = good.clone();
        huge[1] = Byte.MAX_VALUE;
        byte[] noStride = good.clone();
        noStride[0] = 0;

        for (byte[] bad : new byte[][] {Arrays.copyOf(good, good.length / 2), Arrays.copyOf(good, 3), huge, noStride}) {
            assertThatThrownBy(() -> receiver.decompress(bad)).isInstanceOf(MalformedException.class);
        }
    }

    private byte[] history() {
        ByteBuffer cells = ByteBuffer.allocate(3360 * 20);
        for (int slot = 0; cells.hasRemaining(); slot++) {
            cells.putInt(0x0D011100 | (slot & 0xFF))
                    .putLong(random.nextInt(500))
                    .putLong(random.nextLong());
        }
        return cells.array();
    }
}
