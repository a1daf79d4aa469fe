package dev.tidewater.verify.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.Context;
import dev.tidewater.api.Job;
import dev.tidewater.api.MapSpec;
import dev.tidewater.api.Service;
import dev.tidewater.api.ServiceException;
import dev.tidewater.api.ValueSpec;
import dev.tidewater.engine.port.OutputRecords.Entry;
import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.protocol.CallSite;
import dev.tidewater.engine.protocol.Command;
import dev.tidewater.engine.protocol.Message;
import dev.tidewater.engine.protocol.ReadAnswer;
import dev.tidewater.engine.protocol.Remedy;
import dev.tidewater.engine.worker.CallWatch;
import dev.tidewater.engine.worker.Worker;
import dev.tidewater.engine.worker.call.CallTrace;
import dev.tidewater.verify.sim.clients.Operator;
import dev.tidewater.verify.sim.cluster.Cluster;
import dev.tidewater.verify.sim.cluster.Machine;
import dev.tidewater.verify.sim.cluster.Scenario;
import dev.tidewater.verify.sim.ports.SimLoop;
import dev.tidewater.verify.sim.world.Dice;
import dev.tidewater.verify.sim.world.Timeline;
import dev.tidewater.verify.sim.world.Trace;
import dev.tidewater.verify.sim.world.World;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The job's code ends its worker, and a supervisor starts each one again. */
class DeadlyCallsTest {
    private static final ValueSpec<Boolean> OPEN = new ValueSpec<>("open", Codecs.BOOLEAN);
    private static final MapSpec<Long, Boolean> PARTS = new MapSpec<>("parts", Codecs.LONG, Codecs.BOOLEAN);
    private static final Service<String, String> LOOKUP = Service.of("lookup", word -> word);

    private final Scenario scenario = Scenario.ofFleet(1);
    private final World world = World.create(new Dice(1).fork());
    private final Cluster cluster = new Cluster(
            world,
            scenario,
            _ -> Job.reading("in", Codecs.STRING, Codecs.STRING)
                    .answering((key, _) -> view(key))
                    .process((_, word, context) -> process(word, context)));
    private final Operator operator = new Operator(world, scenario, cluster, Optional::empty);
    private final List<String> done = new ArrayList<>();
    private final Map<String, ByteBuffer> traces = new HashMap<>();
    private int hangs;
    private int deaths;
    private int killsWhileJoining;

    @BeforeEach
    void start() {
        Trace.silence();
        cluster.onWorkerStart(this::watch);
        cluster.overhearControllers((_, message) -> killIfJoining(message));
        cluster.start();
        operator.watch();
        runSeconds(5);
        operator.client().command(new Command.Rescale(1), _ -> {});
        send("plain");
        runSeconds(10);
        assertThat(done).contains("plain");
    }

    @Test
    void aRecordThatExhaustsTheHeapIsNamedAndThenCostsNoMoreWorkers() {
        send("huge");
        runSeconds(120);
        int before = deaths;
        assertThat(before).isPositive();

        runSeconds(60);

        assertThat(deaths - before).as("workers that died later").isZero();
        assertThat(problems())
                .contains("skip-record")
                .contains("two workers have died")
                .contains("offset 1");

        send("after");
        CallSite site = operator.status().orElseThrow().ranges().stream()
                .flatMap(range -> range.blockedOn().stream())
                .findFirst()
                .orElseThrow();
        operator.client().remedy(new Remedy.SkipRecord(site, false, false), true, _ -> {});
        runSeconds(10);
        assertThat(done).contains("after");
    }

    @Test
    void aViewThatHangsCostsOneRestartHoweverOftenItIsRead() {
        for (int read = 0; read < 3; read++) {
            operator.client().read(Codecs.STRING.encode("hangs"), false, _ -> {});
            runSeconds(60);
        }
        assertThat(hangs).isPositive();

        assertThat(hangs).as("hangs").isOne();
        assertThat(problems()).contains("reads of one key are declined").contains("retry-record");
        List<Result<ReadAnswer>> answers = new ArrayList<>();
        operator.client().read(Codecs.STRING.encode("key"), false, answers::add);
        runSeconds(5);
        assertThat(answers).singleElement().isInstanceOf(Result.Ok.class);
    }

