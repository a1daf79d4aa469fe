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

    /** A call that is parked has no need of them, unless it is unwound later, and it may go on asking for ever. */
    private static final int MOST_KEPT_WHILE_PARKED = 1000;

    /** Stands for an answer whose size cannot be told, and for a failure with its stack. */
    private static final int NOMINAL_BYTES = 16 << 10;

    private record Question(String service, @Nullable Object request) {
        boolean is(Service<?, ?> otherService, @Nullable Object otherRequest) {
            return service.equals(otherService.name()) && Objects.deepEquals(request, otherRequest);
        }
    }

    private record Answered(Question question, ServiceReply reply, boolean isKept) {}

    private final List<Answered> taken = new ArrayList<>(0);

    @SuppressWarnings("JdkObsolete") // A run takes them from the front, and may pass over some.
    private final List<Answered> untaken = new LinkedList<>();

    private @Nullable Question asked;
    private int unclaimed;
    private long bytes;
    private boolean hasDropped;

    /** Set when a call has had to ask again, so that it does so only once. */
    private boolean keepsAll;

    /** Says that the call starts from its beginning. */
    void rewind() {
        keepsAll = hasDropped;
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
                if (answered.isKept()) {
                    taken.add(answered);
                } else {
                    hasDropped = true;
                    bytes -= sizeOf(answered.reply());
                }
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

    void add(ServiceReply reply, boolean isParked) {
        boolean isKept = !isParked || keepsAll || taken.size() < MOST_KEPT_WHILE_PARKED;
        untaken.add(new Answered(Objects.requireNonNull(asked), reply, isKept));
        unclaimed++;
        bytes += sizeOf(reply);
    }

    /** About how much memory they take. */
    long bytes() {
        return bytes;
    }

    private static long sizeOf(ServiceReply reply) {
        return switch (reply.answer()) {
            case byte[] array -> array.length;
            case String text -> 2L * text.length();
            case Number _, Boolean _ -> 0;
            case null, default -> NOMINAL_BYTES;
        };
    }

    void clear() {
        taken.clear();
        untaken.clear();
        asked = null;
        unclaimed = 0;
        bytes = 0;
        hasDropped = false;
        keepsAll = false;
    }
}
