package dev.tidewater.engine.worker.call;

import dev.tidewater.api.FencingToken;
import dev.tidewater.api.Service;
import dev.tidewater.engine.keyspace.Range;
import dev.tidewater.engine.port.Loop;
import dev.tidewater.engine.port.ServiceReply;
import dev.tidewater.engine.port.Tasks;
import dev.tidewater.engine.protocol.problem.CallProblem;
import dev.tidewater.engine.protocol.problem.Problem;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * One term's requests to other systems, within each service's limit and one at a time for each key. Each waiting request is a
 * parked call. A request is open until its handler has returned, even if it has timed out or its call has been discarded.
 */
public final class ServiceRequests {
    /** A key, whichever of the worker's ranges has it. */
    public record Key(int partition, int hash, ByteBuffer bytes) {
        boolean isIn(Range range) {
            return range.contains(partition, hash);
        }
    }

    /** Stands for a key in its read-only requests, which keep their order within an epoch and have none beyond it. */
    private record Reader(Object key, long epoch) {}

    private record Request(
            Outcome.Asks asks,
            FencingToken token,
            Object key,
            long rank,
            BooleanSupplier isWanted,
            Consumer<ServiceReply> then) {}

    private static final class Limit {
        final Queue<Request> waiting = new PriorityQueue<>(Comparator.comparingLong(Request::rank));
        int inFlight;
    }

    private record Release(Range range, long sinceNanos, Runnable then) {}

    private record Overdue(String service, long sinceNanos) {}

    private final Tasks tasks;
    private final Loop loop;
    private final Duration callTimeout;
    private final RequestLease lease;
    private final RecentFences fences;

    private final List<Release> releases = new ArrayList<>();
    private final Map<String, Limit> limits = new HashMap<>();

    /** For each key with an open request, those that wait for its end. */
    private final Map<Object, List<Request>> behindOpen = new HashMap<>();

    /** By key, the open requests that have had their reply, oldest first. */
    private final Map<Object, Overdue> overdue = new LinkedHashMap<>();

    private long ranks;

    /** When the last wait for a fence that was unusually long ends. */
    private long longWaitUntilNanos = Long.MIN_VALUE;

    public ServiceRequests(Tasks tasks, Loop loop, Duration callTimeout, RequestLease lease) {
        this.lease = lease;
        this.fences = new RecentFences(loop, lease.nanos());
        this.tasks = tasks;
        this.loop = loop;
        this.callTimeout = callTimeout;
    }

    /** Calls take a rank in the order of their turns, so that a free place goes to the one that most others wait behind. */
    public long nextRank() {
        return ++ranks;
    }

    /**
     * @param key equal for requests that must not be open together; a {@link Key}, unless they have no order to keep
     * @param isWanted asked when there is a place for it; if it is false, the request is never made
     */
    public void send(
            Outcome.Asks asks,
            FencingToken token,
            Object key,
            long rank,
            BooleanSupplier isWanted,
            Consumer<ServiceReply> then) {
        Object asker = asks.service().isReadOnly() ? new Reader(key, token.epoch()) : key;
        enqueue(new Request(asks, token, asker, rank, isWanted, then));
    }

    public RecentFences fences() {
        return fences;
    }

    public RequestLease lease() {
        return lease;
    }

    /** Runs an action, perhaps at once, when no key of a range has a request open that may write. The range must make no more. */
    public void whenNoneIsOpen(Range range, Runnable then) {
        if (!hasOpen(range)) {
            then.run();
            return;
        }
        releases.add(new Release(range, loop.nanos(), then));
    }

    /** Says so if a handler hangs, or if a range waits long for requests that may be open. */
    public Optional<Problem> problem(String worker) {
        return hungHandler()
                .or(this::longRelease)
                .map(why -> CallProblem.SERVICE_REQUEST_HUNG.of(worker, why))
                .or(() -> longWaitForAFence().map(why -> CallProblem.SERVICE_REQUESTS_HELD.of(worker, why)));
    }

