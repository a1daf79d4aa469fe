package dev.tidewater.verify.sim.check;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.FencingToken;
import dev.tidewater.api.Service;
import dev.tidewater.engine.keyspace.Epoch;
import dev.tidewater.engine.keyspace.Range;
import dev.tidewater.engine.keyspace.Term;
import dev.tidewater.engine.port.CoverageMark;
import dev.tidewater.engine.port.CoverageSink;
import dev.tidewater.engine.port.Ports;
import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.port.ServiceReply;
import dev.tidewater.engine.port.Tasks;
import dev.tidewater.engine.protocol.Grant;
import dev.tidewater.engine.protocol.Message;
import dev.tidewater.engine.storage.checkpoint.Checkpoint;
import dev.tidewater.verify.sim.cluster.Machine;
import dev.tidewater.verify.sim.cluster.Wiretap;
import dev.tidewater.verify.sim.jobs.Alarms;
import dev.tidewater.verify.sim.jobs.Lookups;
import dev.tidewater.verify.sim.jobs.Lookups.Answer;
import dev.tidewater.verify.sim.jobs.Lookups.Request;
import dev.tidewater.verify.sim.world.Coverage;
import dev.tidewater.verify.sim.world.Situation;
import dev.tidewater.verify.sim.world.Violation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * P16: a request to a service is one that a single pass over the log would make. A worker makes a key's requests in order, one at
 * a time and once each, until it gives up that key's range, begins a new term, or tries again a failed call of that key. It keeps to each
 * service's limit, and makes no request for a key that it has been told to give up. A key's tokens rise, and name an epoch that holds it.
 */
public final class RequestChecker {
    private static final Comparator<Request> ORDER =
            Comparator.comparingLong(Request::turn).thenComparingInt(Request::step);

    private record Step(String key, String call, int step) {}

    private final Coverage coverage;
    private final BiPredicate<Range, String> mayHold;
    private final List<Request> requests = new ArrayList<>();

    /** @param mayHold whether a key can be in a range */
    public RequestChecker(Coverage coverage, BiPredicate<Range, String> mayHold) {
        this.coverage = coverage;
        this.mayHold = mayHold;
    }

    /** Stands between one process and its ports. */
    public Ports watch(Machine machine, Ports ports) {
        if (machine.workerId() == null) {
            return ports;
        }
        Watch watch = new Watch(machine.host(), ports);
        return new Ports(
                ports.loop(),
                ports.log(),
                new Wiretap(ports.network(), watch::onMessage),
                watch,
                ports.disk(),
                ports.store(),
                ports.random(),
                watch);
    }

    /** Judges the requests that have been made since it was last called. */
    public void audit(Predicate<Request> isDue) {
        for (Request request : requests) {
            if (!isDue.test(request)) {
                throw new Violation("P16", request + " rests on a state that its key never had at that call");
            }
        }
        requests.clear();
    }

    final class Watch implements Tasks, CoverageSink {
        private final String host;
        private final Ports ports;
        private final Map<Term, Message.Assignment> assignments = new HashMap<>();
        private final Set<Epoch> released = new HashSet<>();
        private final Map<String, Request> latest = new HashMap<>();
        private final Map<String, FencingToken> latestTokens = new HashMap<>();
        private final Set<Step> made = new HashSet<>();

        // Replaced and not cleared, so that a late reply changes only what it was counted in.
        private Map<String, Answer> openByKey = new HashMap<>();
        private Map<String, Integer> inFlight = new HashMap<>();

        // The engine names a blocked call's key before its exception, and that of an early retry after saying that it
        // is one.
        private @Nullable String begunAgain;
        private boolean retriesEarly;

        Watch(String host, Ports ports) {
            this.host = host;
            this.ports = ports;
        }

        @Override
        public void callService(Callable<?> call, Duration timeout, Consumer<ServiceReply> then) {
            Answer answer =
                    (Answer) Objects.requireNonNull(ServiceReply.of(call).answer());
            Request request = answer.request();
            Service<?, ?> service = Lookups.serviceFor(request);
            Map<String, Answer> keys = openByKey;
            Map<String, Integer> counts = inFlight;
            requests.add(request);
            checkOwner(request);
            checkOrder(answer);
            checkToken(request, answer.token());
            int open = counts.merge(service.name(), 1, Integer::sum);
            if (open > service.maxInFlight()) {
                throw new Violation("P16", host + " has " + open + " requests open at service " + service.name());
            }
            if (open == service.maxInFlight()) {
                coverage.reached(Situation.SERVICE_AT_ITS_LIMIT);
            }
            ports.tasks().callService(call, timeout, reply -> {
                keys.remove(request.key(), answer);
                counts.merge(service.name(), -1, Integer::sum);
                then.accept(reply);
            });
        }

