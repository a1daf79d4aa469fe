package dev.tidewater.engine.worker.migration;

import dev.tidewater.engine.keyspace.Epoch;
import dev.tidewater.engine.keyspace.Slice;
import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.protocol.Grant;
import dev.tidewater.engine.protocol.Grant.Source;
import dev.tidewater.engine.protocol.Request;
import dev.tidewater.engine.protocol.Response;
import dev.tidewater.engine.protocol.Settings;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The earlier owners that one epoch may ask for state. One that declines a fetch is left alone for a while. One that fails to answer
 * is <em>doubted</em>: it is only pinged, until it answers. If it then fails again soon, it is left alone for a while too.
 */
final class PreviousOwners {
    private static final Logger LOG = LoggerFactory.getLogger(PreviousOwners.class);

    private static final Duration BETWEEN_PINGS = Duration.ofMillis(100);

    private final MigrationContext context;
    private final Set<Epoch> predecessors;
    private final Map<Epoch, Long> avoidedUntilNanos = new HashMap<>();
    private final Set<Epoch> doubted = new HashSet<>();
    private final Map<Epoch, Long> onProbationUntilNanos = new HashMap<>();
    private final Runnable onRecovery;
    private List<Source> sources;
    private boolean closed;

    PreviousOwners(MigrationContext context, Grant grant, Runnable onRecovery) {
        this.onRecovery = onRecovery;
        this.context = context;
        this.predecessors =
                grant.predecessors().stream().map(Grant.Predecessor::epoch).collect(Collectors.toSet());
        this.sources = grant.sources();
    }

    static Duration bulkTimeout(Settings settings) {
        return settings.failureTimeout().multipliedBy(4);
    }

    void update(Grant grant) {
        sources = grant.sources();
    }

    void close() {
        closed = true;
    }

    /** Newest first. */
    Stream<Source> usable() {
        return sources.stream().filter(this::isUsable);
    }

    boolean mayAsk(Source source) {
        return sources.contains(source) && isUsable(source);
    }

    private boolean isUsable(Source source) {
        Long avoidedUntil = avoidedUntilNanos.get(source.epoch());
        return !doubted.contains(source.epoch())
                && (avoidedUntil == null || context.term().ports().loop().nanos() >= avoidedUntil);
    }

    /** Only the epochs just before this one have the very state that it started from. */
    Stream<Source> predecessors() {
        return usable().filter(source -> predecessors.contains(source.epoch()));
    }

    /** The next hash at which the keys of one of those begin or end, or {@link Integer#MAX_VALUE}. */
    int predecessorsBoundAfter(int hash) {
        int bound = Integer.MAX_VALUE;
        for (Source source : sources) {
            Slice slice = source.range().slice();
            if (slice.until() > hash && predecessors.contains(source.epoch()) && isUsable(source)) {
                bound = Math.min(bound, slice.from() > hash ? slice.from() : slice.until());
            }
        }
        return bound;
    }

    /** Among the usable ones. It is asked for every piece of a file. */
    Optional<Source> newest(Predicate<Source> suits) {
        for (Source source : sources) {
            if (suits.test(source) && isUsable(source)) {
                return Optional.of(source);
            }
        }
        return Optional.empty();
    }

    /** Among the usable ones. It is asked for every miss. */
    Optional<Source> oldest(Predicate<Source> suits) {
        for (int i = sources.size() - 1; i >= 0; i--) {
            if (suits.test(sources.get(i)) && isUsable(sources.get(i))) {
                return Optional.of(sources.get(i));
            }
        }
        return Optional.empty();
    }

    /** Whether there is one, even if it cannot be asked just now. */
    boolean hasPredecessorOf(int hash) {
        for (Source source : sources) {
            if (predecessors.contains(source.epoch()) && source.range().slice().contains(hash)) {
                return true;
            }
        }
        return false;
    }

    /** Does nothing if it is left alone or doubted already. */
    void avoid(Source source) {
        if (mayAsk(source)) {
            LOG.info("{} cannot serve {}, so the journal and the store stand in", source.address(), source.range());
            avoidedUntilNanos.put(
                    source.epoch(),
                    nanosAfter(context.term().settings().failureTimeout().multipliedBy(2)));
        }
    }