    private Optional<String> longRelease() {
        return releases.stream()
                .findFirst()
                .filter(oldest -> loop.nanos() - oldest.sinceNanos() > RecentFences.USUAL_WAIT_NANOS)
                .map(oldest -> "has waited for over a minute to hand over " + oldest.range()
                        + ", since a request to a service is still open. To go on without it, restart this worker");
    }

    private Optional<String> longWaitForAFence() {
        if (loop.nanos() >= longWaitUntilNanos) {
            return Optional.empty();
        }
        return Optional.of(
                "holds requests to services back for another "
                        + Duration.ofNanos(longWaitUntilNanos - loop.nanos()).toSeconds()
                        + " s, until those of a worker that was fenced have timed out. Shorter timeouts make this wait shorter");
    }

    private Optional<String> hungHandler() {
        return overdue.values().stream()
                .findFirst()
                .filter(oldest -> loop.nanos() - oldest.sinceNanos() > callTimeout.toNanos())
                .map(oldest -> "has a handler of the service '" + oldest.service()
                        + "' that has ignored the interrupt at its"
                        + " timeout for longer than call-timeout. Its key's requests wait for it, and so do others if"
                        + " many handlers hang. Restart this worker, and give the handler a timeout of its own");
    }

    private void enqueue(Request request) {
        Limit limit = limits.computeIfAbsent(request.asks().service().name(), _ -> new Limit());
        limit.waiting.add(request);
        sendWaiting(limit);
    }

    private void sendWaiting(Limit limit) {
        while (!limit.waiting.isEmpty()
                && limit.inFlight < limit.waiting.element().asks().service().maxInFlight()) {
            Request request = limit.waiting.remove();
            List<Request> behind = behindOpen.get(request.key());
            if (behind != null) {
                behind.add(request);
            } else if (!putOffForFences(request) && request.isWanted().getAsBoolean()) {
                open(request, limit);
            }
        }
    }

    /** Returns whether it has to wait, because an earlier owner of its key was fenced or because this one may have been. */
    private boolean putOffForFences(Request request) {
        if (!(request.key() instanceof Key key)) {
            return false;
        }
        long waitNanos = fences.waitNanos(key, request.asks().service().timeout());
        if (waitNanos > RecentFences.USUAL_WAIT_NANOS + lease.nanos()) {
            longWaitUntilNanos = Math.max(longWaitUntilNanos, loop.nanos() + waitNanos);
        }
        if (waitNanos > 0) {
            loop.schedule(waitNanos, () -> enqueue(request));
            return true;
        }
        if (!lease.allows(request.asks().service().timeout())) {
            lease.whenRenewed(() -> enqueue(request));
            return true;
        }
        return false;
    }

    private static boolean isIn(Object key, Range range) {
        return key instanceof Key own && own.isIn(range);
    }

    private void onEnded(Object key) {
        for (Release release : List.copyOf(releases)) {
            if (isIn(key, release.range()) && !hasOpen(release.range())) {
                letGo(release);
            }
        }
    }

    public boolean hasOpen(Range range) {
        return behindOpen.keySet().stream().anyMatch(key -> isIn(key, range));
    }

    private void letGo(Release release) {
        if (releases.remove(release)) {
            release.then().run();
        }
    }

    private void open(Request request, Limit limit) {
        Service<?, ?> service = request.asks().service();
        Object key = request.key();
        List<Request> behind = new ArrayList<>(0);
        behindOpen.put(key, behind);
        limit.inFlight++;
        Consumer<ServiceReply> onReply = reply -> {
            overdue.put(key, new Overdue(service.name(), loop.nanos()));
            request.then().accept(reply);
        };
        tasks.callService(request.asks().request().apply(request.token()), service.timeout(), onReply, () -> {
            limit.inFlight--;
            overdue.remove(key);
            behindOpen.remove(key);
            onEnded(key);
            behind.forEach(this::enqueue);
            sendWaiting(limit);
        });
    }
}
