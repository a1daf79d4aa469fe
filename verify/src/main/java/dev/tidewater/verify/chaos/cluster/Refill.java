package dev.tidewater.verify.chaos.cluster;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.tidewater.verify.chaos.clients.Routine;
import dev.tidewater.verify.chaos.record.Entry;
import dev.tidewater.verify.chaos.record.Recorder;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;

/**
 * Starts a broker whose disk was emptied, and waits until it has a vote and its copies again. Until then Kafka could not
 * bear the loss of another.
 */
record Refill(Cluster cluster, Node broker, Recorder recorder) implements Repair {
    private static final Duration PATIENCE = Duration.ofMinutes(3);

    @Override
    public void run() throws IOException {
        long startNanos = recorder.nanos();
        long votes = timesSeated();
        broker.start();
        Map<String, Object> impatient = Map.of("request.timeout.ms", 2000, "default.api.timeout.ms", 4000);
        try (Admin admin = Admin.create(cluster.kafka().settings(impatient))) {
            Optional<String> obstacle;
            do {
                Routine.sleep(500);
                obstacle = timesSeated() == votes ? Optional.of("it has no vote") : missingCopy(admin);
            } while (obstacle.isPresent() && recorder.nanos() - startNanos < PATIENCE.toNanos());
            long millis = Duration.ofNanos(recorder.nanos() - startNanos).toMillis();
            String goal = broker + " has caught up from an empty disk";
            recorder.add(new Entry.Goal(Entry.Goal.Kind.CONVERGENCE, goal, millis, obstacle.orElse(null)));
        }
    }

    /** A voter prints this line only once its disk has a vote. */
    private long timesSeated() throws IOException {
        try (Stream<String> lines = Files.lines(cluster.logOf(broker.name()), ISO_8859_1)) {
            return lines.filter(line -> line.startsWith("Kafka is listening")).count();
        }
    }

    private static Optional<String> missingCopy(Admin admin) {
        try {
            return admin.describeTopics(admin.listTopics().names().get()).allTopicNames().get().values().stream()
                    .filter(topic -> topic.partitions().stream()
                            .anyMatch(
                                    each -> each.isr().size() < each.replicas().size()))
                    .findFirst()
                    .map(topic -> topic.name() + " is short of a copy");
        } catch (ExecutionException e) {
            return Optional.of("Kafka does not answer: " + e.getCause());
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new IllegalStateException("interrupted while a broker caught up", e);
        }
    }
}
