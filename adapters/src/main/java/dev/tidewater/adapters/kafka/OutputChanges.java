package dev.tidewater.adapters.kafka;

import dev.tidewater.api.Job;
import dev.tidewater.engine.protocol.Topics;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Says how a job will change outputs that it did not create, before any worker does so. It is the only change that a job makes to a user's topic. */
public final class OutputChanges {
    private static final Logger LOG = LoggerFactory.getLogger(OutputChanges.class);

    private OutputChanges() {}

    /** Logs them as Kafka answers. */
    public static void announce(KafkaLog log, Topics topics, Job job) {
        for (String topic : job.outputTopics()) {
            log.previewGuard(topic, mayChange(topic, topics, job), change -> LOG.warn("Note that {}", change), _ -> {});
        }
    }

    /** Blocks, and leaves out the topics about which Kafka does not answer. */
    public static List<String> find(Map<String, String> clientConfig, Topics topics, Job job) {
        List<String> changes = new CopyOnWriteArrayList<>();
        try (KafkaLog log = KafkaLog.connect(clientConfig, Runnable::run)) {
            for (String topic : job.outputTopics()) {
                var _ = Answers.<Optional<String>>await(
                        then -> log.previewGuard(topic, mayChange(topic, topics, job), changes::add, then));
            }
        }
        return changes;
    }

    /** A topic that the job also reads may have senders with older records. */
    static boolean mayChange(String output, Topics topics, Job job) {
        return job.stages().stream()
                .noneMatch(stage -> !stage.isInternal() && topics.inputOf(stage).equals(output));
    }
}
