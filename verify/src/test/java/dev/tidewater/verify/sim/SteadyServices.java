package dev.tidewater.verify.sim;

import dev.tidewater.engine.port.Ports;
import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.port.ServiceReply;
import dev.tidewater.engine.port.Tasks;
import dev.tidewater.verify.sim.cluster.Cluster;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.Callable;
import java.util.function.Consumer;

/** Services that fail only when told to, and always take the same time, for the nodes that start after this is made. */
final class SteadyServices {
    private final List<String> answers = new ArrayList<>();
    private Duration delay = Duration.ZERO;
    private final Queue<ServiceReply> failures = new ArrayDeque<>();

    SteadyServices(Cluster cluster) {
        cluster.tap((_, ports) -> tap(ports));
    }

    void answerAfter(Duration newDelay) {
        delay = newDelay;
    }

    /** The next request that has no such order yet ends like this. */
    void failNext(ServiceReply failure) {
        failures.add(failure);
    }

    /** One for each request that has begun. */
    List<String> answers() {
        return answers;
    }

    private Ports tap(Ports ports) {
        Tasks tasks = new Tasks() {
            @Override
            public <T> void submit(Kind kind, Task<T> task, Consumer<Result<T>> then) {
                ports.tasks().submit(kind, task, then);
            }

            @Override
            public void callService(Callable<?> request, Duration timeout, Consumer<ServiceReply> then) {
                ServiceReply reply = ServiceReply.of(request);
                answers.add(String.valueOf(reply.answer()));
                ServiceReply ending = failures.isEmpty() ? reply : failures.remove();
                ports.loop().schedule(delay, () -> then.accept(ending));
            }
        };
        return new Ports(
                ports.loop(),
                ports.log(),
                ports.network(),
                tasks,
                ports.disk(),
                ports.store(),
                ports.random(),
                ports.witness());
    }
}
