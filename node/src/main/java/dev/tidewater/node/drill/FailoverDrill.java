package dev.tidewater.node.drill;

import dev.tidewater.adapters.transport.MutualTls;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Takes a controller's JVM through one made-up failover. Its first real one would otherwise load and link that code while events wait.
 * See journal/decisions/dead-machines.md.
 */
public final class FailoverDrill {
    private static final Logger LOG = LoggerFactory.getLogger(FailoverDrill.class);

    /** Starting the job comes first. */
    private static final Duration DELAY = Duration.ofSeconds(30);

    private static final Duration LONGEST = Duration.ofMinutes(1);

    /** A drill has a low priority, and gives up on a machine that is full. */
    private static final int MAX_TRIES = 3;

    /** A controller that has been given less has none to spare. */
    private static final long MIN_HEAP_BYTES = 500L << 20;

    private FailoverDrill() {}

    public static void run(Optional<MutualTls> tls) {
        if (Runtime.getRuntime().maxMemory() < MIN_HEAP_BYTES) {
            return;
        }
        try {
            boolean isDone = false;
            for (int tries = 0; tries < MAX_TRIES && !isDone; tries++) {
                Thread.sleep(DELAY);
                Path directory = Files.createTempDirectory("tidewater-" + Drill.NAME);
                Drill drill = new Drill(StandIn.job(), InputSample.EMPTY, () -> {}, false, tls, directory);
                drill.keepToOneFailover();
                drill.begin(LONGEST, false);
                drill.awaitEnd();
                isDone = drill.hasFailedOverEarly();
            }
        } catch (IOException e) {
            LOG.warn(
                    "There is no temporary directory to warm up in, so the first failover may be felt more: {}",
                    e.toString());
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
    }
}
