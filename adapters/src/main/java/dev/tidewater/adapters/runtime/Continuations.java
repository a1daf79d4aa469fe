package dev.tidewater.adapters.runtime;

import dev.tidewater.engine.port.Coroutine;
import java.lang.invoke.CallSite;
import java.lang.invoke.LambdaMetafactory;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Coroutines on the JDK's continuations, which virtual threads are built on. They stay on the calling thread, and cost next
 * to nothing until they are suspended. The class is internal, so the JVM needs {@link #JVM_OPTIONS}. Without them, coroutines
 * cannot be suspended: answers are the same, but a call that misses is run again from its start.
 */
public final class Continuations {
    public static final List<String> JVM_OPTIONS = List.of(
            "--add-exports=java.base/jdk.internal.vm=ALL-UNNAMED", "--add-opens=java.base/java.lang=ALL-UNNAMED");

    /** A record's fields are constants to the compiler, so the handles are inlined. */
    private record Handles(
            Function<Runnable, Object> create, MethodHandle run, MethodHandle suspend, HeldMonitors monitors) {}

    private static final @Nullable Handles HANDLES = findHandles();

    private Continuations() {}

    public static boolean areAvailable() {
        return HANDLES != null;
    }

    /** One that is never suspended while it holds a monitor. */
    public static Coroutine of(Runnable code) {
        return of(code, () -> false);
    }

    /** @param isShort answers {@link Coroutine#isCheaperToRepeat} */
    public static Coroutine of(Runnable code, BooleanSupplier isShort) {
        return create(code, false, isShort);
    }

    /** For code that is known to hold no monitor when it waits. Only samples of its suspensions are checked. */
    public static Coroutine ofTrusted(Runnable code) {
        return create(code, true, () -> false);
    }

    private static Coroutine create(Runnable code, boolean isTrusted, BooleanSupplier isShort) {
        Thread thread = Thread.currentThread();
        if (HANDLES == null) {
            return Coroutine.plain(code, () -> thread.equals(Thread.currentThread()));
        }
        return new Suspendable(HANDLES.create().apply(code), thread, isTrusted, isShort);
    }

    @SuppressWarnings("NullAway") // One is made only if there are handles.
    private record Suspendable(Object continuation, Thread thread, boolean isTrusted, BooleanSupplier isShort)
            implements Coroutine {
        @Override
        public boolean isCheaperToRepeat() {
            return isShort.getAsBoolean();
        }

        @Override
        public boolean isItsThread() {
            return thread.equals(Thread.currentThread());
        }

        @Override
        public void run() {
            try {
                HANDLES.run().invokeExact(continuation);
            } catch (Throwable e) {
                throw unchecked(e);
            }
        }

        @Override
        public boolean suspend() {
            try {
                return !HANDLES.monitors().areFound(isTrusted)
                        && (boolean) HANDLES.suspend().invokeExact();
            } catch (IllegalStateException pinned) {
                return false;
            } catch (Throwable e) {
                throw unchecked(e);
            }
        }
    }

    private static @Nullable Handles findHandles() {
        try {
            Class<?> type = Class.forName("jdk.internal.vm.Continuation");
            Class<?> scopeType = Class.forName("jdk.internal.vm.ContinuationScope");
            Object scope = scopeType.getConstructor(String.class).newInstance("tidewater");
            MethodHandles.Lookup lookup = MethodHandles.lookup();
            HeldMonitors monitors = HeldMonitors.above(type).orElse(null);
            return monitors == null
                    ? null
                    : new Handles(
                            factoryOf(
                                    lookup.unreflectConstructor(type.getConstructor(scopeType, Runnable.class)), scope),
                            lookup.unreflect(type.getMethod("run"))
                                    .asType(MethodType.methodType(void.class, Object.class)),
                            lookup.unreflect(type.getMethod("yield", scopeType)).bindTo(scope),
                            monitors);
        } catch (ReflectiveOperationException e) {
            return null;
        }
    }

    /** With a worker's JVM options a constructor's handle allocates through a native call, which a lambda's class does not. */
    @SuppressWarnings("unchecked") // It is made for these types.
    private static Function<Runnable, Object> factoryOf(MethodHandle constructor, Object scope) {
        try {
            CallSite site = LambdaMetafactory.metafactory(
                    MethodHandles.lookup(),
                    "apply",
                    MethodType.methodType(Function.class, scope.getClass()),
                    MethodType.genericMethodType(1),
                    constructor,
                    MethodType.methodType(Object.class, Runnable.class));
            return (Function<Runnable, Object>) site.getTarget().invoke(scope);
        } catch (Throwable e) {
            throw unchecked(e);
        }
    }

    private static RuntimeException unchecked(Throwable thrown) {
        if (thrown instanceof Error error) {
            throw error;
        }
        return thrown instanceof RuntimeException e ? e : new IllegalStateException(thrown);
    }
}
