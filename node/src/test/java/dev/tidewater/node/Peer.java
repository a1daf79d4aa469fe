package dev.tidewater.node;

import dev.tidewater.adapters.runtime.EventLoop;
import dev.tidewater.adapters.transport.MutualTls;
import dev.tidewater.adapters.transport.TcpNetwork;
import dev.tidewater.engine.port.Address;
import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.protocol.Request;
import dev.tidewater.engine.protocol.Response;
import dev.tidewater.engine.protocol.RpcEndpoint;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;

/** Somebody who knows the nodes' own protocol, with or without the right to speak it. */
final class Peer implements AutoCloseable {
    private final EventLoop loop = new EventLoop("peer", Throwable::printStackTrace);
    private final TcpNetwork network;
    private final RpcEndpoint exchange;

    Peer(Optional<MutualTls> tls) throws IOException {
        network = TcpNetwork.bind(new InetSocketAddress("127.0.0.1", 0), "127.0.0.1", tls, loop);
        exchange = new RpcEndpoint(loop, network, new SplittableRandom());
    }

    /** Whether the node said anything at all, even that it declines. */
    CompletableFuture<Boolean> isAnswered(String node, Request request, Duration patience) {
        CompletableFuture<Boolean> answered = new CompletableFuture<>();
        loop.execute(() -> exchange.call(
                new Address(node),
                "",
                request,
                Response.class,
                patience,
                result -> answered.complete(!(result instanceof Result.Failed<Response> failed
                        && failed.fault() == Result.Fault.UNAVAILABLE))));
        return answered;
    }

    @Override
    public void close() {
        network.close();
        loop.close();
    }
}