    private void doubt(Source source) {
        if (context.term().ports().loop().nanos()
                < onProbationUntilNanos.getOrDefault(source.epoch(), Long.MIN_VALUE)) {
            // Its pings prove nothing: it may be its disk that hangs, or the other lane.
            avoid(source);
        }
        if (doubted.add(source.epoch())) {
            LOG.info(
                    "{} gave no answer for {}, so the journal and the store stand in",
                    source.address(),
                    source.range());
            pingLater(source);
        }
        context.term()
                .ports()
                .loop()
                .schedule(0, () -> context.term().exchange().giveUpOn(source.address()));
    }

    private void pingLater(Source source) {
        context.term().ports().loop().schedule(BETWEEN_PINGS, () -> {
            if (closed || !sources.contains(source)) {
                doubted.remove(source.epoch());
                return;
            }
            Request.Greet ping = new Request.Greet(context.term().exchange().address());
            context.term()
                    .exchange()
                    .call(
                            source.address(),
                            context.term().instance(),
                            ping,
                            Response.Ready.class,
                            urgentTimeout(context.term().settings()),
                            result -> {
                                switch (result) {
                                    case Result.Ok<Response.Ready> _ -> onPingAnswered(source);
                                    case Result.Failed<Response.Ready> _ -> pingLater(source);
                                }
                            });
        });
    }

    private void onPingAnswered(Source source) {
        doubted.remove(source.epoch());
        onProbationUntilNanos.put(
                source.epoch(),
                nanosAfter(bulkTimeout(context.term().settings()).multipliedBy(2)));
        if (!closed) {
            onRecovery.run();
        }
    }

    private long nanosAfter(Duration time) {
        return context.term().ports().loop().nanos() + time.toNanos();
    }

    static Duration urgentTimeout(Settings settings) {
        return settings.failureTimeout().dividedBy(2);
    }

    /**
     * Asks for one piece of a background transfer, whose size is not known, when the throttle allows.
     *
     * @param isWanted is asked when the piece's turn comes, since the range may have moved on by then
     * @param onUnwanted runs instead of {@code then}
     */
    <T extends Response> void askPaced(
            CopyRank rank,
            Source source,
            Request.OfSource request,
            Class<T> answer,
            BooleanSupplier isWanted,
            Runnable onUnwanted,
            Consumer<Optional<T>> then) {
        MigrationThrottle throttle = context.throttle();
        Consumer<Optional<T>> charge = piece -> piece.ifPresent(it -> throttle.chargeFor(rank, it));
        throttle.ask(() -> rank, MigrationThrottle.UNKNOWN_BYTES, ended -> {
            if (isWanted.getAsBoolean()) {
                askInBulk(source, request, answer, ended, charge.andThen(then));
            } else {
                ended.run();
                onUnwanted.run();
            }
        });
    }

    /**
     * Asks for a piece that may wait its turn at the source.
     *
     * @param ended runs even if this epoch has been dropped meanwhile
     */
    <T extends Response> void askInBulk(
            Source source, Request.OfSource request, Class<T> answer, Runnable ended, Consumer<Optional<T>> then) {
        if (!mayAsk(source)) {
            ended.run();
            then.accept(Optional.empty());
            return;
        }
        ask(source, request, answer, bulkTimeout(context.term().settings()), ended, then);
    }

    <T extends Response> void askUrgently(
            Source source, Request.OfSource request, Class<T> answer, Consumer<Optional<T>> then) {
        ask(source, request, answer, urgentTimeout(context.term().settings()), () -> {}, then);
    }

    void askForBriefs(Source source, List<byte[]> keys, long expectedBytes, Consumer<Optional<Response.Pages>> then) {
        Request.KeysOfEpoch list = new Request.KeysOfEpoch(source.epoch(), keys);
        context.briefs().ask(source.address(), list, expectedBytes, result -> onResult(source, result, then));
    }

    private <T extends Response> void ask(
            Source source,
            Request.OfSource request,
            Class<T> answer,
            Duration timeout,
            Runnable ended,
            Consumer<Optional<T>> then) {
        context.term()
                .exchange()
                .call(source.address(), context.term().instance(), request, answer, timeout, result -> {
                    ended.run();
                    onResult(source, result, then);
                });
    }

    private <T extends Response> void onResult(Source source, Result<T> result, Consumer<Optional<T>> then) {
        if (closed) {
            return;
        }
        switch (result) {
            case Result.Ok<T>(T response) -> then.accept(Optional.of(response));
            case Result.Failed<T> failed -> {
                if (failed.fault() == Result.Fault.UNAVAILABLE) {
                    doubt(source);
                }
                then.accept(Optional.empty());
            }
        }
    }
}
