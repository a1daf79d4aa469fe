package dev.tidewater.verify.chaos;

import dev.tidewater.verify.chaos.clients.Follower;
import dev.tidewater.verify.chaos.clients.Sender;
import dev.tidewater.verify.chaos.clients.ShopConsumer;
import dev.tidewater.verify.chaos.clients.ShopTraffic;
import dev.tidewater.verify.chaos.cluster.Operation;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import org.apache.kafka.common.TopicPartition;

/**
 * Doubles an input's partitions, which misplaces no key and so shows in no record. The job must go on by itself.
 * It comes last, since the input is not the same after it.
 */
record Doubling(Operator operator) {
    private static final String ITEM = "grown";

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
        List<String> whole = List.of(Integer.toString(2 * partitions()));
        return operator.await(
                "the job closes the window, with every view in it",
                () -> Optional.of(sums.get())
                        .filter(seen -> !seen.equals(whole))
                        .map(seen -> "its sums are " + seen));
    }

    private int partitions() {
        return operator.setting().options().partitions;
    }
}
