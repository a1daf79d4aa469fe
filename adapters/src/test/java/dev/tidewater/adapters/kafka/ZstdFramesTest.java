package dev.tidewater.adapters.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import com.github.luben.zstd.Zstd;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class ZstdFramesTest {
    @AutoClose
    private final ZstdFrames frames = new ZstdFrames();

    private final Random random = new Random(1);

    @Test
    void batchesOfAnySizeInARowAreOneFrameEachThatSaysHowMuchItHolds() {
        for (int length : new int[] {1, 16_384, 16_385, 32_768, 131_073, 131_072, 5, 70_000}) {
            byte[] plain = new byte[length];
            random.nextBytes(plain);

            byte[] frame = compress(plain);

            assertThat(Zstd.getFrameContentSize(frame)).isEqualTo(length);
            assertThat(Zstd.decompress(frame, length)).isEqualTo(plain);
        }
    }

    @Test
    void partsWithDifferentBytesGetCodesOfTheirOwn() {
        byte[] plain = new byte[64 << 10];
        for (int at = 0; at < plain.length; at++) {
            plain[at] = (byte) (random.nextInt(16) + (at < plain.length / 2 ? 0 : 'a'));
        }

        // Four bits a byte, where one set of codes needs five.
        assertThat(compress(plain).length).isLessThan(plain.length * 9 / 16);
    }

    private byte[] compress(byte[] plain) {
        ByteBuffer out = ByteBuffer.allocate(frames.mostBytes(plain.length));
        frames.write(plain, 0, plain.length, out);
        return Arrays.copyOf(out.array(), out.position());
    }
}
