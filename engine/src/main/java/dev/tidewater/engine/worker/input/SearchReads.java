package dev.tidewater.engine.worker.input;

import dev.tidewater.engine.port.Loop;
import dev.tidewater.engine.port.Ports;
import dev.tidewater.engine.port.Records;
import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.protocol.JobTopology;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import java.util.function.Supplier;

/** Reads for one term's {@link MovedKeySearch}es. A read is no larger than a range's own, or else it is the only such one in flight. */
final class SearchReads {
    private final Ports ports;
    private final Supplier<JobTopology> layout;
    private final IntSupplier usualBytes;
    private final Runnable wake;

    /** The first is in flight. */
    private final Deque<Runnable> large = new ArrayDeque<>();

    SearchReads(Ports ports, Supplier<JobTopology> layout, IntSupplier usualBytes, Runnable wake) {
        this.ports = ports;
        this.layout = layout;
        this.usualBytes = usualBytes;
        this.wake = wake;
    }

    Loop loop() {
        return ports.loop();
    }

    void wake() {
        wake.run();
    }

    /** @param recordBytes what the first record needs, or 0 for a read of the usual size */
    void read(int partition, long offset, int recordBytes, Consumer<Result<InputBatch>> then) {
        if (recordBytes == 0) {
            send(partition, offset, usualBytes.getAsInt(), then);
            return;
        }
        large.add(() -> send(partition, offset, recordBytes, result -> {
            large.removeFirst();
            if (!large.isEmpty()) {
                large.getFirst().run();
            }
            then.accept(result);
        }));
        if (large.size() == 1) {
            large.getFirst().run();
        }
    }

    private void send(int partition, long offset, int maxBytes, Consumer<Result<InputBatch>> then) {
        ports.log()
                .readOn(
                        layout.get().source(partition),
                        offset,
                        Records.NO_EPOCH,
                        maxBytes,
                        result -> then.accept(
                                result.map(records -> InputBatch.of(partition, 0, 0, loop(), offset, records))));
    }
}
