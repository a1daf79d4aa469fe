package dev.tidewater.verify.chaos;

import dev.tidewater.verify.chaos.clients.Follower;
import dev.tidewater.verify.chaos.clients.JobApi;
import dev.tidewater.verify.chaos.clients.Routine;
import dev.tidewater.verify.chaos.clients.Sender;
import dev.tidewater.verify.chaos.clients.ShopConsumer;
import dev.tidewater.verify.chaos.clients.ShopTraffic;
import dev.tidewater.verify.chaos.cluster.Cluster;
import dev.tidewater.verify.chaos.cluster.Operation;
import dev.tidewater.verify.chaos.record.Entry;
import dev.tidewater.verify.chaos.record.Recorder;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.kafka.common.TopicPartition;

/**
 * Doubles an input's partitions, which misplaces no key and so shows in no record. The metering job must go on by itself.
 * The shop's views lead to a join, so it must block before any wrong result, and the way out is a new job from a savepoint. It comes last, since the job is not the same after it.
 */
record Doubling(Operator operator) {
    private static final String ITEM = "grown";
    private static final Duration TO_GO_WRONG = Duration.ofSeconds(5);

    void run() throws IOException {
        operator.drill(
                Operation.DOUBLED_PARTITIONS,
                () -> operator.workload() instanceof MeteringWorkload metering ? ofReadings(metering) : ofViews());
    }

    /** The usual checks see whatever the job gets wrong. */
    private boolean ofReadings(MeteringWorkload metering) throws IOException {
        long plan = operator.setting().api().latest().orElseThrow().plan().number();
        List<TopicPartition> added = Follower.partitionsOf(metering.inputs(), partitions(), 2 * partitions());
        metering.follower().followNew(added, () -> operator.kafka().grow(Sender.TOPIC, 2 * partitions()));
        metering.flush();
        metering.billEveryMeterAfterDoubling();
        return operator.await(
                "the job reads the new partitions",
                () -> operator.setting()
                                .api()
                                .status()
                                .filter(status -> status.health().healthy()
                                        && status.plan().number() > plan)
                                .isPresent()
                        ? Optional.empty()
                        : Optional.of("its status does not say so"));
    }

    /**
     * Each partition gets a view of a new item and then a leap in time. A job that goes by the old partitions alone closes the
     * item's session with half of them. The oracle knows nothing of these, so they are judged here.
     */
    private boolean ofViews() throws IOException {
        operator.workload().follower().divert(_ -> true);
        String sessions = ShopConsumer.prefixOf(1) + "sessions";
        Map<TopicPartition, Long> from =
                operator.kafka().ends(Follower.partitionsOf(List.of(sessions), 0, partitions()));
        operator.kafka().grow("views", 2 * partitions());
        operator.kafka().write(ShopTraffic.oneViewInEach(ITEM, 2 * partitions()));
        Supplier<List<String>> sums = () -> operator.kafka().read(from).stream()
                .filter(record -> record.key().equals(ITEM))
                .map(record -> record.value().substring(record.value().lastIndexOf(' ') + 1))
                .toList();
        Routine.sleep(TO_GO_WRONG.toMillis());
        List<String> early = sums.get();
        operator.require("no window closes without the new partitions", early.isEmpty(), "these did: " + early);
        List<String> whole = List.of(Integer.toString(2 * partitions()));
        return handOver("views", ShopWorkload.job(2, 1))
                && operator.await(
                        "the new job closes the window, with every view in it",
                        () -> Optional.of(sums.get())
                                .filter(seen -> !seen.equals(whole))
                                .map(seen -> "its sums are " + seen));
    }

    private boolean handOver(String input, List<String> job) throws IOException {
        if (!operator.awaitUnhealthy("the input's new partitions", "input-grew", input, "partitions", "savepoint")) {
            return false;
        }
        Cluster.Reply taken = operator.cluster().command(List.of("savepoint", "take", "--stop"));
        Matcher id = Pattern.compile("[a-z]+-[0-9a-f]{12}").matcher(taken.text());
        if (!operator.require("the blocked job takes a savepoint", taken.code() == 0 && id.find(), taken)) {
            return false;
        }
        operator.cluster().stopJob();
        Recorder recorder = operator.setting().recorder();
        recorder.add(new Entry.Heir(recorder.nanos(), id.group()));
        operator.cluster()
                .startJob(Stream.concat(job.stream(), Stream.of("--name=grown", "--from-savepoint=" + id.group()))
                        .toList());
        JobApi api = operator.setting().api();
        return operator.await(
                "a new job starts on the grown input",
                () -> api.status().isPresent() && api.rescale(operator.setting().options().maxWorkers)
                        ? Optional.empty()
                        : Optional.of("it takes no order"));
    }

    private int partitions() {
        return operator.setting().options().partitions;
    }
}
