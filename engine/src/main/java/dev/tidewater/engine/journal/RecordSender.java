package dev.tidewater.engine.journal;

import dev.tidewater.engine.journal.RecordPart.Piece;
import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.port.Ports;
import dev.tidewater.engine.port.Result;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Gets one record at a time into a partition: whole if it is small and the topic takes it, and otherwise as {@link RecordPart}s, which are all sent at
 * once. It learns the topic's limit from Kafka's refusals, so it needs no right to read settings, and follows a limit that is lowered.
 */
final class RecordSender {
    /**
     * Where the acknowledged copy of a record lies.
     *
     * @param parts 1 for a whole record
     * @param isOfOneGo whether all parts were acknowledged at the first try, each with an offset of its own. If not, the log may have
     *     lost a tail with some of them before it took the others
     */
    record Placement(long first, long last, int parts, boolean isOfOneGo) {
        /** Whether it surely starts there, with no other record among its parts. */
        boolean fillsFrom(long offset) {
            return isOfOneGo && first == offset && last == first + parts - 1;
        }
    }

    /** Fits both usual limits, 1 MB and 1 MiB. Every size that is tried is this one, doubled or halved. */
    private static final int USUAL_PART_BYTES = 990_000;

    /** Kafka never serves a batch of over ten seconds of a reader's quota, and the manual allows a quota of 250 KB/s. */
    private static final int MAX_PART_BYTES = 2_400_000;

    private static final int MIN_PART_BYTES = 256;
    private static final int MAX_PARTS = 4_096;

    /** A limit below the usual one is likely to be a mistake that somebody will mend. */
    private static final long SMALL_LIMIT_NANOS = Duration.ofMinutes(1).toNanos();

    private static final long UNACKNOWLEDGED = -1;

    private final Ports ports;
    private final Partition partition;
    private boolean mayCut;
    private Function<Piece, byte[]> asPart = Piece::bytes;
    private int partBytes = Integer.MAX_VALUE;
    private long refusedNanos;

    private byte[] record = new byte[0];
    private long from;
    private int rounds;
    private List<byte[]> parts = List.of();
    private long[] offsets = new long[0];

    RecordSender(Ports ports, Partition partition) {
        this.ports = ports;
        this.partition = partition;
    }

    void allowParts(Function<Piece, byte[]> encoder) {
        mayCut = true;
        asPart = encoder;
    }

    /** Takes up the next record, which its writer expects at this offset. */
    void begin(byte[] next, long expectedOffset) {
        if (partBytes < USUAL_PART_BYTES && ports.loop().nanos() - refusedNanos > SMALL_LIMIT_NANOS) {
            partBytes = USUAL_PART_BYTES;
        }
        record = next;
        from = expectedOffset;
        cut();
    }

    /** Sends what has not been acknowledged, and answers once all of that has been answered. */
    void send(Consumer<Result<Placement>> then) {
        List<Integer> missing = new ArrayList<>();
        for (int index = 0; index < offsets.length; index++) {
            if (offsets[index] == UNACKNOWLEDGED) {
                missing.add(index);
            }
        }
        rounds++;
        Round round = new Round(missing.size(), then);
        for (int index : missing) {
            ports.log().append(partition, parts.get(index), result -> round.onAnswer(index, result));
        }
    }

    private void cut() {
        int mostBytes = record.length > MAX_PART_BYTES && mayCut ? Math.min(partBytes, MAX_PART_BYTES) : partBytes;
        int count = Math.clamp(Math.ceilDiv(record.length, mostBytes), 1, MAX_PARTS);
        parts = new ArrayList<>(count);
        for (int index = 0; index < count; index++) {
            parts.add(count == 1 ? record : asPart.apply(new Piece(from, index, count, stretch(index, count))));
        }
        rounds = 0;
        offsets = new long[count];
        Arrays.fill(offsets, UNACKNOWLEDGED);
    }

    private byte[] stretch(int index, int count) {
        long length = record.length;
        return Arrays.copyOfRange(record, (int) (length * index / count), (int) (length * (index + 1) / count));
    }

    /** The largest size that is below the one which Kafka has refused, unless that is too small to be of use. */
    private Optional<Integer> findSmallerSize() {
        int refusedBytes = Math.ceilDiv(record.length, parts.size());
        int bytes = 16 * USUAL_PART_BYTES;
        while (bytes >= refusedBytes && bytes > 0) {
            bytes /= 2;
        }
        return bytes >= MIN_PART_BYTES && parts.size() < MAX_PARTS ? Optional.of(bytes) : Optional.empty();
    }

    private void onRefused(String detail, Consumer<Result<Placement>> then) {
        Optional<Integer> smaller = findSmallerSize();
        if (!mayCut || smaller.isEmpty()) {
            then.accept(Result.failed(Result.Fault.BATCH_REFUSED, detail));
            return;
        }
        partBytes = smaller.get();
        refusedNanos = ports.loop().nanos();
        cut();
        send(then);
    }

    private Placement finish() {
        record = new byte[0];
        parts = List.of();
        if (offsets.length == 1) {
            return new Placement(offsets[0], offsets[0], 1, true);
        }
        LongSummaryStatistics landed = Arrays.stream(offsets).summaryStatistics();
        boolean isOfOneGo = rounds == 1 && Arrays.stream(offsets).distinct().count() == offsets.length;
        return new Placement(landed.getMin(), landed.getMax(), offsets.length, isOfOneGo);
    }

    private final class Round {
        private final Consumer<Result<Placement>> then;
        private int unanswered;
        private Result.@Nullable Failed<Long> failure;

        Round(int sent, Consumer<Result<Placement>> then) {
            this.unanswered = sent;
            this.then = then;
        }

        void onAnswer(int index, Result<Long> result) {
            switch (result) {
                case Result.Ok<Long>(Long offset) -> offsets[index] = offset;
                case Result.Failed<Long> failed -> failure = failed;
            }
            if (--unanswered > 0) {
                return;
            }
            if (failure == null) {
                then.accept(Result.ok(finish()));
            } else if (failure.fault() == Result.Fault.BATCH_REFUSED) {
                onRefused(failure.detail(), then);
            } else {
                then.accept(Result.failed(failure.fault(), failure.detail()));
            }
        }
    }
}
