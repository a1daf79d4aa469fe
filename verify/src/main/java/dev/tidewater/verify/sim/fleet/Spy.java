package dev.tidewater.verify.sim.fleet;

import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.util.function.BiConsumer;

/** Stands in front of a port, whatever calls that has. */
final class Spy {
    /** Gives the answer that a call is to have instead. */
    interface Editor {
        Object edit(String call, Object[] arguments, Object answer);
    }

    private Spy() {}

    /** @param observer is shown the name and arguments of each call that has any, and may replace the arguments */
    static <T> T on(Class<T> port, T real, BiConsumer<String, Object[]> observer) {
        return between(port, real, observer, (_, _, answer) -> answer);
    }

    static <T> T onAnswers(Class<T> port, T real, Editor editor) {
        return between(port, real, (_, _) -> {}, editor);
    }

    private static <T> T between(Class<T> port, T real, BiConsumer<String, Object[]> observer, Editor editor) {
        return port.cast(Proxy.newProxyInstance(
                port.getClassLoader(), new Class<?>[] {port}, (_, method, arguments) -> {
                    if (arguments != null) {
                        observer.accept(method.getName(), arguments);
                    }
                    try {
                        return editor.edit(method.getName(), arguments, method.invoke(real, arguments));
                    } catch (InvocationTargetException e) {
                        throw e.getCause();
                    }
                }));
    }
}