    @Test
    void aViewThatExhaustsTheHeapCostsNoMoreWorkersOnceItIsNamed() {
        for (int read = 0; read < 5; read++) {
            operator.client().read(Codecs.STRING.encode("dies"), false, _ -> {});
            runSeconds(30);
        }

        assertThat(deaths).isEqualTo(2);
        assertThat(problems()).contains("reads of one key are declined");
    }

    @Test
    void oneDeathInACallBlocksNothing() {
        send("unlucky");
        runSeconds(30);

        assertThat(deaths).isOne();
        assertThat(done).contains("unlucky");
    }

    @Test
    void aSoundCallInWhichTwoWorkersAreKilledGoesOnByItself() {
        send("killed twice");
        runSeconds(60);

        assertThat(deaths).isEqualTo(2);
        assertThat(done).as(problems()).contains("killed twice");
    }

    @Test
    void aPauseEndsThoughTheLeaderChangesDuringIt() {
        send("killed twice");
        for (int second = 0; second < 60 && !problems().contains("offset 1"); second++) {
            runSeconds(1);
        }
        assertThat(problems()).contains("offset 1");
        assertThat(done).doesNotContain("killed twice");

        cluster.controllers().forEach(this::restart);
        runSeconds(60);

        assertThat(done).as(problems()).contains("killed twice");
        assertThat(problems()).isEqualTo("[]");
    }

    @Test
    void aCallThatAlwaysEndsItsProcessForNoKnownReasonIsNamedAndTriedEverMoreRarely() {
        send("crashes");
        runSeconds(400);
        int before = deaths;
        runSeconds(200);

        assertThat(before).isLessThan(12);
        assertThat(deaths - before).isLessThan(3);
        assertThat(problems()).contains("offset 1").contains("skip-record");
    }

    @Test
    void oneDeathCountsOnceHoweverManyProcessesReportIt() {
        killsWhileJoining = 1;
        operator.client().read(Codecs.STRING.encode("unlucky"), false, _ -> {});
        runSeconds(60);

        assertThat(killsWhileJoining).isZero();
        assertThat(deaths).isOne();
        assertThat(problems()).doesNotContain("declined");
    }

    @Test
    void aViewThatHangsForManyKeysCostsOnlyAFewRestarts() {
        for (int key = 0; key < 6; key++) {
            operator.client().read(Codecs.STRING.encode("hangs " + key), false, _ -> {});
            runSeconds(60);
        }

        assertThat(hangs).isEqualTo(3);
        assertThat(problems()).contains("all views of stage in are declined").contains("retry-record");
        send("after");
        runSeconds(5);
        assertThat(done).contains("after");
    }

    @Test
    void soDoesOneThatExhaustsTheHeapForManyKeys() {
        for (int key = 0; key < 12; key++) {
            operator.client().read(Codecs.STRING.encode("dies " + key), false, _ -> {});
            runSeconds(30);
        }

        assertThat(deaths).isLessThanOrEqualTo(6);
    }

    /** The first call waits for a service, so the second is started ahead, while the state is what it would never see in its turn. */
    @Test
    void aCallThatHungOnlyOnOldStateDoesNotBlockItsRecord() {
        cluster.workers().forEach(Machine::losePower);
        send("open");
        send("close");
        cluster.workers().forEach(cluster::boot);

        runSeconds(180);
        assertThat(done).contains("open");

        assertThat(done).as(problems()).contains("close");
        assertThat(hangs).isZero();
    }

    @Test
    void aCallThatWasFatalOnlyOnOldStateDoesNotBlockItsRecord() {
        cluster.workers().forEach(Machine::losePower);
        send("open");
        send("close or die");
        cluster.workers().forEach(cluster::boot);

        runSeconds(180);

        assertThat(deaths).isZero();
        assertThat(done).as(problems()).contains("close or die");
    }

    @ParameterizedTest
    @ValueSource(strings = {"get", "walk", "walk back", "catch"})
    void norDoesOneThatWouldHangOnAnOldMap(String read) {
        cluster.workers().forEach(Machine::losePower);
        send("open");
        send(read);
        cluster.workers().forEach(cluster::boot);

        runSeconds(180);

        assertThat(done).as(problems()).contains(read);
        assertThat(hangs).isZero();
    }

