package dev.tidewater.adapters.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.port.Records;
import io.netty.channel.epoll.Epoll;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.Map;
import java.util.Optional;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.utils.Utils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A JVM loads a library once, so each case has its own. Its temporary directory takes no files, which needs no right to mount. */
class NativeCompressionTest {
    private static final String UNUSABLE = "/dev/null/none";

    @ParameterizedTest
    @ValueSource(strings = {"zstd", "snappy", "lz4"})
    void aBatchIsReadThoughTheTemporaryDirectoryIsUnusable(String compression, @TempDir Path own) throws IOException {
        assertThat(readInAnotherJvm(compression, own.toString())).contains("Ok[value=1]");
        assertThat(own).isEmptyDirectory();
    }

    @Test
    void aLibraryThatCannotBeLoadedIsNotCalledDamage() throws IOException {
        assertThat(readInAnotherJvm("snappy", UNUSABLE))
                .contains("fault=UNAVAILABLE", "cannot load the native library for snappy", "noexec");
    }

    @Test
    void aNodeWithNoNativeLibraryReadsZstdAndWritesLz4() throws IOException {
        assertThat(readInAnotherJvm("zstd", UNUSABLE)).contains("Ok[value=1]", "writes lz4");
    }

    @Test
    void theTransportKeepsEpollThoughTheTemporaryDirectoryIsUnusable(@TempDir Path own) throws IOException {
        assumeTrue(Epoll.isAvailable());

        assertThat(readInAnotherJvm("lz4", own.toString())).contains("epoll: true");
        assertThat(own).isEmptyDirectory();
    }

    private static String readInAnotherJvm(String compression, String ownDirectory) throws IOException {
        MemoryRecords records = compression.equals("zstd")
                ? Batches.ofOne(new byte[900_000], new ZstdFrames(), 1)
                : MemoryRecords.withRecords(Compression.of(compression).build(), new SimpleRecord(1, new byte[100]));
        ByteBuffer batch = records.buffer();
        Process process = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-Djava.io.tmpdir=" + UNUSABLE,
                        "-cp",
                        System.getProperty("java.class.path"),
                        OneRead.class.getName(),
                        ownDirectory,
                        HexFormat.of().formatHex(Utils.toArray(batch)))
                .redirectErrorStream(true)
                .start();
        return new String(process.getInputStream().readAllBytes(), UTF_8);
    }

    /** Takes its own directory and a batch, and prints how many records it has read. */
    static final class OneRead {
        private OneRead() {}

        static void main(String[] arguments) {
            System.setProperty("user.dir", UNUSABLE);
            NativeCompression.load(Optional.of(Path.of(arguments[0])));
            MemoryRecords batch =
                    MemoryRecords.readableRecords(ByteBuffer.wrap(HexFormat.of().parseHex(arguments[1])));
            FetchedRecords.Wanted wanted = new FetchedRecords.Wanted(new Partition("topic", 0), 0, 1 << 20, false);
            System.out.println(FetchedRecords.decodeQuickly(wanted, new PartitionData().setRecords(batch))
                    .orElseThrow()
                    .result()
                    .map(Records::count));
            try (Compressors compressors = new Compressors(Map.of())) {

                MemoryRecords written = Batches.ofOne(new byte[5000], compressors.current(), 1);
                System.out.println(
                        "writes " + written.batches().iterator().next().compressionType());
            }
            System.out.println("epoll: " + Epoll.isAvailable());
        }
    }
}
