package dev.tidewater.engine.worker.migration;

import dev.tidewater.engine.keyspace.Epoch;
import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.protocol.Grant;
import dev.tidewater.engine.protocol.Grant.Source;
import dev.tidewater.engine.protocol.Request;
import dev.tidewater.engine.protocol.Response;
import dev.tidewater.engine.protocol.Settings;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The earlier owners that one epoch may ask for state. One that fails to answer is left alone for a while. */
final class PreviousOwners {
    private static final Logger LOG = LoggerFactory.getLogger(PreviousOwners.class);

    private final TermContext facilities;
    private final Set<Epoch> predecessors;
    private final Map<Epoch, Long> avoidedUntilNanos = new HashMap<>();
    private List<Source> sources;
    private boolean closed;

    PreviousOwners(TermContext facilities, Grant grant) {
        this.facilities = facilities;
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
        long now = facilities.ports().loop().nanos();
        return sources.stream().filter(source -> now >= avoidedUntilNanos.getOrDefault(source.epoch(), Long.MIN_VALUE));
    }

    /** Only the epochs just before this one have the very state that it started from. */
    Stream<Source> predecessors() {
        return usable().filter(source -> predecessors.contains(source.epoch()));
    }

    Optional<Source> predecessorOf(int hash) {
        return predecessors()
                .filter(source -> source.range().slice().contains(hash))
                .findFirst();
    }

    void avoid(Source source) {
        if (usable().anyMatch(source::equals)) {
            LOG.info(
                    "{} gave no answer for {}, so the journal and the store stand in",
                    source.address(),
                    source.range());
        }
        long until = facilities.ports().loop().nanos()
                + 2 * facilities.settings().failureTimeout().toNanos();
        avoidedUntilNanos.put(source.epoch(), until);
    }

    /** Asks for one piece of a background transfer, whose size is not known, when the pacer allows. */
    <T extends Response> void askPaced(
            CopyRank rank, Source source, Request.OfSource request, Class<T> answer, Consumer<Optional<T>> then) {
        MigrationThrottle pacer = facilities.pacer();
        pacer.ask(() -> rank, pacer.usualBytes(), ended -> askInBulk(source, request, answer, ended, then));
    }

    /**
     * Asks for a piece that may wait its turn at the source.
     *
     * @param ended runs even if this epoch has been dropped meanwhile
     */
    <T extends Response> void askInBulk(
            Source source, Request.OfSource request, Class<T> answer, Runnable ended, Consumer<Optional<T>> then) {
        if (usable().noneMatch(source::equals)) {
            ended.run();
            then.accept(Optional.empty());
            return;
        }
        ask(source, request, answer, bulkTimeout(facilities.settings()), ended, then);
    }

    <T extends Response> void askUrgently(
            Source source, Request.OfSource request, Class<T> answer, Consumer<Optional<T>> then) {
        ask(source, request, answer, facilities.settings().failureTimeout().dividedBy(2), () -> {}, then);
    }

    private <T extends Response> void ask(
            Source source,
            Request.OfSource request,
            Class<T> answer,
            Duration timeout,
            Runnable ended,
            Consumer<Optional<T>> then) {
        facilities.exchange().call(source.address(), facilities.instance(), request, answer, timeout, result -> {
            ended.run();
            if (closed) {
                return;
            }
            switch (result) {
                case Result.Ok<T>(T response) -> then.accept(Optional.of(response));
                case Result.Failed<T> failed -> {
                    if (failed.fault() == Result.Fault.UNAVAILABLE) {
                        avoid(source);
                        facilities
                                .ports()
                                .loop()
                                .schedule(0, () -> facilities.exchange().giveUpOn(source.address()));
                    }
                    then.accept(Optional.empty());
                }
            }
        });
    }
}
