package dev.tidewater.engine.worker.call;

import dev.tidewater.api.Service;
import dev.tidewater.engine.port.ServiceReply;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What services have answered one call. A call that is unwound and started again is given these, and does not ask twice.
 *
 * <p>A reply is found by its request, not by its position: a job that caches answers, or reads the clock, makes other requests
 * when it is run again.
 */
final class ServiceReplies {
    /** A call that has not come back for this many replies in a row never will. */
    private static final int MAX_UNCLAIMED = 16;

    private record Question(String service, @Nullable Object request) {
        boolean is(Service<?, ?> otherService, @Nullable Object otherRequest) {
            return service.equals(otherService.name()) && Objects.deepEquals(request, otherRequest);
        }
    }

    private record Answered(Question question, ServiceReply reply) {}

    private final List<Answered> taken = new ArrayList<>(0);

    @SuppressWarnings("JdkObsolete") // A run takes them from the front, and may pass over some.
    private final List<Answered> untaken = new LinkedList<>();

    private @Nullable Question asked;
    private int unclaimed;

    /** Says that the call starts from its beginning. */
    void rewind() {
        if (!taken.isEmpty()) {
            untaken.addAll(0, taken);
            taken.clear();
        }
    }

    /** Null if the request has yet to be made. Its reply is then the next to be {@linkplain #add added}. */
    @Nullable
    ServiceReply take(Service<?, ?> service, @Nullable Object request) {
        for (Iterator<Answered> each = untaken.iterator(); each.hasNext(); ) {
            Answered answered = each.next();
            if (answered.question().is(service, request)) {
                unclaimed = each.hasNext() ? unclaimed : 0;
                each.remove();
                taken.add(answered);
                return answered.reply();
            }
        }
        if (unclaimed == MAX_UNCLAIMED) {
            throw new IllegalStateException("the function makes another request to service '" + service.name()
                    + "' each time it is run for the same event. Give the request an equals method, and put nothing"
                    + " random in it");
        }
        asked = new Question(service.name(), request);
        return null;
    }

    void add(ServiceReply reply) {
        untaken.add(new Answered(Objects.requireNonNull(asked), reply));
        unclaimed++;
    }

    void clear() {
        taken.clear();
        untaken.clear();
        asked = null;
        unclaimed = 0;
    }
}
