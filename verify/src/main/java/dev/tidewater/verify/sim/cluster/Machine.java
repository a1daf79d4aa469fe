package dev.tidewater.verify.sim.cluster;

import dev.tidewater.engine.port.Address;
import dev.tidewater.engine.protocol.client.Client;
import dev.tidewater.engine.worker.GracefulShutdown;
import dev.tidewater.engine.worker.Worker;
import dev.tidewater.verify.sim.ports.SimDisk;
import dev.tidewater.verify.sim.ports.SimLoop;
import dev.tidewater.verify.sim.ports.SimNetwork;
import dev.tidewater.verify.sim.world.World;
import java.time.Duration;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A host with its disk, and the latest process that was started on it. */
public final class Machine {
    private final String host;
    private final @Nullable String workerId;
    private final SimDisk disk;
    private SimLoop loop;
    private SimNetwork.@Nullable Endpoint endpoint;
    private @Nullable Client client;
    private @Nullable Worker worker;
    private int lives;
    private boolean retired;

    /** @param workerId null for a controller */
    Machine(World world, String host, @Nullable String workerId) {
        this.host = host;
        this.workerId = workerId;
        this.disk = new SimDisk(world);
        this.loop = new SimLoop(world, host);
        loop.kill();
    }

    /** Begins a new process. A worker may come back on another port; controllers are found by theirs. */
    SimNetwork.Endpoint boot(World world, SimNetwork network) {
        lives++;
        loop = new SimLoop(world, host);
        client = null;
        worker = null;
        int port = workerId != null && world.dice().chance(0.5) ? lives : 0;
        endpoint = network.bind(loop, address(port));
        return endpoint;
    }

    public Address address(int port) {
        return new Address(host + ":" + (7000 + port));
    }

    public void kill() {
        if (endpoint != null && loop.alive()) {
            endpoint.close();
        }
        loop.kill();
    }

    /** Sends a worker's process its first SIGTERM, and says how it ended unless it is killed first. */
    public void terminate(Duration patience, Consumer<GracefulShutdown.Outcome> onExit) {
        Worker running = worker;
        worker = null;
        SimLoop process = loop;
        if (running != null) {
            process.runAfter(
                    0,
                    () -> running.stop(
                            patience,
                            outcome -> process.run(() -> {
                                kill();
                                onExit.accept(outcome);
                            })));
        }
    }

    public void losePower() {
        loop.kill();
    }

    public void resetConnections() {
        if (endpoint != null) {
            endpoint.resetConnections();
        }
    }

    /** Switches it off for good, as an operator does with a worker that was dismissed. */
    public void retire() {
        retired = true;
        kill();
    }

    /** Lets it be booted again. */
    public void recommission() {
        retired = false;
    }

    public boolean retired() {
        return retired;
    }

    public boolean alive() {
        return loop.alive();
    }

    public String host() {
        return host;
    }

    @Nullable
    public String workerId() {
        return workerId;
    }

    public int lives() {
        return lives;
    }

    public SimDisk disk() {
        return disk;
    }

    public SimLoop loop() {
        return loop;
    }

    /** Null until the process has started. */
    @Nullable
    public Client client() {
        return client;
    }

    void worker(Worker started) {
        worker = started;
    }

    void client(Client started) {
        client = started;
    }

    @Override
    public String toString() {
        return host;
    }
}
