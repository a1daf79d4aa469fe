package dev.tidewater.adapters.runtime;

import java.lang.reflect.Method;
import java.util.EnumSet;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/**
 * Tells whether a coroutine is inside {@code synchronized}, as it is in {@code ConcurrentHashMap.computeIfAbsent}. The JVM
 * would suspend it with the monitor still locked, and the next call that wanted that monitor would block the loop for good.
 *
 * <p>Looking takes 20 to 50 µs, over thirty times as long as suspending. So for code that is trusted to hold none it looks every
 * time only while suspensions are few, or once it has found a monitor. A rare path through {@code synchronized} would escape that.
 */
final class HeldMonitors {
    private static final long NANOS_PER_LOOK = TimeUnit.MILLISECONDS.toNanos(2);

    /** They are all spent at once when a move or a burst of misses begins, and events wait for that. */
    private static final long MAX_SAVED_LOOKS = 200;

    private final StackWalker walker;
    private final Method monitorsOfFrame;
    private final Class<?> outermost;

    // Threads share these without a lock, since a lost update only changes which suspensions are looked at.
    private long paidUntilNanos = System.nanoTime() - MAX_SAVED_LOOKS * NANOS_PER_LOOK;
    private boolean hasFound;

    private HeldMonitors(StackWalker walker, Method monitorsOfFrame, Class<?> outermost) {
        this.walker = walker;
        this.monitorsOfFrame = monitorsOfFrame;
        this.outermost = outermost;
    }

    /** Empty if the JVM does not open {@code java.lang}. It looks only at the frames above those of a class. */
    static Optional<HeldMonitors> above(Class<?> outermost) throws ReflectiveOperationException {
        Class<?> frame = Class.forName("java.lang.LiveStackFrame");
        Method newWalker = frame.getMethod("getStackWalker", Set.class);
        Method monitors = frame.getMethod("getMonitors");
        if (!newWalker.trySetAccessible() || !monitors.trySetAccessible()) {
            return Optional.empty();
        }
        Object walker = newWalker.invoke(null, EnumSet.of(StackWalker.Option.RETAIN_CLASS_REFERENCE));
        return Optional.of(new HeldMonitors((StackWalker) walker, monitors, outermost));
    }

    boolean areFound(boolean isTrusted) {
        boolean found = (!isTrusted || hasFound || canAffordToLook())
                && walker.walk(frames -> frames.takeWhile(frame -> frame.getDeclaringClass() != outermost)
                        .anyMatch(this::holdsAny));
        if (found && isTrusted) {
            hasFound = true;
        }
        return found;
    }

    private boolean canAffordToLook() {
        long now = System.nanoTime();
        long savedNanos = Math.min(now - paidUntilNanos, MAX_SAVED_LOOKS * NANOS_PER_LOOK);
        if (savedNanos < NANOS_PER_LOOK) {
            return false;
        }
        paidUntilNanos = now - savedNanos + NANOS_PER_LOOK;
        return true;
    }

    private boolean holdsAny(StackWalker.StackFrame frame) {
        try {
            return ((Object[]) monitorsOfFrame.invoke(frame)).length > 0;
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("cannot ask a frame for its monitors", e);
        }
    }
}
