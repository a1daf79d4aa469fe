package dev.tidewater.codecs;

import dev.tidewater.api.UnknownSchemaException;
import java.io.IOException;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * One question to a registry, which whoever needs the answer keeps asking and never waits for. An answer is kept for good. At most one
 * request is under way, and one that fails is repeated only when the answer is needed again. Any thread may call it.
 */
final class RegistryLookup<V> {
    /** Until then, a wait is no news to an operator. */
    private static final long QUIET_NANOS = TimeUnit.SECONDS.toNanos(2);

    /** A record may be rejected on a refusal, so an old one does not count: the id may have been given out since. */
    private static final long REFUSAL_NANOS = TimeUnit.SECONDS.toNanos(10);

    interface Question<V> {
        /** @throws UnknownSchemaException if the registry has answered, and that is of no use to the job */
        V ask() throws IOException;
    }

    private final SchemaRegistry registry;
    private final Question<V> question;
    private volatile @Nullable V answer;

    // Guarded by this.
    private @Nullable UnknownSchemaException failure;
    private long failedNanos;
    private boolean isAsking;
    private long askedNanos;

    RegistryLookup(SchemaRegistry registry, Question<V> question) {
        this.registry = registry;
        this.question = question;
    }

    boolean isAnswered() {
        return answer != null;
    }

    /** @throws UnknownSchemaException until there is an answer */
    V get() {
        V known = answer;
        return known == null ? askIfDue() : known;
    }

    private synchronized V askIfDue() {
        long nowNanos = System.nanoTime();
        if (answer == null && !isAsking && (failure == null || nowNanos - failedNanos >= registry.retryNanos())) {
            isAsking = true;
            askedNanos = nowNanos;
            try {
                registry.execute(this::ask);
            } catch (RejectedExecutionException e) {
                onFailure(UnknownSchemaException.pending("too many questions are waiting for the registry"));
            }
        }
        V known = answer;
        if (known != null) {
            return known;
        } else if (failure != null && (failure.isPending() || nowNanos - failedNanos < REFUSAL_NANOS)) {
            throw failure;
        }
        throw nowNanos - askedNanos < QUIET_NANOS
                ? UnknownSchemaException.pending()
                : UnknownSchemaException.pending("the registry has not answered yet");
    }

    private void ask() {
        try {
            answer = question.ask();
        } catch (UnknownSchemaException e) {
            onFailure(e);
        } catch (IOException e) {
            onFailure(UnknownSchemaException.pending(String.valueOf(e.getMessage())));
        } catch (RuntimeException | Error e) {
            onFailure(UnknownSchemaException.pending("asking the registry threw " + e));
        }
    }

    private synchronized void onFailure(UnknownSchemaException why) {
        failure = why;
        failedNanos = System.nanoTime();
        isAsking = false;
    }
}
