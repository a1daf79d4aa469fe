package dev.tidewater.verify.sim;

import dev.tidewater.engine.port.Log;
import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.port.Ports;
import dev.tidewater.engine.port.Result;
import dev.tidewater.verify.sim.cluster.Cluster;
import dev.tidewater.verify.sim.ports.SimLog;
import dev.tidewater.verify.sim.ports.SimLoop;
import dev.tidewater.verify.sim.world.Timeline;
import dev.tidewater.verify.sim.world.World;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.util.function.BiPredicate;
import java.util.function.Consumer;

/** Shows a test the calls that a process makes to Kafka, and lets it fail some. */
final class LogTap {
    private LogTap() {}

    /** @param passes is given a method's name and arguments. A call that it does not pass times out after a second */
    static Ports around(Ports ports, BiPredicate<String, Object[]> passes) {
        return failing(ports, passes, Result.failed(Result.Fault.UNAVAILABLE, "timed out"));
    }

    /** The chosen calls reach a broker that rejects the login. */
    static Ports denying(Ports ports, BiPredicate<String, Object[]> isDenied) {
        return failing(ports, isDenied.negate(), Result.failed(Result.Fault.DENIED, "wrong credentials"));
    }

    @SuppressWarnings("unchecked")
    private static Ports failing(Ports ports, BiPredicate<String, Object[]> passes, Result<?> failure) {
        return through(ports, (_, method, arguments) -> {
            if (passes.test(method.getName(), arguments)) {
                return method.invoke(ports.log(), arguments);
            }
            Consumer<Result<?>> then = (Consumer<Result<?>>) arguments[arguments.length - 1];
            ports.loop().schedule(Timeline.SECONDS, () -> then.accept(failure));
            return null;
        });
    }

    /** Delivers a call of {@code publish} that a tap has held up. Another client does it, as a socket would whatever became of its process. */
    static void deliver(World world, Cluster cluster, Object[] arguments) {
        new SimLog(world, cluster.kafka(), new SimLoop(world, "socket"), Timeline.SECONDS)
                .publish(
                        (Partition) arguments[0],
                        (long) arguments[1],
                        (int) arguments[2],
                        (int) arguments[3],
                        (byte[]) arguments[4],
                        (Log.Compression) arguments[5],
                        (long) arguments[6],
                        _ -> {});
    }

    /** Every call goes to the handler, which passes on those that it wants to. */
    static Ports through(Ports ports, InvocationHandler handler) {
        return ports.withLog(
                (Log) Proxy.newProxyInstance(Log.class.getClassLoader(), new Class<?>[] {Log.class}, handler));
    }
}
