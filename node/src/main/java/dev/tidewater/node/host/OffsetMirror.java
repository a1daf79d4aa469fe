package dev.tidewater.node.host;

import dev.tidewater.adapters.kafka.GroupOffsets;
import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.protocol.CommittedOffsets;
import dev.tidewater.engine.protocol.JobStatus;
import dev.tidewater.node.security.KafkaAccess;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Copies the job's committed offsets to a consumer group while this controller leads, for lag exporters and autoscalers. That is one request
 * a round, however many workers there are. It has a thread and a client of its own, so the job never waits for the group.
 *
 * <p>It needs no fence. A deposed leader can only write offsets that were committed too, and the next full round replaces them.
 */
final class OffsetMirror {
    private static final Logger LOG = LoggerFactory.getLogger(OffsetMirror.class);
    private static final Duration INTERVAL = Duration.ofSeconds(2);

    private static final Duration AFTER_A_FAILURE = Duration.ofSeconds(10);

    /** Offsets that have not moved are written this seldom. Kafka forgets those that nobody has written for a week. */
    private static final int ROUNDS_BETWEEN_FULL_ONES = 30;

    private final KafkaAccess kafka;
    private final String group;
    private final Supplier<Optional<JobStatus>> status;
    private final Map<Partition, Long> written = new HashMap<>();
    private @Nullable GroupOffsets client;
    private boolean isFailing;

    private OffsetMirror(KafkaAccess kafka, String group, Supplier<Optional<JobStatus>> status) {
        this.kafka = kafka;
        this.group = group;
        this.status = status;
    }

    /** @param statusIfLeading is called on the loop */
    static void start(KafkaAccess kafka, String group, Executor loop, Supplier<Optional<JobStatus>> statusIfLeading) {
        OffsetMirror mirror = new OffsetMirror(
                kafka,
                group,
                () -> CompletableFuture.supplyAsync(statusIfLeading, loop).join());
        Thread thread = Thread.ofPlatform().name("offset-mirror").daemon().unstarted(mirror::run);
        thread.setContextClassLoader(OffsetMirror.class.getClassLoader());
        thread.start();
    }

    private void run() {
        try {
            for (long round = 0; ; round++) {
                Thread.sleep(INTERVAL);
                if (round % ROUNDS_BETWEEN_FULL_ONES == 0) {
                    written.clear();
                }
                copyChanges();
                if (isFailing) {
                    Thread.sleep(AFTER_A_FAILURE);
                }
            }
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
    }

    private void copyChanges() throws InterruptedException {
        Map<Partition, Long> changed =
                new HashMap<>(status.get().map(CommittedOffsets::in).orElse(Map.of()));
        changed.entrySet().removeAll(written.entrySet());
        if (changed.isEmpty()) {
            return;
        }
        Optional<String> failure = write(changed);
        if (failure.isEmpty()) {
            written.putAll(changed);
        }
        if (failure.isPresent() && !isFailing) {
            LOG.warn(
                    "The job's offsets cannot be shown in the consumer group {}: {}. The job is not affected; see --consumer-group",
                    group,
                    failure.get());
        } else if (failure.isEmpty() && isFailing) {
            LOG.info("The consumer group {} shows the job's offsets again", group);
        }
        isFailing = failure.isPresent();
    }

    private Optional<String> write(Map<Partition, Long> offsets) throws InterruptedException {
        try {
            client = client != null ? client : new GroupOffsets(kafka.clientConfig(), group);
            return client.write(offsets);
        } catch (RuntimeException e) {
            // A login that fails or a name that is gone for a moment must not end the controller.
            client = null;
            return Optional.of(String.valueOf(e.getMessage()));
        }
    }
}
