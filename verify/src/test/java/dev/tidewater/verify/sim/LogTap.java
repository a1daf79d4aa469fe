package dev.tidewater.verify.sim;

import dev.tidewater.engine.port.Log;
import dev.tidewater.engine.port.Ports;
import dev.tidewater.engine.port.Result;
import dev.tidewater.verify.sim.world.Timeline;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.util.function.BiPredicate;
import java.util.function.Consumer;

/** Shows a test the calls that a process makes to Kafka, and lets it fail some. */
final class LogTap {
    private LogTap() {}

    /** @param passes is given a method's name and arguments. A call that it does not pass times out after a second */
    @SuppressWarnings("unchecked")
    static Ports around(Ports ports, BiPredicate<String, Object[]> passes) {
        return through(ports, (_, method, arguments) -> {
            if (passes.test(method.getName(), arguments)) {
                return method.invoke(ports.log(), arguments);
            }
            Consumer<Result<?>> then = (Consumer<Result<?>>) arguments[arguments.length - 1];
            ports.loop()
                    .schedule(
                            Timeline.SECONDS, () -> then.accept(Result.failed(Result.Fault.UNAVAILABLE, "timed out")));
            return null;
        });
    }

    /** Every call goes to the handler, which passes on those that it wants to. */
    static Ports through(Ports ports, InvocationHandler handler) {
        return ports.withLog(
                (Log) Proxy.newProxyInstance(Log.class.getClassLoader(), new Class<?>[] {Log.class}, handler));
    }
}
