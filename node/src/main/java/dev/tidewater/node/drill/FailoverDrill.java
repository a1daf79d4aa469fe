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

    private FailoverDrill() {}

    public static void run(Optional<MutualTls> tls) {
        try {
            Thread.sleep(DELAY);
            Path directory = Files.createTempDirectory("tidewater-" + Drill.NAME);
            Drill drill = new Drill(StandIn.job(), InputSample.EMPTY, () -> {}, false, tls, directory);
            drill.keepToOneFailover();
            drill.begin(LONGEST, false);
        } catch (IOException e) {
            LOG.warn(
                    "There is no temporary directory to warm up in, so the first failover may be felt more: {}",
                    e.toString());
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
    }
}
