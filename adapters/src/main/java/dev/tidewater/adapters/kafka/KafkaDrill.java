package dev.tidewater.adapters.kafka;

import dev.tidewater.adapters.runtime.EventLoop;
import dev.tidewater.engine.port.Binding;
import dev.tidewater.engine.port.Log;
import dev.tidewater.engine.port.OutputRecords;
import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.port.Position;
import dev.tidewater.engine.port.Records;
import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.port.TopicId;
import dev.tidewater.engine.wire.ByteWriter;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.apache.kafka.clients.CommonClientConfigs;

/**
 * Takes a {@link KafkaLog} through what a busy worker asks of it, against a {@link LoopbackBroker}. A spare reads little and publishes nothing, so
 * that code would otherwise be linked and compiled in its first seconds as an owner. See journal/decisions/cold-workers.md.
 */
public final class KafkaDrill {
    /** Enough for the optimizing compiler, at the thresholds that conf/worker.options gives this code. */
    static final int ROUNDS = 2_000;

    private static final Duration BETWEEN_ROUNDS = Duration.ofMillis(1);

    /** The adapter spaces such questions out, so they take the longest. */
    private static final int ROUNDS_PER_PROBE = 16;

    private static final int OUTPUTS_PER_BATCH = 40;
    private static final int READ_BYTES = 64 << 10;

    private final EventLoop loop;
    private final KafkaLog log;
    private final BooleanSupplier isWanted;
    private final CompletableFuture<Integer> ended;
    private final long[] offsets = new long[LoopbackBroker.PARTITIONS];
    private final byte[] outputs = outputs();
    private int rounds;
    private int openCalls;
    private int cleanRounds;
    private boolean hasFailedInRound;

    private KafkaDrill(EventLoop loop, KafkaLog log, BooleanSupplier isWanted, CompletableFuture<Integer> ended) {
        this.loop = loop;
        this.log = log;
        this.isWanted = isWanted;
        this.ended = ended;
    }

    /** Blocks for some seconds, or until it is not wanted. Returns the number of rounds in which every call succeeded. */
    public static int run(BooleanSupplier isWanted) throws IOException {
        CompletableFuture<Integer> ended = new CompletableFuture<>();
        try (LoopbackBroker broker = new LoopbackBroker();
                EventLoop loop = new EventLoop("drill-kafka", ended::completeExceptionally);
                KafkaLog log = KafkaLog.connect(
                        Map.of(CommonClientConfigs.BOOTSTRAP_SERVERS_CONFIG, broker.address()), loop)) {

            loop.execute(new KafkaDrill(loop, log, isWanted, ended)::beginRound);
            return ended.join();
        }
    }

    private void beginRound() {
        if (rounds == ROUNDS || !isWanted.getAsBoolean()) {
            ended.complete(cleanRounds);
            return;
        }
        rounds++;
        hasFailedInRound = false;
        log.append(new Partition("journal", 0), outputs, counted(_ -> {}));
        for (int index = 0; index < offsets.length; index++) {
            read(new Partition("input", index));
            publish(new Partition("output", index));
        }
    }

    private void read(Partition partition) {
        Consumer<Records> advance = records -> offsets[partition.index()] = records.nextOffset();
        log.readOn(partition, offsets[partition.index()], 0, READ_BYTES, counted(advance));
        if (rounds % ROUNDS_PER_PROBE == 0) {
            log.confirmPosition(partition, counted(_ -> {}));
            log.estimateExtent(partition, counted(_ -> {}));
            log.exists(partition, counted(_ -> {}));
        }
    }

    private void publish(Partition partition) {
        Binding binding = new Binding(new Position(TopicId.UNKNOWN, 0, 0), () -> 0);
        log.publish(
                partition,
                1,
                0,
                OUTPUTS_PER_BATCH,
                outputs,
                Log.Compression.QUICK,
                loop.wallMillis(),
                binding,
                counted(_ -> {}));
    }

    private <T> Consumer<Result<T>> counted(Consumer<T> onSuccess) {
        openCalls++;
        return result -> {
            if (result instanceof Result.Ok<T>(T value)) {
                onSuccess.accept(value);
            } else {
                hasFailedInRound = true;
            }
            if (--openCalls == 0) {
                cleanRounds += hasFailedInRound ? 0 : 1;
                loop.schedule(BETWEEN_ROUNDS, this::beginRound);
            }
        };
    }

    private static byte[] outputs() {
        ByteWriter records = new ByteWriter(READ_BYTES);
        for (int index = 0; index < OUTPUTS_PER_BATCH; index++) {
            OutputRecords.write(records, new byte[] {(byte) index}, new byte[100]);
        }
        return records.toArray();
    }
}
