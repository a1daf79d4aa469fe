package dev.tidewater.engine.controller.log;

import dev.tidewater.api.Job;
import dev.tidewater.engine.controller.ticks.Ticker;
import dev.tidewater.engine.port.Address;
import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.port.Ports;
import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.protocol.Request;
import dev.tidewater.engine.protocol.Response;
import dev.tidewater.engine.protocol.RpcEndpoint;
import dev.tidewater.engine.protocol.Settings;
import dev.tidewater.engine.protocol.Topics;
import java.time.Duration;
import java.util.function.Consumer;

/** What the parts of one leader share. Its ports stop calling back once that leader has been fenced.
 *
 * @param obstacle what keeps it from beginning to lead, which is then all that the status can say
 */
public record LeaderContext(
        Ports ports,
        Settings settings,
        Topics topics,
        Job job,
        RpcEndpoint exchange,
        ControlState state,
        ControlLogWriter decisions,
        Obstacle obstacle,
        Ticker ticker) {
    public LeaderContext withPorts(Ports other) {
        return new LeaderContext(other, settings, topics, job, exchange, state, decisions, obstacle, ticker);
    }

    public long nanos() {
        return ports.loop().nanos();
    }

    public long failureTimeoutNanos() {
        return settings.failureTimeout().toNanos();
    }

    public Partition journal(int index) {
        return new Partition(topics.journal(), index, state.journalId());
    }

    /** Calls a worker. */
    public <T extends Response> void ask(Address worker, Request request, Class<T> answer, Consumer<Result<T>> then) {
        ask(worker, request, answer, settings.failureTimeout(), then);
    }

    public <T extends Response> void ask(
            Address worker, Request request, Class<T> answer, Duration timeout, Consumer<Result<T>> then) {
        call(worker, state.layout().instance(), request, answer, timeout, then);
    }

    /** Calls a worker that has not been admitted. */
    public <T extends Response> void askApplicant(
            Address worker, Request request, Class<T> answer, Consumer<Result<T>> then) {
        call(worker, "", request, answer, settings.failureTimeout(), then);
    }

    private <T extends Response> void call(
            Address worker,
            String instance,
            Request request,
            Class<T> answer,
            Duration timeout,
            Consumer<Result<T>> then) {
        // The exchange outlives this leader, whose loop does not.
        exchange.call(
                worker,
                instance,
                request,
                answer,
                timeout,
                result -> ports.loop().schedule(0, () -> then.accept(result)));
    }
}
