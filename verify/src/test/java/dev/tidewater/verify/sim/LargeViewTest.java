package dev.tidewater.verify.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.Job;
import dev.tidewater.api.MapSpec;
import dev.tidewater.engine.KnownBug;
import dev.tidewater.engine.port.Ports;
import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.port.Tasks;
import dev.tidewater.engine.protocol.Command;
import dev.tidewater.engine.protocol.ReadAnswer;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A key's view has 40 MB, which is over the limit for an answer and ten times the cache. */
class LargeViewTest extends StagedCounts {
    private static final MapSpec<String, byte[]> PARTS = new MapSpec<>("parts", Codecs.STRING, Codecs.BYTES);
    private static final int PART_COUNT = 40;
    private static final int PART_BYTES = 1_000_000;

    private long taskDelayMillis;

    LargeViewTest() {
        super(Job.reading(INPUT, Codecs.STRING, Codecs.STRING)
                .keeping(PARTS)
                .answering((_, state) -> {
                    List<byte[]> parts = new ArrayList<>();
                    for (int part = 0; part < PART_COUNT; part++) {
                        parts.add(state.state(PARTS).getOrDefault("part " + part, new byte[0]));
                    }
                    ByteBuffer view = ByteBuffer.allocate(
                            parts.stream().mapToInt(part -> part.length).sum());
                    parts.forEach(view::put);
                    return view.array();
                })
                .process((_, name, context) -> {
                    if (name.equals("clear")) {
                        context.state(PARTS).clear();
                    } else {
                        context.state(PARTS).put(name, new byte[PART_BYTES]);
                    }
                }));
    }

    @BeforeEach
    void fill() {
        cluster.configureWorkers(Sizes.settings(1 << 20, 4 << 20, 4 << 20));
        cluster.tap((_, ports) -> withDelayedTasks(ports));
        startOneWorker();
        for (int part = 0; part < PART_COUNT; part++) {
            send("key", "part " + part);
        }
        pass(60);
        assertThat(problems()).isEmpty();
    }

    @Test
    void anIdleWorkerSaysThatItIsTooLarge() {
        assertThat(readThrice()).contains(ReadAnswer.TOO_LARGE);
    }

    @Test
    void aBusyWorkerSaysThatItIsTooLarge() {
        taskDelayMillis = 200;
        String answers = readThrice();

        assertThat(answers).contains(ReadAnswer.TOO_LARGE);
    }

    /** Every read is such a one while the key's range keeps changing hands. */
    @Test
    void aFirstReaderWhoseTimeRunsOutIsToldOnlyThat() {
        taskDelayMillis = 200;
        List<Result<ReadAnswer>> answers = new ArrayList<>();
        operator.client().read(Codecs.STRING.encode("key"), false, answers::add);
        pass(30);
        assertThat(answers).singleElement().isInstanceOf(Result.Failed.class);
        assertThat(answers.toString()).contains("in time").doesNotContain(ReadAnswer.TOO_LARGE);
    }

    @Test
    void soDoesOneThatIsAskedAgainWhileItLoads() {
        taskDelayMillis = 200;
        List<Result<ReadAnswer>> answers = new ArrayList<>();
        for (int read = 0; read < 25; read++) {
            operator.client().read(Codecs.STRING.encode("key"), false, answers::add);
            pass(3);
        }

        assertThat(answers.subList(20, answers.size()))
                .isNotEmpty()
                .allMatch(answer -> answer.toString().contains(ReadAnswer.TOO_LARGE));
    }

    @Test
    void aRefusalOutlastsAMoveOfItsKey() {
        taskDelayMillis = 200;
        assertThat(readThrice()).contains(ReadAnswer.TOO_LARGE);
        String owner = cluster.workers().getFirst().workerId();
        cluster.addWorker("heir");
        pass(5);
        operator.client().command(new Command.Drain(owner), _ -> {});
        pass(30);

        List<Result<ReadAnswer>> answers = new ArrayList<>();
        operator.client().read(Codecs.STRING.encode("key"), false, answers::add);
        pass(30);

        KnownBug.expectFailure(
                "E5", "in time", () -> assertThat(answers.toString()).contains(ReadAnswer.TOO_LARGE));
    }

    @Test
    void aViewThatHasShrunkIsAnsweredAtOnce() {
        assertThat(readThrice()).contains(ReadAnswer.TOO_LARGE);
        send("key", "clear");
        pass(2);

        assertThat(readThrice()).doesNotContain("Failed");
    }

    private String readThrice() {
        List<Result<ReadAnswer>> answers = new ArrayList<>();
        for (int read = 0; read < 3; read++) {
            operator.client().read(Codecs.STRING.encode("key"), false, answers::add);
            pass(30);
        }
        assertThat(answers).hasSize(3);
        return answers.toString();
    }

    private Ports withDelayedTasks(Ports ports) {
        Tasks tasks = new Tasks() {
            @Override
            public <T> void submit(Kind kind, Task<T> task, Consumer<Result<T>> then) {
                ports.loop()
                        .schedule(
                                Duration.ofMillis(taskDelayMillis),
                                () -> ports.tasks().submit(kind, task, then));
            }
        };
        return new Ports(
                ports.loop(),
                ports.log(),
                ports.network(),
                tasks,
                ports.disk(),
                ports.store(),
                ports.random(),
                ports.witness());
    }
}
