package dev.tidewater.api;

import java.time.Duration;

/**
 * Another system that a job asks for something, such as an HTTP API or a database. A function calls it with {@link
 * Context#call}.
 *
 * <pre>{@code
 * static final Service<String, String> COUNTRY =
 *         Service.<String, String>of("country", address -> lookUp(address)).readOnly().withTimeout(Duration.ofMillis(200));
 * }</pre>
 *
 * @param name appears in errors; services of one name share their limit
 * @param timeout how long the handler may take, not counting any wait for a free place; it is then interrupted
 * @param maxInFlight how many requests one worker may have open at once. One is open until its handler returns, even
 *     after its timeout
 * @param isReadOnly see {@link #readOnly}
 */
public record Service<Q, A>(String name, Handler<Q, A> handler, Duration timeout, int maxInFlight, boolean isReadOnly) {
    /** Makes one request. It runs on a thread of its own, beside others, and may block. It must not use the context. */
    @FunctionalInterface
    public interface Handler<Q, A> {
        A handle(Q request) throws Exception;

        /** What the engine calls. */
        default A handle(Q request, FencingToken token) throws Exception {
            return handle(request);
        }
    }

    /** A handler that sends a token with its request, so that the other system can refuse one that comes late. */
    @FunctionalInterface
    @SuppressWarnings("FunctionalInterfaceMethodChanged") // No token could stand in for a missing one.
    public interface FencedHandler<Q, A> extends Handler<Q, A> {
        @Override
        A handle(Q request, FencingToken token) throws Exception;

        @Override
        default A handle(Q request) {
            throw new UnsupportedOperationException(
                    "this handler needs a fencing token. Wrap it with Service.fenced, and pass the token on");
        }
    }

    /** Stands for any longer timeout, which could not be counted in nanoseconds. */
    private static final Duration LONGEST = Duration.ofDays(100 * 365);

    public Service {
        timeout = timeout.compareTo(LONGEST) > 0 ? LONGEST : timeout;
        if (timeout.isNegative() || timeout.isZero() || maxInFlight < 1) {
            throw new IllegalArgumentException("service '" + name + "' needs a positive timeout and limit, not "
                    + timeout + " and " + maxInFlight);
        }
    }

    /** A service that may write. */
    public Service(String name, Handler<Q, A> handler, Duration timeout, int maxInFlight) {
        this(name, handler, timeout, maxInFlight, false);
    }

    /** A service with a timeout of 10 seconds, and at most 100 requests in flight for each worker. */
    public static <Q, A> Service<Q, A> of(String name, Handler<Q, A> handler) {
        return new Service<>(name, handler, Duration.ofSeconds(10), 100);
    }

    /** As {@link #of}, for a handler that writes. The other system should keep each key's highest token, and refuse a lower one. */
    public static <Q, A> Service<Q, A> fenced(String name, FencedHandler<Q, A> handler) {
        return of(name, handler);
    }

    /**
     * The same service, declared to change nothing in the other system. A move does not wait for its open requests, and a failover does
     * not hold its new ones back. So they may overlap those of a key's earlier owner.
     */
    public Service<Q, A> readOnly() {
        return new Service<>(name, handler, timeout, maxInFlight, true);
    }

    /** The same service with another timeout. */
    public Service<Q, A> withTimeout(Duration newTimeout) {
        return new Service<>(name, handler, newTimeout, maxInFlight, isReadOnly);
    }

    /** The same service with another limit on the requests that one worker has open. */
    public Service<Q, A> withMaxInFlight(int limit) {
        return new Service<>(name, handler, timeout, limit, isReadOnly);
    }
}
