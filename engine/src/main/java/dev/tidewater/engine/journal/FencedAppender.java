package dev.tidewater.engine.journal;

import dev.tidewater.engine.journal.RecordSender.Placement;
import dev.tidewater.engine.port.Backoff;
import dev.tidewater.engine.port.CoverageMark;
import dev.tidewater.engine.port.Moment;
import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.port.Ports;
import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.protocol.problem.KafkaProblem;
import dev.tidewater.engine.protocol.problem.Problem;
import dev.tidewater.engine.wire.WireFormat;
import java.time.Duration;
import java.util.BitSet;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.IntSupplier;
import java.util.function.LongConsumer;
import java.util.function.Predicate;

/**
 * The one rightful writer of a partition, which learns of its fence from its own acknowledgements.
 *
 * <p>A record counts if no fence lies before it. When it lands at the offset after the previous one, nothing does. When
 * there is a gap, the gap is read back. If that shows a fence, or cannot be read any more, the writer stops for good:
 * stopping is always safe, because whoever fenced it reads the log to learn what counted.
 *
 * <p>A record that is too large for the topic goes {@linkplain #allowParts in parts}, and counts if no fence lies before the last of them.
 *
 * <p>If the log has lost its tail, a fence can lie at an offset that the writer had filled, and leave no gap. So a writer that has been
 * silent for long enough for all that to happen can also {@linkplain #findLastAfter look for its own last record}.
 */
public final class FencedAppender<T> {
    private final Ports ports;
    private final Partition partition;
    private final WireFormat<T> format;
    private final Predicate<T> isFence;
    private final Runnable onFenced;
    private final Backoff backoff;
    private final RecordSender sender;
    private Predicate<T> isLastCounted = _ -> true;
    private Optional<Duration> longSilence = Optional.empty();

    /** When the copy of the last record that counted was sent, which is before it was written. */
    private Optional<Moment> lastSent = Optional.empty();

    private Moment sent;
    private long lastFlightNanos;

    /** The shorter of the last two, since a pause makes only one of them long. */
    private long usualFlightNanos;

    private long expectedOffset;

    /** Where the last record that counted was expected, by which its parts are known. */
    private long lastExpectedOffset = -1;

    private long writer;
    private boolean busy;
    private long busySinceNanos;
    private LongConsumer onCounted = _ -> {};
    private Optional<String> readBackProblem = Optional.empty();
    private boolean logLost;
    private boolean waived;

    public FencedAppender(
            Ports ports,
            Partition partition,
            WireFormat<T> format,
            long startOffset,
            Predicate<T> isFence,
            Runnable onFenced) {
        this.ports = ports;
        this.partition = partition;
        this.format = format;
        this.expectedOffset = startOffset;
        this.isFence = isFence;
        this.onFenced = onFenced;
        this.backoff = new Backoff(ports.loop());
        this.sender = new RecordSender(ports, partition);
        this.sent = Moment.now(ports.loop());
    }

    /**
     * Lets a record go in parts once every node of the job can read those.
     *
     * @param asPart makes a {@link RecordPart} of this writer
     */
    public void allowParts(long ownWriter, IntSupplier featureLevel, Function<RecordPart.Piece, T> asPart) {
        writer = ownWriter;
        sender.allowParts(piece -> format.encodeAt(featureLevel.getAsInt(), asPart.apply(piece), piece.bytes().length));
    }

    /** Has a record count after this long a silence only if the one that counted before it is still in its place. */
    public void findLastAfter(Duration silence, Predicate<T> isLast) {
        longSilence = Optional.of(silence);
        isLastCounted = isLast;
    }

    /** The next record will be at this offset or after it. */
    public long expectedOffset() {
        return expectedOffset;
    }

    /** What its {@link Addressed} records must bear. */
    public long address() {
        return Addressed.of(partition);
    }

    public boolean isBusy() {
        return busy;
    }

    /** How long the record in flight has been. */
    public long stalledNanos() {
        return busy ? ports.loop().nanos() - busySinceNanos : 0;
    }

    public Optional<Problem> problem() {
        return waived
                ? Optional.empty()
                : backoff.problem()
                        .or(() -> readBackProblem)
                        .map(why -> KafkaProblem.KAFKA_UNAVAILABLE.of(
                                partition, "cannot append to " + partition + ": " + why));
    }

    /** Whether its problem is that the topic, or records of it, are gone. */
    public boolean isLogLost() {
        return logLost;
    }

    /** Writes nothing more, and says that every record counts, the one in flight too. Only for a log that nobody can read. */
    public void waive() {
        waived = true;
        if (busy) {
            countUnwritten();
        }
    }

    public boolean isWaived() {
        return waived;
    }

    /** Appends one record, while no other is in flight, and answers once it counts, with the offset from which a scan finds all of it. */
    public void append(byte[] record, LongConsumer then) {
        if (busy) {
            throw new IllegalStateException("a record is already in flight to " + partition);
        }
        busy = true;
        busySinceNanos = ports.loop().nanos();
        onCounted = then;
        if (waived) {
            ports.loop().schedule(0, this::countUnwritten);
        } else {
            sender.begin(record, expectedOffset);
            send();
        }
    }

