package dev.tidewater.engine.storage.sst;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.engine.keyspace.Slice;
import dev.tidewater.engine.port.Ports;
import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.port.Tasks;
import dev.tidewater.engine.port.memory.MemoryDisk;
import dev.tidewater.engine.port.memory.MemoryStore;
import dev.tidewater.engine.worker.lsm.SstLoads;
import dev.tidewater.engine.worker.migration.ManualLoop;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.Random;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SstLoadsTest implements Tasks {
    private static final int KEYS = 20;

    private final ManualLoop loop = new ManualLoop();
    private final MemoryDisk disk = new MemoryDisk();
    private final MemoryStore store = new MemoryStore();
    private final SstFiles files = new SstFiles(disk, store, 1024, 1 << 20);
    private final Queue<Runnable> tasks = new ArrayDeque<>();
    private final List<Integer> answered = new ArrayList<>();

    @Test
    void smallValuesComeInOneBatch() throws IOException {
        assertThat(answersPerTask(100)).containsExactly(KEYS);
    }

    @Test
    void largeValuesComeOneAtATime() throws IOException {
        assertThat(answersPerTask(1_200_000)).hasSize(KEYS).containsOnly(1);
    }

    private List<Integer> answersPerTask(int valueBytes) throws IOException {
        List<byte[]> groups = IntStream.range(0, KEYS)
                .mapToObj(key -> Cells.group("key-" + key, Cells.filled("slots", 0, 1, new byte[valueBytes])))
                .toList();
        SstView layer = SstView.of(
                files.fold("run", ColumnFamily.ENTRIES, Slice.ALL, groups).orElseThrow());
        files.markLocal(layer);
        SstLoads loads = new SstLoads(new Ports(loop, null, null, this, disk, store, new Random(1)), files);
        IntStream.range(0, KEYS)
                .forEach(key -> loads.read(
                        List.of(layer),
                        Cells.point("key-" + key, Cells.name("slots", 0)),
                        result -> {
                            assertThat(result).isInstanceOf(Result.Ok.class);
                            answered.add(key);
                        },
                        null));
        loop.runFor(1);

        List<Integer> counts = new ArrayList<>();
        while (!tasks.isEmpty()) {
            int before = answered.size();
            tasks.remove().run();
            counts.add(answered.size() - before);
        }
        assertThat(answered).hasSize(KEYS).doesNotHaveDuplicates();
        return counts;
    }

    @Override
    public <T> void submit(Kind kind, Task<T> task, Consumer<Result<T>> then) {
        tasks.add(() -> {
            try {
                then.accept(Result.ok(task.run()));
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        });
    }
}
