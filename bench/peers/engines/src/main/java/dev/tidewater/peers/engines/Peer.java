package dev.tidewater.peers.engines;

import dev.tidewater.bench.engine.Engine;
import dev.tidewater.bench.engine.EngineSpec;
import java.net.URI;
import java.util.List;
import java.util.Optional;

/** An engine whose processes all live on a {@link Testbed}, and which answers no reads. */
abstract class Peer implements Engine {
    final Testbed testbed;

    Peer(EngineSpec spec, String module) {
        this.testbed = new Testbed(spec, module);
    }

    @Override
    public final String bootstrap() {
        return testbed.bootstrap();
    }

    @Override
    public final Optional<URI> keys() {
        return Optional.empty();
    }

    @Override
    public final List<ProcessHandle> workerProcesses() {
        return testbed.workers();
    }

    @Override
    public final List<ProcessHandle> brokerProcesses() {
        return testbed.brokers();
    }

    @Override
    public final void stop() throws InterruptedException {
        testbed.stop();
    }
}
