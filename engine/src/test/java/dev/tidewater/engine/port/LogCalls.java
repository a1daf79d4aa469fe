package dev.tidewater.engine.port;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tidewater.engine.wire.ByteWriter;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** What a test of a {@link Log} must supply, and the port's calls in a form that a test can wait for. */
public abstract class LogCalls {
    protected static final int READ_BYTES = 1 << 20;

    private static final int ATTEMPTS = 100;

    /** A record that was read, with its key and value as text. */
    public record Seen(long offset, long timestamp, String key, String value) {}

    protected abstract Log log();

    /** Creates a topic with a new name that takes the largest records and never expires any, and returns the name. */
    protected abstract String createTopic(int partitions);

    /** Runs an action where the engine would run. */
    protected abstract void onLoop(Runnable action);

    /** Lets time pass until the answer has come, and fails if that takes more than a few seconds. */
    protected abstract <T> T await(CompletableFuture<T> answer);

    protected final <T> CompletableFuture<Result<T>> start(Consumer<Consumer<Result<T>>> call) {
        CompletableFuture<Result<T>> answer = new CompletableFuture<>();
        onLoop(() -> call.accept(answer::complete));
        return answer;
    }

    /** Repeats a call while it is unavailable, as the engine does. */
    protected final <T> Result<T> settle(Consumer<Consumer<Result<T>>> call) {
        return repeatOn(EnumSet.of(Result.Fault.UNAVAILABLE), call);
    }

    /** The same for a publish, which alone has two more faults that may pass. */
    protected final Result<Position> settlePublish(Consumer<Consumer<Result<Position>>> call) {
        return repeatOn(EnumSet.of(Result.Fault.UNAVAILABLE, Result.Fault.UNREPLICATED, Result.Fault.NOT_SENT), call);
    }

    private <T> Result<T> repeatOn(EnumSet<Result.Fault> passing, Consumer<Consumer<Result<T>>> call) {
        Result<T> result = await(start(call));
        for (int attempt = 1; attempt < ATTEMPTS && passing.contains(faultOf(result)); attempt++) {
            result = await(start(call));
        }
        return result;
    }

    protected static <T> T valueOf(Result<T> result) {
        return switch (result) {
            case Result.Ok<T> ok -> ok.value();
            case Result.Failed<T> failed -> throw new AssertionError("expected success, but got " + failed);
        };
    }

    /** Null for a success. */
    protected static Result.Fault faultOf(Result<?> result) {
        return result instanceof Result.Failed<?> failed ? failed.fault() : null;
    }

    /** The partitions of a new topic, once their leaders serve them. */
    protected final List<Partition> newPartitions(int count) {
        String topic = createTopic(count);
        List<Partition> partitions = IntStream.range(0, count)
                .mapToObj(index -> new Partition(topic, index))
                .toList();
        partitions.forEach(this::extent);
        return partitions;
    }

    protected final Partition newPartition() {
        return newPartitions(1).getFirst();
    }

    protected final Log.Extent extent(Partition partition) {
        return valueOf(settle(then -> log().extent(partition, then)));
    }

    protected final long append(Partition partition, String value) {
        return valueOf(await(start(then -> log().append(partition, value.getBytes(UTF_8), then))));
    }

    protected final Result<Records> read(Partition partition, long offset, int maxBytes) {
        return settle(then -> log().read(partition, offset, maxBytes, then));
    }

    protected final Result<Result.Done> trim(Partition partition, long offset) {
        return settle(then -> log().trim(partition, offset, then));
    }

    protected final long newProducerId() {
        return valueOf(settle(log()::newProducerId));
    }

    protected final Result<Position> publish(Partition partition, long producerId, int sequence, String... values) {
        return settlePublish(then -> log().publish(
                        partition,
                        producerId,
                        sequence,
                        values.length,
                        outputs(values),
                        Log.Compression.QUICK,
                        log().nowMillis(),
                        then));
    }

    /** Publishes the first record of a producer id. */
    protected final Result<Position> publishFirst(Log log, Partition partition, long producerId) {
        return settlePublish(then -> log.publish(
                partition, producerId, 0, 1, outputs("first"), Log.Compression.QUICK, log.nowMillis(), then));
    }

    protected final ProducerTrace trace(Partition partition, long producerId, Position floor) {
        return valueOf(settle(then -> log().traceProducer(partition, producerId, floor, then)));
    }

    protected final OptionalInt lastSequence(Partition partition, long producerId) {
        return trace(partition, producerId, Position.BEGINNING).lastSequence();
    }

    protected final List<Seen> readToEnd(Partition partition, long offset) {
        List<Seen> seen = new ArrayList<>();
        long end = extent(partition).end();
        for (long next = offset; next < end; ) {
            Records records = valueOf(read(partition, next, READ_BYTES));
            seen.addAll(decode(records));
            next = records.nextOffset();
        }
        return seen;
    }

    protected final List<String> values(Partition partition) {
        return readToEnd(partition, 0).stream().map(Seen::value).toList();
    }

    protected static List<Seen> decode(Records records) {
        return IntStream.range(0, records.count())
                .mapToObj(index -> new Seen(
                        records.offsets()[index],
                        records.timestamps()[index],
                        text(records.data(), records.keyStarts()[index], records.keyLengths()[index]),
                        text(records.data(), records.valueStarts()[index], records.valueLengths()[index])))
                .toList();
    }

    /** Records in the layout that {@link Log#publish} takes, all with the key "k". */
    protected static byte[] outputs(String... values) {
        ByteWriter out = new ByteWriter(64);
        for (String value : values) {
            OutputRecords.write(out, "k".getBytes(UTF_8), value.getBytes(UTF_8));
        }
        return out.toArray();
    }

    private static String text(byte[] data, int start, int length) {
        return length < 0 ? null : new String(data, start, length, UTF_8);
    }
}
