package dev.tidewater.api.flow;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.Context;
import dev.tidewater.api.KeyState;
import dev.tidewater.api.StateSpec;
import dev.tidewater.api.Timer;
import dev.tidewater.api.Timers;
import dev.tidewater.api.ValueSpec;
import dev.tidewater.api.spi.EngineTimers;
import dev.tidewater.api.spi.ForwardingContext;
import dev.tidewater.api.spi.GuardedTimers;
import org.jspecify.annotations.Nullable;

/**
 * Event time for operators that feed each other within one stage. An operator's <em>depth</em> is how many come before it there.
 *
 * <p>The timers of one instant fire by depth, since a deeper operator's tags are given a start that sorts later. During a timer's call the
 * stage's watermark is already past that timer. So each operator is shown only the time through which all before it have fired, as a mark
 * would have told it in a stage of its own.
 */
final class Chain {
    /** A place in the order in which a key's timers fire. */
    record Point(long millis, int depth) {
        boolean isBefore(Point other) {
            return millis < other.millis || (millis == other.millis && depth < other.depth);
        }
    }

    /** Where the key had come to when it set a timer in the past, until that has fired. Its operators' watermarks must not go back meanwhile. */
    static final ValueSpec<Point> REACHED = new ValueSpec<>("chain.reached", Codecs.record(Point.class));

    private static final String TAG_START = EngineTimers.CHAIN_TAG_START;
    /** Behind every operator. */
    private static final int END = Character.MIN_SURROGATE - 1;

    private Chain() {}

    /** The context for an operator that is given a record, by its stage or by the operator before it. */
    static Context forRecord(Context context, int depth) {
        return context instanceof Link link ? link.at(depth) : new Link(context, depth, null);
    }

    /** The context for the operator that has set a stored timer. */
    static Context forTimer(Context context, Timer stored) {
        int depth = depthOf(stored);
        return new Link(context, depth, isInEventTime(stored) ? new Point(stored.atMillis(), depth) : null);
    }

    /** Returns whether the timer was the chain's own. */
    static boolean fireIfOwn(Timer stored, Context context) {
        boolean isOwn = depthOf(stored) == END;
        if (isOwn) {
            context.state(REACHED).clear();
        }
        return isOwn;
    }

    static int depthOf(Timer stored) {
        String tag = stored.tag();
        return tag.startsWith(TAG_START) && tag.length() > TAG_START.length() ? tag.charAt(TAG_START.length()) : 0;
    }

    static Timer asStored(Timer timer, int depth) {
        return depth == 0 ? timer : timer.tagged(TAG_START + (char) depth + timer.tag());
    }

    static Timer asSet(Timer stored) {
        return depthOf(stored) == 0 ? stored : stored.tagged(stored.tag().substring(TAG_START.length() + 1));
    }

    private static boolean isInEventTime(Timer timer) {
        return timer.domain() == Timer.Domain.EVENT_TIME;
    }

    private static final class Link extends ForwardingContext {
        private final int depth;
        private final @Nullable Point firing;

        Link(Context plain, int depth, @Nullable Point firing) {
            super(plain);
            this.depth = depth;
            this.firing = firing;
        }

        Link at(int otherDepth) {
            return new Link(plain, otherDepth, firing);
        }

        @Override
        protected KeyState holderOf(StateSpec spec) {
            return plain;
        }

        @Override
        public Timers timers() {
            return new GuardedTimers(new LinkTimers(plain, depth, firing), TAG_START);
        }
    }

    /** @param firing null unless the call is for a timer in event time. In any other call, all that are due have fired */
    private record LinkTimers(
            Context stage, int depth, @Nullable Point firing) implements Timers {
        @Override
        public long watermarkMillis() {
            Point reached = reached();
            return depth <= reached.depth() ? reached.millis() : Math.max(reached.millis(), Long.MIN_VALUE + 1) - 1;
        }

        @Override
        public boolean isLate(long millis) {
            return stage.timers().isLate(millis) && (firing == null || millis <= watermarkMillis());
        }

        @Override
        public void set(Timer timer) {
            if (isInEventTime(timer) && isPast(timer.atMillis())) {
                Point reached = reached();
                stage.state(REACHED).set(reached);
                stage.timers().set(asStored(Timer.inEventTime(reached.millis()), END));
            }
            stage.timers().set(asStored(timer, depth));
        }

        @Override
        public void cancel(Timer timer) {
            stage.timers().cancel(asStored(timer, depth));
        }

        @Override
        public long nowMillis() {
            return stage.timers().nowMillis();
        }

        @Override
        public long latestNowMillis() {
            return stage.timers().latestNowMillis();
        }

        private boolean isPast(long millis) {
            return firing == null ? stage.timers().isLate(millis) : new Point(millis, depth).isBefore(firing);
        }

        private Point reached() {
            if (firing == null) {
                return new Point(stage.timers().watermarkMillis(), END);
            }
            Point stored = stage.state(REACHED).orElse(firing);
            return stored.isBefore(firing) ? firing : stored;
        }
    }
}
