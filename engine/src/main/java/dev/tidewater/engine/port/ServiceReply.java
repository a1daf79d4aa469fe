package dev.tidewater.engine.port;

import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;

/**
 * How a job's request to another system ended: with an answer, which may be null, or with a failure.
 *
 * @param paused whether it failed after this process had stood still for much of its time, which may be the only cause
 */
public record ServiceReply(
        @Nullable Object answer, @Nullable Throwable failure, boolean paused) {
    public ServiceReply(@Nullable Object answer, @Nullable Throwable failure) {
        this(answer, failure, false);
    }

    public static ServiceReply of(Callable<?> request) {
        try {
            return new ServiceReply(request.call(), null);
        } catch (Throwable e) {
            JobFailure.passOnIfFatal(e);
            return failed(e);
        }
    }

    public static ServiceReply failed(Throwable failure) {
        return new ServiceReply(null, failure);
    }

    /** An answer is good however long it took. */
    public ServiceReply afterAPause() {
        return new ServiceReply(answer, failure, failure != null);
    }
}
