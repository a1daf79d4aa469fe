package dev.tidewater.engine.journal.output;

import dev.tidewater.engine.port.Log;
import dev.tidewater.engine.port.Loop;
import java.time.Duration;
import java.util.OptionalLong;

/**
 * Says how long a batch that was never answered may still be taken by one partition. Nothing but its stamp stops a batch that a cut
 * or a freeze holds back, so that is until the topic's limit on old stamps has passed, for a stamp that is as far ahead as {@link Stamps}
 * allows.
 */
final class LateBatches {
    /** A batch may leave on evidence that is about to lapse, wait in the Kafka client, and then spend ten seconds on its way. */
    private static final Duration MIN_WAIT = Duration.ofNanos(
                    AbsenceProofLifetime.USUAL_NANOS + Log.MAX_PUBLISH_WAIT_NANOS)
            .plusSeconds(10);

    private static final Duration FOR_EVER = Duration.ofDays(36_500);

    private final Loop loop;
    private final OutputTopic topic;

    /** No unanswered batch of this queue has a later stamp than this moment's. */
    private OptionalLong ownNanos = OptionalLong.empty();

    /** The same for the term's other publishers. */
    private OptionalLong othersNanos = OptionalLong.empty();

    LateBatches(Loop loop, OutputTopic topic) {
        this.loop = loop;
        this.topic = topic;
    }

    void onOwnUnanswered() {
        ownNanos = OptionalLong.of(loop.nanos());
    }

    void onOthersMayHaveSent() {
        othersNanos = OptionalLong.of(loop.nanos());
    }

    void onOthersSilent() {
        othersNanos = OptionalLong.empty();
    }

    /** If not, no limit matters. */
    boolean isAnyKnown() {
        return ownNanos.isPresent() || othersNanos.isPresent();
    }

    boolean mayOwnArrive() {
        return leftNanos(ownNanos, loop.nanos()) > 0;
    }

    /** How long after a moment any publisher's batch may still be taken. */
    long leftNanosAt(long nanos) {
        return Math.max(leftNanos(ownNanos, nanos), leftNanos(othersNanos, nanos));
    }

    /** By the limit as it was last read, which makes it endless if it never was. */
    Duration wholeWait() {
        return wholeWait(topic.stampLimitMillis().orElse(Long.MAX_VALUE));
    }

    static Duration wholeWait(long topicsLimitMillis) {
        long limitMillis = Math.min(topicsLimitMillis, FOR_EVER.toMillis());
        return Duration.ofMillis(Math.max(MIN_WAIT.toMillis(), Stamps.mostLeadMillis(limitMillis) + limitMillis));
    }

    private long leftNanos(OptionalLong sinceNanos, long nanos) {
        return sinceNanos.isEmpty() ? 0 : Math.max(0, wholeWait().toNanos() - (nanos - sinceNanos.getAsLong()));
    }
}
