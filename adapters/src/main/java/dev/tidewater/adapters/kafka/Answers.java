package dev.tidewater.adapters.kafka;

import dev.tidewater.engine.port.Result;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import org.apache.kafka.common.errors.AuthorizationException;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.protocol.Errors;

/** Makes and chains the port's results. */
final class Answers {
    static final Result<Result.Done> DONE = Result.ok(Result.Done.DONE);

    private Answers() {}

    /** Goes on to the next step if this one worked, and otherwise passes its failure to the caller. */
    static <A, B> Consumer<Result<A>> onOk(Consumer<Result<B>> caller, Consumer<A> next) {
        return result -> {
            switch (result) {
                case Result.Ok<A> ok -> next.accept(ok.value());
                case Result.Failed<A> failed -> caller.accept(Result.failed(failed.fault(), failed.detail()));
            }
        };
    }

    /** Works out a result from this one's value, or keeps its failure. */
    static <A, B> Result<B> derive(Result<A> result, Function<A, Result<B>> next) {
        return switch (result) {
            case Result.Ok<A> ok -> next.apply(ok.value());
            case Result.Failed<A> failed -> Result.failed(failed.fault(), failed.detail());
        };
    }

    /** Blocks until a call has been answered. It is for a command, never for a loop. */
    static <T> Result<T> await(Consumer<Consumer<Result<T>>> call) {
        CompletableFuture<Result<T>> answer = new CompletableFuture<>();
        call.accept(answer::complete);
        return answer.join();
    }

    static <T> Result<T> unavailable(String detail) {
        return Result.failed(Result.Fault.UNAVAILABLE, detail);
    }

    static <T> Result<T> refused(String detail) {
        return Result.failed(Result.Fault.REFUSED, detail);
    }

    /** A broker's error as a failure. {@code action} completes "Kafka could not". */
    static <T> Result<T> failure(String action, Errors error) {
        String advice = error == Errors.UNSUPPORTED_COMPRESSION_TYPE
                ? ". Put compression.type=lz4 in the workers' --kafka-config"
                : "";
        return Result.failed(
                fault(error), "Kafka could not " + action + ": " + error.message() + " (" + error + ")" + advice);
    }

    private static Result.Fault fault(Errors error) {
        return switch (error) {
            case OUT_OF_ORDER_SEQUENCE_NUMBER, UNKNOWN_PRODUCER_ID -> Result.Fault.OUT_OF_SEQUENCE;
            case MESSAGE_TOO_LARGE, RECORD_LIST_TOO_LARGE, INVALID_RECORD -> Result.Fault.BATCH_REFUSED;
            case UNKNOWN_SERVER_ERROR, BROKER_NOT_AVAILABLE, OFFSET_OUT_OF_RANGE -> Result.Fault.UNAVAILABLE;
            case Errors _ when error.exception() instanceof AuthorizationException -> Result.Fault.DENIED;
            default ->
                error.exception() instanceof RetriableException ? Result.Fault.UNAVAILABLE : Result.Fault.REFUSED;
        };
    }
}
