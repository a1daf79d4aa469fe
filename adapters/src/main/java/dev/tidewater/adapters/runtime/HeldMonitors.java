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
 * <p>Looking takes 20 to 50 µs, over thirty times as long as suspending. So it first makes a cheaper walk, and must look only if some
 * frame's class has {@code synchronized} in it. It also looks while suspensions are few, and always once that has found a monitor, since
 * an agent may have changed a class. Code that is trusted to hold no monitor gets only those samples.
 */
final class HeldMonitors {
    private static final long NANOS_PER_LOOK = TimeUnit.MILLISECONDS.toNanos(200);

    /** They are all spent at once when a move or a burst of misses begins, and events wait for that. */
    private static final long MAX_SAVED_LOOKS = 50;

    private static final StackWalker CLASSES = StackWalker.getInstance(
            EnumSet.of(StackWalker.Option.RETAIN_CLASS_REFERENCE, StackWalker.Option.DROP_METHOD_INFO), 32);

    private final LockingClasses locking = new LockingClasses();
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
        boolean suspected = !isTrusted && mayHoldAny();
        boolean found = (suspected || hasFound || canAffordToLook())
                && walker.walk(frames -> frames.takeWhile(frame -> frame.getDeclaringClass() != outermost)
                        .anyMatch(this::holdsAny));
        if (found && !suspected) {
            hasFound = true;
        }
        return found;
    }

    private boolean mayHoldAny() {
        return CLASSES.walk(frames -> frames.map(StackWalker.StackFrame::getDeclaringClass)
                .takeWhile(type -> type != outermost)
                .anyMatch(locking::get));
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
