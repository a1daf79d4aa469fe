package dev.tidewater.engine.worker.call;

import dev.tidewater.engine.port.ServiceReply;
import dev.tidewater.engine.port.Tasks;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** One term's requests to other systems, within each service's limit. Each waiting request is a parked call. */
public final class ServiceRequests {
    private record Request(Outcome.Asks asks, long rank, BooleanSupplier isWanted, Consumer<ServiceReply> then) {}

    private static final class Limit {
        final Queue<Request> waiting = new PriorityQueue<>(Comparator.comparingLong(Request::rank));
        int inFlight;
    }

    private final Tasks tasks;
    private final Map<String, Limit> limits = new HashMap<>();
    private long ranks;

    public ServiceRequests(Tasks tasks) {
        this.tasks = tasks;
    }

    /** Calls take a rank in the order of their turns, so that a free place goes to the one that most others wait behind. */
    public long nextRank() {
        return ++ranks;
    }

    /** @param isWanted asked when there is a place for it; if it is false, the request is never made */
    public void send(Outcome.Asks asks, long rank, BooleanSupplier isWanted, Consumer<ServiceReply> then) {
        Limit limit = limits.computeIfAbsent(asks.service().name(), _ -> new Limit());
        limit.waiting.add(new Request(asks, rank, isWanted, then));
        sendWaiting(limit);
    }

    private void sendWaiting(Limit limit) {
        while (!limit.waiting.isEmpty()
                && limit.inFlight < limit.waiting.element().asks().service().maxInFlight()) {
            Request request = limit.waiting.remove();
            if (request.isWanted().getAsBoolean()) {
                limit.inFlight++;
                tasks.callService(
                        request.asks().request(), request.asks().service().timeout(), reply -> {
                            limit.inFlight--;
                            request.then().accept(reply);
                            sendWaiting(limit);
                        });
            }
        }
    }
}
