package dev.tidewater.adapters.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.port.Result;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseBroker;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponsePartition;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseTopic;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;

/** Broker 1 is thought to lead, in epoch 5. A broker's port is its number, and one with no view does not answer. */
class LeaderCheckTest {
    private static final Uuid TOPIC_ID = new Uuid(1, 2);
    private static final List<Integer> THREE = List.of(1, 2, 3);

    private final Map<Integer, MetadataResponseData> views = new HashMap<>();

    @Test
    void replicasThatAgreeOrAreBehindConfirmTheLeader() {
        views.put(1, view(5, THREE, THREE));
        views.put(2, view(4, THREE, THREE));
        views.put(3, view(5, THREE, THREE));
        topicOf(3)
                .setErrorCode(Errors.UNKNOWN_TOPIC_OR_PARTITION.code())
                .partitions()
                .clear();

        assertThat(check()).isEmpty();
    }

    @Test
    void oneReplicaThatKnowsANewerEpochOutweighsTheRest() {
        views.put(1, view(5, THREE, THREE));
        views.put(2, view(5, THREE, THREE));
        views.put(3, view(6, THREE, List.of(3)));

        assertThat(check()).contains("the replica at host:3 says otherwise");
    }

    @Test
    void aSilentReplicaMayBeTheSuccessor() {
        views.put(1, view(5, THREE, THREE));
        views.put(2, view(5, THREE, THREE));

        assertThat(check()).contains("the replica at host:3 does not answer");
    }

    @Test
    void aReplicaThatTheLeaderKnowsToBeDownIsNotAsked() {
        views.put(1, view(5, THREE, List.of(1, 2)));
        views.put(2, view(5, THREE, List.of(1, 2)));

        assertThat(check()).isEmpty();
    }

    @Test
    void theLastOfThreeReplicasCannotVouchForItself() {
        views.put(1, view(5, THREE, List.of(1)));

        assertThat(check()).contains("only 1 of the 3 replicas are up");
    }

    @Test
    void anOnlyReplicaCanHaveNoSuccessor() {
        views.put(1, view(5, List.of(1), THREE));

        assertThat(check()).isEmpty();
    }

    @Test
    void aReplicaThatAReassignmentAddedIsAskedToo() {
        List<Integer> four = List.of(1, 2, 3, 4);
        THREE.forEach(broker -> views.put(broker, view(5, four, four)));
        views.put(4, view(6, List.of(4), List.of(4)));

        assertThat(check()).contains("the replica at host:4 says otherwise");
    }

    @Test
    void aLeaderThatHasHeardOfAnotherEpochIsNotConfirmed() {
        views.put(1, view(6, List.of(1), THREE));

        assertThat(check()).contains("it does not say so itself");
    }

    @Test
    void aTopicThatWasMadeAnewHasAnotherLeaderWhateverItsEpoch() {
        views.put(1, view(5, List.of(1, 2), THREE));
        views.put(2, view(0, List.of(1, 2), THREE));
        topicOf(2).setTopicId(new Uuid(3, 4));

        assertThat(check()).contains("says otherwise");
    }

    /** Returns the objection, if there is one. */
    private String check() {
        List<Result<Result.Done>> answers = new ArrayList<>();
        LeaderCheck check = new LeaderCheck((broker, _, then) -> {
            MetadataResponseData view = views.get(broker.port());
            then.accept(view == null ? Answers.unavailable("timed out") : Result.ok(view));
        });
        check.confirm(new Leader(new Partition("in", 0), TOPIC_ID, new Endpoint("host", 1), 5), answers::add);
        assertThat(answers).hasSize(1);
        return answers.getFirst() instanceof Result.Failed<Result.Done> failed ? failed.detail() : "";
    }

    private MetadataResponseTopic topicOf(int broker) {
        return views.get(broker).topics().find("in");
    }

    private static MetadataResponseData view(int epoch, List<Integer> replicas, List<Integer> alive) {
        MetadataResponseData view = new MetadataResponseData();
        alive.forEach(id -> view.brokers()
                .add(new MetadataResponseBroker().setNodeId(id).setHost("host").setPort(id)));
        MetadataResponseTopic topic = new MetadataResponseTopic().setName("in").setTopicId(TOPIC_ID);
        topic.partitions()
                .add(new MetadataResponsePartition()
                        .setLeaderId(replicas.getFirst())
                        .setLeaderEpoch(epoch)
                        .setReplicaNodes(replicas));
        view.topics().add(topic);
        return view;
    }
}
