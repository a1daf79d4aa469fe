package dev.tidewater.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.Job;
import dev.tidewater.api.MapSpec;
import dev.tidewater.api.View;
import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.protocol.Command;
import dev.tidewater.engine.protocol.ReadAnswer;
import dev.tidewater.engine.protocol.Settings;
import dev.tidewater.engine.protocol.client.Client;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Whatever readers ask for, a worker holds only so much for them. */
class LargeReadsTest {
    private static final int MIB = 1 << 20;
    private static final MapSpec<Long, byte[]> PIECES = new MapSpec<>("pieces", Codecs.LONG, Codecs.BYTES);

    private final Nodes nodes = new Nodes();
    private int views;

    @Test
    void aViewThatIsTooLargeIsDeclinedOnceAndASmallerOneIsAnswered() {
        Client client = start(deploy((key, _) -> {
            views++;
            return new byte[Integer.parseInt(key) * MIB];
        }));

        assertThat(read(client, "33"))
                .isInstanceOfSatisfying(
                        Result.Failed.class,
                        failed -> assertThat(failed.detail()).contains("too large"));
        assertThat(views).isEqualTo(1);
        assertThat(read(client, "20")).isInstanceOf(Result.Ok.class);
    }

    @Test
    void aViewThatThrowsAHugeMessageIsDeclined() {
        Client client = start(deploy((key, _) -> {
            throw new IllegalStateException(views++ == 0 ? "x".repeat(33 * MIB) : key);
        }));

        assertThat(read(client, "k")).isInstanceOf(Result.Failed.class);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void manyLargeAnswersAreMadeAFewAtATime(boolean allowStale) {
        Map<Long, Integer> viewsByTime = new HashMap<>();
        Client client = start(deploy((_, _) -> {
            viewsByTime.merge(Duration.ofNanos(nodes.loop.nanos()).toMillis(), 1, Integer::sum);
            return new byte[2 * MIB];
        }));
        List<Boolean> answered = new ArrayList<>();

        for (int i = 0; i < 48; i++) {
            client.read(Codecs.STRING.encode("k"), allowStale, result -> answered.add(result instanceof Result.Ok));
        }
        nodes.await(() -> answered.size() == 48);

        assertThat(answered).containsOnly(true);
        assertThat(viewsByTime.values()).allMatch(count -> count <= 16);
    }

    @Test
    void aViewThatWalksAHugeKeyIsDeclinedAndColdKeysAreAllAnswered() {
        Nodes.Deployment job = deploy((_, state) ->
                Codecs.LONG.encode(state.state(PIECES).scan().stream().count()));
        job.settings = withCache(8 * MIB);
        for (long piece = 0; piece < 80; piece++) {
            job.log.add(new Partition("in", 0), Codecs.STRING.encode("huge"), Codecs.LONG.encode(piece));
        }
        Client client = start(job);
        nodes.pass(Duration.ofSeconds(10));
        job.worker("v:1");
        nodes.await(client, status -> status.workers().size() == 2);
        client.command(new Command.Drain("w1"), _ -> {});
        nodes.await(client, status -> status.workers().size() == 1);
        List<Boolean> answered = new ArrayList<>();

        for (int i = 0; i < 200; i++) {
            client.read(Codecs.STRING.encode("k" + i), false, result -> answered.add(result instanceof Result.Ok));
        }

        assertThat(read(client, "huge"))
                .isInstanceOfSatisfying(
                        Result.Failed.class,
                        failed -> assertThat(failed.detail()).contains("the view reads more than 64 MiB"));
        nodes.await(() -> answered.size() == 200);
        assertThat(answered).containsOnly(true);
    }

    private Nodes.Deployment deploy(View<String> view) {
        Job job = Job.reading("in", Codecs.STRING, Codecs.LONG)
                .answering(view)
                .process((_, piece, context) -> context.state(PIECES).put(piece, new byte[MIB]));
        return nodes.new Deployment("test", job, "c:1");
    }

    private Client start(Nodes.Deployment job) {
        Client client = job.controller("c:1").client();
        job.worker("w:1");
        nodes.run(client);
        return client;
    }

    private Result<ReadAnswer> read(Client client, String key) {
        return nodes.ask(then -> client.read(Codecs.STRING.encode(key), false, then));
    }

    private static Settings withCache(int bytes) {
        Settings usual = Settings.DEFAULTS;
        return new Settings(
                usual.commitInterval(),
                usual.commitBytes(),
                bytes,
                usual.snapshotJournalBytes(),
                Duration.ofSeconds(1),
                usual.blockBytes(),
                usual.transferChunkBytes(),
                1L << 30,
                usual.moveDeadline(),
                usual.failureTimeout(),
                usual.collectionInterval(),
                usual.callTimeout());
    }
}
