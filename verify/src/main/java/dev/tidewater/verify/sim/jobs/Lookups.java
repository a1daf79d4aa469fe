package dev.tidewater.verify.sim.jobs;

import dev.tidewater.api.Context;
import dev.tidewater.api.FencingToken;
import dev.tidewater.api.Service;
import dev.tidewater.api.ServiceException;
import java.time.Duration;

/** The other systems that the simulated jobs call. Each answers with the request and its token, so a checker can see them. */
public final class Lookups {
    /** Requests often wait for a place here. */
    private static final Service<Request, Answer> NARROW = service("narrow", 2);

    private static final Service<Request, Answer> WIDE = service("wide", 30);
    private static final Service<Request, Answer> READ_ONLY =
            service("read-only", 30).readOnly();

    /** Starts the name of a call whose requests only read. */
    static final String READ = "read ";

    /**
     * @param call names the event or timer among those of its key
     * @param turn how many of the key's calls have taken effect before it
     * @param state something that the call has read
     * @param step how many requests the same call has made before, failed ones included
     */
    public record Request(String key, String call, long turn, long state, int step) {}

    public record Answer(Request request, FencingToken token) {}

    private Lookups() {}

    private static Service<Request, Answer> service(String name, int maxInFlight) {
        return Service.<Request, Answer>fenced(name, Answer::new)
                .withTimeout(Duration.ofMillis(100))
                .withMaxInFlight(maxInFlight);
    }

    /** Where a request goes. */
    public static Service<Request, Answer> serviceFor(Request request) {
        if (request.call().startsWith(READ)) {
            return READ_ONLY;
        }
        return Math.floorMod(request.key().hashCode() + request.call().hashCode() + request.step(), 4) == 0
                ? NARROW
                : WIDE;
    }

    /** Asks until it has an answer, so that results do not depend on failures. Returns the step that is next. */
    static int ask(Context context, String key, String call, long turn, long state, int firstStep) {
        for (int step = firstStep; ; step++) {
            Request request = new Request(key, call, turn, state, step);
            try {
                Request answer = context.call(serviceFor(request), request).request();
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
