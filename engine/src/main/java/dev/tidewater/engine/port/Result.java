package dev.tidewater.engine.port;

import java.util.function.Function;

/** How an operation ended. */
public sealed interface Result<T> {
    /** It worked. */
    record Ok<T>(T value) implements Result<T> {}

    /** It failed, or its outcome is unknown. */
    record Failed<T>(Fault fault, String detail) implements Result<T> {}

    /** The value of an operation that has nothing to return. */
    enum Done {
        DONE
    }

    /** The kinds of failure that the engine tells apart. */
    enum Fault {
        /** No answer, or one that may change. A write may still take effect, even much later. */
        UNAVAILABLE,
        /** Only from {@link Log#publish}: trying again may help, and this batch was not written and never will be. */
        NOT_SENT,
        /** From {@link Log#publish} and a search for a producer: the leader answers, but its followers are too few or too slow. The batch may still take effect. */
        UNREPLICATED,
        /** The offset is before the log's start. */
        TRIMMED,
        /** The partition has lost records that had been read, and may have others in their place. {@link Log#read} says it once. */
        TRUNCATED,
        /** The record at this offset has been removed, though earlier ones may be left. */
        COMPACTED,
        /** The batch that holds this offset fails its checksum, or is in no format that can be read. */
        DAMAGED,
        /** The broker expects another sequence number from this producer. */
        OUT_OF_SEQUENCE,
        /** The topic of this name has another id than the call named. A broker that is behind may say so wrongly. */
        RECREATED,
        /** The topic does not take this batch, for its size or for one of its records. Nothing was written. */
        BATCH_REFUSED,
        /** The batch's stamp is too far from the broker's time, either way. Nothing was written. */
        STAMP_REFUSED,
        /** Only from {@link Log#publish}: the batch was not sent, and needs evidence and a floor from after this answer. */
        OUTDATED,
        /** Trying again will not help until somebody acts: a missing topic, an offset past the end. */
        REFUSED,
        /** Kafka rejects this client's login, or withholds a right. That says nothing of what was asked about. */
        DENIED,
        /** The record at this offset of a topic between stages was written by another client. */
        FOREIGN
    }

    default <U> Result<U> map(Function<T, U> change) {
        return switch (this) {
            case Ok<T>(T value) -> ok(change.apply(value));
            case Failed<T>(Fault fault, String detail) -> failed(fault, detail);
        };
    }

    static <T> Result<T> ok(T value) {
        return new Ok<>(value);
    }

    static <T> Result<T> failed(Fault fault, String detail) {
        return new Failed<>(fault, detail);
    }
}