    @Test
    void aCallThatAlwaysHangsCostsOneRestartThoughItWasStartedAhead() {
        cluster.workers().forEach(Machine::losePower);
        send("open");
        send("read and hang");
        cluster.workers().forEach(cluster::boot);

        runSeconds(240);

        assertThat(hangs).isOne();
        assertThat(problems()).contains("hung on").contains("offset 2");
    }

    private void process(String word, Context context) {
        switch (word) {
            case "huge" -> die();
            case "crashes" -> vanish();
            case "killed twice" -> {
                if (deaths < 2) {
                    vanish();
                }
            }
            case "unlucky" -> {
                if (deaths == 0) {
                    die();
                }
            }
            case "open" -> {
                context.state(OPEN).get();
                for (int i = 0; i < 20; i++) {
                    lookUp("step " + i, context);
                }
                context.state(OPEN).set(true);
                context.state(PARTS).put(1L, true);
            }
            case "get" -> hangUnless(context.state(PARTS).get(1L) != null);
            case "walk" -> hangUnless(!context.state(PARTS).entries().isEmpty());
            case "walk back" ->
                hangUnless(context.state(PARTS).scan().descending().iterator().hasNext());
            case "catch" -> hangUnless(isOpenOrUnknown(context) && isOpenOrUnknown(context));
            case "read and hang" -> {
                context.state(OPEN).get();
                hang();
            }
            case "close" -> {
                if (context.state(OPEN).get() == null) {
                    hang();
                }
            }
            case "close or die" -> {
                if (context.state(OPEN).get() == null) {
                    die();
                }
            }
            default -> {}
        }
        done.add(word);
    }

    private void hangUnless(boolean holds) {
        if (!holds) {
            hang();
        }
    }

    /** It catches even what the engine unwinds a call with. */
    private static boolean isOpenOrUnknown(Context context) {
        try {
            return context.state(OPEN).get() != null;
        } catch (Error _) {
            return true;
        }
    }

    private byte[] view(String key) {
        if (key.startsWith("dies") || (key.equals("unlucky") && deaths == 0)) {
            die();
        }
        return key.startsWith("hangs") ? hang() : new byte[0];
    }

    private static void lookUp(String word, Context context) {
        try {
            context.call(LOOKUP, word);
        } catch (ServiceException _) {
            // It only has to take time.
        }
    }

    private byte[] hang() {
        hangs++;
        throw new SimLoop.Hang();
    }

    /** As the JVM does when its heap is exhausted, it ends the process with no word to anybody. */
    private void die() {
        new CallTrace(traces.get(world.timeline().speaker())).markExhausted();
        vanish();
    }

    /** As a kill does, which leaves no mark either. */
    private void vanish() {
        deaths++;
        cluster.workers().stream()
                .filter(machine -> machine.host().equals(world.timeline().speaker()))
                .forEach(this::restart);
        throw new SimLoop.Hang();
    }

    private void killIfJoining(Message message) {
        if (message instanceof Message.Died && killsWhileJoining > 0) {
            killsWhileJoining--;
            world.timeline()
                    .after(
                            0,
                            () -> cluster.workers().stream()
                                    .filter(Machine::alive)
                                    .forEach(this::restart));
        }
    }

    private void restart(Machine machine) {
        machine.kill();
        world.timeline().after(2 * Timeline.SECONDS, () -> cluster.boot(machine));
    }

    private void watch(Machine machine, Worker worker) {
        worker.traceCallsIn(traces.computeIfAbsent(machine.host(), _ -> ByteBuffer.allocate(CallTrace.BYTES)));
        lookLater(machine.loop(), worker.watchCalls(List::of, () -> restart(machine)));
    }

    private void lookLater(SimLoop process, CallWatch watch) {
        Runnable look = () -> {
            watch.look(world.timeline().now());
            lookLater(process, watch);
        };
        world.timeline().after(scenario.settings().heartbeatInterval().toNanos(), () -> process.runBeside(look));
    }

    private void send(String word) {
        Entry record = new Entry(Codecs.STRING.encode("key"), Codecs.STRING.encode(word), List.of());
        cluster.kafka()
                .partitions("in")
                .getFirst()
                .produce(List.of(record), world.timeline().wallMillis(), 0);
    }

    private String problems() {
        return operator.status().orElseThrow().problems().toString().replace("%", "%%");
    }

    private void runSeconds(int seconds) {
        world.timeline().runFor(seconds * Timeline.SECONDS);
    }
}
