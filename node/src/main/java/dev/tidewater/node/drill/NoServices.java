package dev.tidewater.node.drill;

import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.port.ServiceReply;
import dev.tidewater.engine.port.Tasks;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.function.Consumer;

/** Tasks for a warm-up, which must have no effect outside its process. Every request to a service fails without being made. */
record NoServices(Tasks real) implements Tasks {
    @Override
    public <T> void submit(Kind kind, Task<T> task, Consumer<Result<T>> then) {
        real.submit(kind, task, then);
    }

    @Override
    public void pause(long nanos) throws IOException {
        real.pause(nanos);
    }

    @Override
    public void callService(Callable<?> request, Duration timeout, Consumer<ServiceReply> then) {
        real.callService(
                () -> {
                    throw new IOException("a worker that warms up calls no service");
                },
                timeout,
                then);
    }
}
