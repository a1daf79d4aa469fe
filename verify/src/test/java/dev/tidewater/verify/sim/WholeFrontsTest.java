package dev.tidewater.verify.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Codec;
import dev.tidewater.api.Codecs;
import dev.tidewater.api.Job;
import dev.tidewater.api.Output;
import dev.tidewater.api.Stage;
import dev.tidewater.api.ValueSpec;
import dev.tidewater.api.flow.Pipeline;
import dev.tidewater.engine.KnownBug;
import dev.tidewater.engine.keyspace.Range;
import dev.tidewater.engine.protocol.Command;
import dev.tidewater.engine.protocol.RangeStatus;
import dev.tidewater.verify.sim.cluster.Cluster;
import dev.tidewater.verify.sim.jobs.Spellings;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Assertions;
import org.junit.jupiter.api.Test;

/** More workers than partitions read keys in two spellings. A record's result is 1 if it has come in its turn, and otherwise 0. */
class WholeFrontsTest extends StagedCounts {
    private static final int WORKERS = 12;
    private static final ValueSpec<Long> COUNT = new ValueSpec<>("count", Codecs.LONG);

    /** A stage with such keys keeps no state, and has no front. */
    record OfSeveralSchemas() implements Codec<String> {
        @Override
        public byte[] encode(String key) {
            return Spellings.ANY_CASE.encode(key);
        }

        @Override
        public String decode(byte[] bytes, int offset, int length) {
            return Spellings.ANY_CASE.decode(bytes, offset, length);
        }

        @Override
        public boolean readsSeveralSchemas() {
            return true;
        }

        @Override
        public Map<String, String> examples() {
            return Spellings.ANY_CASE.examples();
        }
    }

    WholeFrontsTest() {
        super(judging(Job.reading(INPUT, Spellings.ANY_CASE, Codecs.STRING)));
    }

    @Test
    void spellingsInOnePartitionKeepTheirOrder() {
        startOneWorker();
        grow();

        assertSpellingsKeepTheirOrder();
        assertThat(operator.status().orElseThrow().workers())
                .hasSize(WORKERS)
                .allMatch(worker -> !worker.ranges().isEmpty());
    }

    @Test
    void theyStayInOneRangeWhenAWorkerFails() {
        cluster.kafka().grow(INPUT, 4);
        startOneWorker();

        cluster.ensureWorkers(3);
        pass(15);
        operator.client().command(new Command.Rescale(3), _ -> {});
        pass(30);
        cluster.workers().getFirst().kill();
        pass(60);
        assertThat(firstStagesRanges()).hasSize(partitions());
        cluster.boot(cluster.workers().getFirst());
        pass(60);

        assertSpellingsKeepTheirOrder();
    }

    @Test
    void theyKeepTheirOrderOnceTheTopicHasGrownByHalf() {
        cluster.kafka().grow(INPUT, 2);
        startOneWorker();
        grow();
        cluster.kafka().grow(INPUT, 3);
        pass(60);

        int sent = sendBothSpellings();

        assertThat(counts()).hasSize(sent);
        KnownBug.expectFailure(
                "CT5b", "to contain only", () -> assertThat(counts()).containsOnly(1L));
    }

    @Test
    void aNewLeaderJoinsWhatAnEarlierBuildHasSplit() {
        deploy(inTwoStages(false));
        startOneWorker();
        grow();
        assertThat(firstStagesRanges()).hasSizeGreaterThan(partitions());

        deploy(inTwoStages(true));
        restart(cluster.controllers());
        pass(90);

        assertSpellingsKeepTheirOrder();
    }

    @Test
    void aPipelinesSourceStaysWholeOnlyIfItPassesItsKeysOn() {
        Pipeline byKey = new Pipeline();
        byKey.from(Job.reading(INPUT, new OfSeveralSchemas(), Codecs.LONG))
                .byKey()
                .reduce("sum", Long::sum)
                .to(COUNTS);
        Pipeline byValue = new Pipeline();
        byValue.from(Job.reading(INPUT, new OfSeveralSchemas(), Codecs.LONG))
                .keyBy(String::valueOf, Codecs.STRING, Codecs.LONG)
                .reduce("sum", Long::sum)
                .to(COUNTS);

        assertThat(byKey.job().stages()).map(Stage::joinsSpellings).containsExactly(true, false);
        assertThat(byValue.job().stages()).map(Stage::joinsSpellings).containsExactly(false, false);
    }

    private void deploy(Job job) {
        Cluster.TOPICS.outputsOf(job).stream()
                .filter(topic -> cluster.kafka().partitions(topic).isEmpty())
                .forEach(topic -> cluster.kafka().grow(topic, 1));
        cluster.deployEach(_ -> new Cluster.Build(job, "", Assertions::fail), (_, _) -> {});
    }

    private void grow() {
        cluster.ensureWorkers(WORKERS);
        pass(15);
        operator.client().command(new Command.Rescale(WORKERS), _ -> {});
        pass(60);
    }

    /** Returns how many records that was. */
    private int sendBothSpellings() {
        List<String> keys = IntStream.range(0, 1000)
                .mapToObj(number -> "key" + number)
                .filter(key -> scenario.partitionOf(key, partitions()) == scenario.partitionOf(loud(key), partitions()))
                .toList();
        for (String key : keys) {
            send(key, "1");
            send(loud(key), "2");
        }
        pass(10);
        return 2 * keys.size();
    }

    private void assertSpellingsKeepTheirOrder() {
        int sent = sendBothSpellings();

        assertThat(counts()).hasSize(sent).containsOnly(1L);
        assertThat(firstStagesRanges()).hasSize(partitions());
        assertThat(problems()).isEmpty();
    }

    private List<Range> firstStagesRanges() {
        return operator.status().orElseThrow().ranges().stream()
                .map(RangeStatus::range)
                .filter(range -> range.partition() < partitions())
                .toList();
    }

    private int partitions() {
        return cluster.kafka().partitions(INPUT).size();
    }

    private static String loud(String key) {
        return key.toUpperCase(Locale.ROOT);
    }

    /** @param isKnown whether the controller knows that the first stage joins spellings */
    private static Job inTwoStages(boolean isKnown) {
        Output<String, String> hop = Output.internal("hop", Codecs.STRING, Codecs.STRING);
        Stage.Builder<String, String> source = Job.reading(INPUT, new OfSeveralSchemas(), Codecs.STRING);
        return (isKnown ? source.passingKeysOn() : source)
                .writing(hop)
                .process((key, value, context) -> context.emit(hop, key, value))
                .then(judging(Job.reading(hop)));
    }

    private static Job judging(Stage.Builder<String, String> stage) {
        return stage.keeping(COUNT).writing(COUNTS).process((key, turn, context) -> {
            long count = context.state(COUNT).orElse(0L) + 1;
            context.state(COUNT).set(count);
            context.emit(COUNTS, key, count == Long.parseLong(turn) ? 1L : 0L);
        });
    }
}
