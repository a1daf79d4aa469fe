package dev.tidewater.engine.worker.input;

import dev.tidewater.engine.port.Ports;
import dev.tidewater.engine.port.Records;
import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.port.Tasks;
import dev.tidewater.engine.protocol.InputState;
import dev.tidewater.engine.protocol.TableLoad;
import dev.tidewater.engine.storage.savepoint.OneFile;
import dev.tidewater.engine.storage.savepoint.PreloadFile;
import dev.tidewater.engine.storage.sst.SstFiles;
import java.io.IOException;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Reads the records that the ranges of a grown table take from the store, before those in Kafka. */
final class PreloadReader {
    private static final int CACHE_BYTES = 1 << 20;

    /** A small record takes several times as much memory in a queue as in a file. */
    private static final int MAX_GROWTH_IN_MEMORY = 4;

    private final Ports ports;
    private final int blockBytes;
    private @Nullable SstFiles files;

    PreloadReader(Ports ports, int blockBytes) {
        this.ports = ports;
        this.blockBytes = blockBytes;
    }

    void read(InputState input, int partition, long offset, int maxBytes, Consumer<Result<Records>> then) {
        SstFiles opened = files == null ? new SstFiles(OneFile.EMPTY, ports.store(), blockBytes, CACHE_BYTES) : files;
        files = opened;
        Tasks.Task<Records> task = () -> {
            // Only an owner that has been replaced can still ask once the load is over.
            TableLoad.Preload preload =
                    input.preloadOf(partition).orElseThrow(() -> new IOException("the table has been loaded"));
            return PreloadFile.read(
                    opened,
                    preload.file().orElseThrow(),
                    offset,
                    Math.max(1, maxBytes / MAX_GROWTH_IN_MEMORY),
                    preload.resumeOffset());
        };
        ports.tasks().submit(Tasks.Kind.REMOTE_READ, task, then);
    }
}
