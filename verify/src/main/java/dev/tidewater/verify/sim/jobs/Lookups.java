package dev.tidewater.verify.sim.jobs;

import dev.tidewater.api.Context;
import dev.tidewater.api.Service;
import dev.tidewater.api.ServiceException;
import java.time.Duration;

/** The other systems that the simulated jobs call. Each answers with the request itself, so a checker can see it. */
public final class Lookups {
    /** Requests often wait for a place here. */
    private static final Service<Request, Request> NARROW = service("narrow", 2);

    private static final Service<Request, Request> WIDE = service("wide", 30);

    /**
     * @param call names the event or timer among those of its key
     * @param turn how many of the key's calls have taken effect before it
     * @param state something that the call has read
     * @param step how many requests the same call has made before, failed ones included
     */
    public record Request(String key, String call, long turn, long state, int step) {}

    private Lookups() {}

    private static Service<Request, Request> service(String name, int maxInFlight) {
        return new Service<>(name, request -> request, Duration.ofMillis(100), maxInFlight);
    }

    /** Where a request goes. */
    public static Service<Request, Request> serviceFor(Request request) {
        return Math.floorMod(request.key().hashCode() + request.call().hashCode() + request.step(), 4) == 0
                ? NARROW
                : WIDE;
    }

    /** Asks until it has an answer, so that results do not depend on failures. Returns the step that is next. */
    static int ask(Context context, String key, String call, long turn, long state, int firstStep) {
        for (int step = firstStep; ; step++) {
            Request request = new Request(key, call, turn, state, step);
            try {
                Request answer = context.call(serviceFor(request), request);
                if (!answer.equals(request)) {
                    throw new IllegalStateException(request + " was given the answer to " + answer);
                }
                return step + 1;
            } catch (ServiceException _) {
                // It asks again.
            }
        }
    }
}