    private void send() {
        sent = Moment.now(ports.loop());
        sender.send(result -> {
            switch (result) {
                case Result<Placement> _ when waived -> {}
                case Result.Ok<Placement>(Placement own) -> onPlaced(own);
                case Result.Failed<Placement> failed -> {
                    // The same bytes, never a rebuilt record: readers take whichever copy comes first.
                    ports.witness().saw(CoverageMark.APPEND_RESENT);
                    logLost = failed.fault() == Result.Fault.RECREATED || failed.fault() == Result.Fault.REFUSED;
                    backoff.retry(failed.detail(), this::send);
                }
            }
        });
    }

    private void onPlaced(Placement own) {
        if (own.first() < expectedOffset) {
            // It stays up, with its record in flight for good: its memory may be the last copy of the state.
            logLost = true;
            readBackProblem = Optional.of(
                    "it had reached offset " + expectedOffset + " and is back at " + own.first()
                            + ". Either the topic was deleted and created again, or Kafka has lost records that it had acknowledged");
        } else if (hasBeenSilent()) {
            readBack(expectedOffset - 1, own);
        } else if (own.fillsFrom(expectedOffset)) {
            counted(own);
        } else {
            readBack(expectedOffset, own);
        }
    }

    /**
     * It lasts until now, since a record may be held up for long after it was sent. A slow log is no silence, and a read for each
     * record would make it twice as slow.
     */
    private boolean hasBeenSilent() {
        Moment now = Moment.now(ports.loop());
        return longSilence.isPresent()
                && lastSent.filter(last ->
                                now.mayBeLaterThan(last, longSilence.get().toNanos() + 3 * usualFlightNanos))
                        .isPresent();
    }

    private void readBack(long fromOffset, Placement own) {
        if (!own.fillsFrom(expectedOffset)) {
            ports.witness().saw(CoverageMark.GAP_READ_BACK);
        }
        LogScan.start(ports, partition, format, fromOffset, new ReadBack(fromOffset < expectedOffset, own));
    }

    private void countUnwritten() {
        counted(new Placement(expectedOffset, expectedOffset, 1, true));
    }

    /** A scan that starts at the last part of a record cannot put it together. */
    private boolean isOfLastCounted(T record) {
        return record instanceof RecordPart ? isOwnPart(record, lastExpectedOffset) : isLastCounted.test(record);
    }

    private boolean isOwnPart(T record, long from) {
        return record instanceof RecordPart part
                && part.writer() == writer
                && part.piece().from() == from;
    }

    private void counted(Placement own) {
        readBackProblem = Optional.empty();
        logLost = false;
        backoff.succeeded();
        lastExpectedOffset = expectedOffset;
        expectedOffset = own.last() + 1;
        lastSent = Optional.of(sent);
        long flightNanos = ports.loop().nanos() - sent.nanos();
        usualFlightNanos = Math.min(lastFlightNanos, flightNanos);
        lastFlightNanos = flightNanos;
        busy = false;
        onCounted.accept(own.first());
    }

    private void fenced() {
        ports.witness().saw(CoverageMark.WRITER_FENCED);
        onFenced.run();
    }

    /**
     * Looks for the last record and through the gap in one scan. Both are due when Kafka has just become slow, and a leader that
     * took one more round trip then could stay silent for long enough to be deposed.
     */
    private final class ReadBack implements LogScan.Visitor<T> {
        private final Placement own;
        private final BitSet foundParts = new BitSet();
        private boolean seeksLast;

        /** The scan then goes on, since a fence may follow the record that has taken its place. */
        private boolean isLastLost;

        ReadBack(boolean seeksLast, Placement own) {
            this.seeksLast = seeksLast;
            this.own = own;
        }

        @Override
        public boolean onRecord(long offset, T record) {
            if (waived) {
                return false;
            }
            if (seeksLast && offset < expectedOffset && isOfLastCounted(record)) {
                seeksLast = false;
            }
            if (isOwnPart(record, expectedOffset)
                    && ((RecordPart) record).piece().count() == own.parts()) {
                foundParts.set(((RecordPart) record).piece().index());
            }
            boolean isAllThere = own.parts() == 1
                    ? offset >= own.last() || own.fillsFrom(expectedOffset)
                    : offset >= own.last() && foundParts.cardinality() == own.parts();
            if (!seeksLast && isAllThere) {
                counted(own);
                return false;
            }
            if (isFence.test(record)) {
                fenced();
                return false;
            }
            if (!seeksLast && offset >= own.last()) {
                logLost = true;
                readBackProblem = Optional.of("part of this writer's record is missing before offset " + offset
                        + ", so Kafka has lost records that it had acknowledged");
            }
            if (seeksLast) {
                noteThatLastIsLost();
            }
            return offset < own.last();
        }

        @Override
        public void onTrouble(String detail) {
            readBackProblem = Optional.of(detail);
        }

        /** A stranger's trimming of the last record must not cost a writer its memory, which may then be the last copy of the state. */
        @Override
        public void onTrimmed() {
            if (waived || isLastLost) {
                return;
            }
            if (!seeksLast) {
                fenced();
            } else if (own.parts() == 1 && own.fillsFrom(expectedOffset)) {
                counted(own);
            } else {
                readBack(expectedOffset, own);
            }
        }

        private void noteThatLastIsLost() {
            isLastLost = true;
            logLost = true;
            readBackProblem = Optional.of("another record lies at offset " + (expectedOffset - 1)
                    + " than this writer's, so Kafka has lost records that it had acknowledged");
        }
    }
}
