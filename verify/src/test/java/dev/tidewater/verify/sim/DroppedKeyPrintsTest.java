package dev.tidewater.verify.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Codec;
import dev.tidewater.api.Job;
import dev.tidewater.api.Output;
import dev.tidewater.engine.protocol.Message;
import dev.tidewater.engine.storage.schema.Code;
import dev.tidewater.verify.sim.cluster.Cluster;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** A worker is put to work, the controllers restart, and then a worker comes whose codec would write some keys in other bytes. */
class DroppedKeyPrintsTest extends StagedResults {
    private record Printed(String print) implements Codec<String> {
        @Override
        public byte[] encode(String key) {
            return TEXT.encode(key);
        }

        @Override
        public String decode(byte[] bytes, int offset, int length) {
            return TEXT.decode(bytes, offset, length);
        }

        @Override
        public Map<String, String> keyPrints() {
            return Map.of("name", print);
        }

        @Override
        public Map<String, String> examples() {
            return Map.of("a key", "k1");
        }
    }

    private boolean isLeaderOld;

    DroppedKeyPrintsTest() {
        super(keyedBy(new Printed("plain")));
    }

    @Test
    void itIsRefused() {
        assertThat(refusalsOfOtherBytes()).isNotEmpty().allMatch(why -> why.contains("in other bytes"));
    }

    @Test
    void alsoIfTheFirstWasAdmittedByALeaderThatKnewNoPrints() {
        isLeaderOld = true;
        cluster.editWorkersMessages(
                message -> isLeaderOld && message instanceof Message.Join join ? withoutPrints(join) : message);

        List<String> refusals = refusalsOfOtherBytes();

        assertThat(refusals).isNotEmpty().allMatch(why -> why.contains("in other bytes"));
    }

    private List<String> refusalsOfOtherBytes() {
        startOneWorker();
        isLeaderOld = false;
        restart(cluster.controllers());
        pass(30);
        List<String> refusals = new ArrayList<>();
        Job next = keyedBy(new Printed("escaped"));
        cluster.deploy(() -> new Cluster.Build(next, "next", refusals::add), (_, _) -> {});
        cluster.addWorker("new");
        pass(30);
        return refusals;
    }

    private static Message withoutPrints(Message.Join join) {
        Code code = join.code();
        return new Message.Join(
                join.job(),
                join.nonce(),
                join.info(),
                new Code(
                        code.build(),
                        code.schema().withKeyPrints(List.of()),
                        code.outputs(),
                        code.examples(),
                        code.withoutExamples(),
                        code.graphVersion(),
                        code.lineage(),
                        Optional.empty()),
                join.tried(),
                join.obstacle(),
                join.store(),
                join.unreadable(),
                join.sender(),
                join.timeoutMillis(),
                join.rejoins(),
                join.decoded());
    }

    private static Job keyedBy(Codec<String> keys) {
        Output<String, String> hop = Output.internal("hop", keys, TEXT);
        return Job.reading(INPUT, TEXT, TEXT)
                .writing(hop)
                .process((key, value, context) -> context.emit(hop, key, value))
                .then(Job.reading(hop).process((_, _, _) -> {}));
    }
}
