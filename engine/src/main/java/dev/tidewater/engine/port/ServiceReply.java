package dev.tidewater.engine.port;

import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;

/** How a job's request to another system ended: with an answer, which may be null, or with a failure. */
public record ServiceReply(
        @Nullable Object answer, @Nullable Throwable failure) {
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
}