        private void checkOwner(Request request) {
            if (grantsFor(request).noneMatch(grant -> grant.successors().isEmpty())) {
                throw new Violation("P16", host + " made " + request + " after it was told to release that key");
            }
        }

        /** That a key's epochs rise from owner to owner is for {@link OwnershipChecker} to judge. */
        private void checkToken(Request request, FencingToken token) {
            FencingToken before = latestTokens.put(request.key(), token);
            if (before != null && before.compareTo(token) >= 0) {
                throw new Violation("P16", host + " gave " + request + " the token " + token + " after " + before);
            }
            if (grantsFor(request).noneMatch(grant -> grant.epoch().number() == token.epoch())) {
                throw new Violation("P16", host + " gave " + request + " another epoch's token " + token);
            }
        }

        private Stream<Grant> grantsFor(Request request) {
            return assignments.values().stream()
                    .flatMap(assignment -> assignment.grants().stream())
                    .filter(grant -> mayHold.test(grant.range(), request.key()));
        }

        private void checkOrder(Answer answer) {
            Request request = answer.request();
            Request before = latest.put(request.key(), request);
            if (!made.add(new Step(request.key(), request.call(), request.step()))) {
                throw new Violation("P16", host + " repeated " + request + " with no move, failure or exception");
            }
            if (before != null && ORDER.compare(before, request) >= 0) {
                throw new Violation("P16", host + " made " + request + " after " + before);
            }
            if (openByKey.put(request.key(), answer) != null) {
                throw new Violation("P16", host + " made " + request + " while " + before + " was open");
            }
        }

        void onMessage(Message message) {
            switch (message) {
                case Message.Join _ -> {
                    allowRepeats(_ -> true);
                    openByKey = new HashMap<>();
                    inFlight = new HashMap<>();
                    assignments.clear();
                }
                case Message.Assignment assignment ->
                    assignments.merge(
                            assignment.admission().term(),
                            assignment,
                            (known, news) -> news.version() > known.version() ? news : known);
                case Message.Handover handover -> onReleased(handover.closing());
                case Message.Heartbeat heartbeat ->
                    heartbeat.report().released().forEach(this::onReleased);
                default -> {}
            }
        }

        private void onReleased(Checkpoint closing) {
            if (released.add(closing.epoch())) {
                allowRepeats(key -> mayHold.test(closing.range(), key));
                // A record with no key has no order to keep, so its range does not wait for its request. Nor does it
                // for a read.
                openByKey.keySet().removeIf(key -> key.startsWith(Alarms.TIP));
                openByKey
                        .values()
                        .removeIf(open -> Lookups.serviceFor(open.request()).isReadOnly()
                                && mayHold.test(closing.range(), open.request().key()));
            }
        }

        private void allowRepeats(Predicate<String> keys) {
            latest.keySet().removeIf(keys);
            made.removeIf(step -> keys.test(step.key()));
        }

        /** That a call begins again only names the key. It is no excuse unless that call has failed. */
        private void excuseFailedCall() {
            allowRepeats(key -> key.equals(begunAgain));
            begunAgain = null;
        }

        @Override
        public void sawCallBeginAgain(byte[] key) {
            begunAgain = Codecs.STRING.decode(key, 0, key.length);
            if (retriesEarly) {
                retriesEarly = false;
                excuseFailedCall();
            }
            ports.witness().sawCallBeginAgain(key);
        }

        @Override
        public void sawJobThrow(Throwable error) {
            excuseFailedCall();
            ports.witness().sawJobThrow(error);
        }

        @Override
        public void saw(CoverageMark rare) {
            retriesEarly |= rare == CoverageMark.FAILED_CALL_RETRIED_EARLY;
            ports.witness().saw(rare);
        }

        @Override
        public <T> void submit(Kind kind, Task<T> task, Consumer<Result<T>> then) {
            ports.tasks().submit(kind, task, then);
        }
    }
}
