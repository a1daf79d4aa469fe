package dev.tidewater.engine.worker.call;

import dev.tidewater.api.Service;
import dev.tidewater.engine.port.ServiceReply;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.LinkedList;
import java.util.List;
import java.util.Objects;
import java.util.OptionalInt;
import org.jspecify.annotations.Nullable;

/**
 * What services have answered one call. A call that is unwound and started again is given these, and does not ask twice.
 *
 * <p>A reply is found by its request, not by its position: a job that caches answers, or reads the clock, makes other requests
 * when it is run again. Neither can be copied, and the job may have changed them, so their hashes are kept to notice that.
 */
final class ServiceReplies {
    /** A call that has not come back for this many replies in a row never will. */
    private static final int MAX_UNCLAIMED = 16;

    /** A call that is parked has no need of them, unless it is unwound later, and it may go on asking for ever. */
    private static final int MAX_KEPT_WHILE_PARKED = 1000;

    /** Stands for an answer whose size cannot be told, and for a failure with its stack. */
    private static final int NOMINAL_BYTES = 16 << 10;

    /** Each answer that a call changes doubles its requests. */
    private static final int MAX_ASKED_AGAIN = 256;

    private record Question(Service<?, ?> service, @Nullable Object request, int requestHash) {
        boolean is(Service<?, ?> otherService, @Nullable Object otherRequest) {
            return service.name().equals(otherService.name())
                    && service.handler().equals(otherService.handler())
                    && Objects.deepEquals(request, otherRequest)
                    && hashOf(request) == requestHash;
        }
    }

    /** @param answerHash as it was when the job first got it, if it has */
    private record Answered(Question question, ServiceReply reply, boolean isKept, OptionalInt answerHash) {}

    private final List<Answered> taken = new ArrayList<>(0);

    @SuppressWarnings("JdkObsolete") // A run takes them from the front, and may pass over some.
    private final List<Answered> untaken = new LinkedList<>();

    private @Nullable Question asked;

    /** A parked call is waking up to the last reply. Matching that would fail if the handler had consumed its request. */
    private boolean isWaking;

    private int unclaimed;
    private int askedAgain;
    private long bytes;
    private boolean hasDropped;

    /** Set when a call has had to ask again, so that it does so only once. */
    private boolean keepsAll;

    /** Says that the call starts from its beginning. */
    void rewind() {
        isWaking = false;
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
            if (isWaking ? !each.hasNext() : answered.question().is(service, request)) {
                isWaking = false;
                unclaimed = each.hasNext() ? unclaimed : 0;
                each.remove();
                int hash = hashOf(answered.reply().answer());
                if (answered.answerHash().orElse(hash) != hash) {
                    askedAgain++;
                    bytes -= sizeOf(answered.reply());
                    break;
                }
                if (answered.isKept()) {
                    taken.add(new Answered(answered.question(), answered.reply(), true, OptionalInt.of(hash)));
                } else {
                    hasDropped = true;
                    bytes -= sizeOf(answered.reply());
                }
                return answered.reply();
            }
        }
        if (unclaimed == MAX_UNCLAIMED) {
            throw new IllegalStateException(
                    "the function makes another request to service '" + service.name()
                            + "' each time it is run for the same event. Give the request an equals method, put nothing"
                            + " random in it, have the handler leave it unchanged, and make the service once, outside the function");
        }
        if (askedAgain > MAX_ASKED_AGAIN) {
            throw new IllegalStateException(
                    "the function changes the answers of service '" + service.name()
                            + "', so they have to be asked for again each time it is run for the same event. Change copies instead");
        }
        asked = new Question(service, request, hashOf(request));
        return null;
    }

    void add(ServiceReply reply, boolean isParked) {
        boolean isKept = !isParked || keepsAll || taken.size() < MAX_KEPT_WHILE_PARKED;
        untaken.add(new Answered(Objects.requireNonNull(asked), reply, isKept, OptionalInt.empty()));
        isWaking = isParked;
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
        isWaking = false;
        unclaimed = 0;
        bytes = 0;
        hasDropped = false;
        keepsAll = false;
        askedAgain = 0;
    }

    private static int hashOf(@Nullable Object value) {
        try {
            return Arrays.deepHashCode(new Object[] {value});
        } catch (RuntimeException | StackOverflowError e) {
            // A value with a cycle, say, is still a sound answer.
            return 0;
        }
    }
}
