package dev.tidewater.verify.sim;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.adapters.runtime.Continuations;
import dev.tidewater.api.Codecs;
import dev.tidewater.api.Context;
import dev.tidewater.api.FencingToken;
import dev.tidewater.api.Job;
import dev.tidewater.api.MapSpec;
import dev.tidewater.api.Service;
import dev.tidewater.api.ServiceException;
import dev.tidewater.engine.port.Coroutine;
import dev.tidewater.engine.port.Records;
import dev.tidewater.engine.port.ServiceReply;
import dev.tidewater.engine.protocol.JobTopology;
import dev.tidewater.engine.storage.cell.CellNames;
import dev.tidewater.engine.storage.cell.CellWriter;
import dev.tidewater.engine.storage.cell.Page;
import dev.tidewater.engine.storage.cell.PageQuery;
import dev.tidewater.engine.storage.schema.Trust;
import dev.tidewater.engine.time.ProgressClock;
import dev.tidewater.engine.time.Watermark;
import dev.tidewater.engine.worker.cache.CacheBudget;
import dev.tidewater.engine.worker.cache.CachedKey;
import dev.tidewater.engine.worker.cache.RangeCache;
import dev.tidewater.engine.worker.cache.StateAccess;
import dev.tidewater.engine.worker.call.JobCall;
import dev.tidewater.engine.worker.call.Outcome;
import dev.tidewater.engine.worker.call.UnreadKeyFields;
import dev.tidewater.engine.worker.join.Joins;
import dev.tidewater.engine.worker.state.WriteSet;
import dev.tidewater.verify.sim.ports.ShortCoroutine;
import java.io.IOException;
import java.lang.ref.WeakReference;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

/** One call on the JVM's own continuations, against a source that never gives more than it is asked for. */
class ParkedCallTest {
    private static final MapSpec<Long, Long> MAP = new MapSpec<>("map", Codecs.LONG, Codecs.LONG);
    private static final MapSpec<Long, Long> HISTORY = new MapSpec<>("history", Codecs.LONG, Codecs.LONG);
    private static final int MISSES = 500;
    private static final int SLOTS = 2000;

    private final RangeCache cache = new RangeCache(
            new CacheBudget(1 << 30),
            (query, _, _, then) -> then.accept(List.of(new Page(query.from(), query.until(), cellsFor(query)))));
    private final CachedKey key = cache.open(Codecs.STRING.encode("key"));
    private int reads;
    private int loads;
    private int endings;

    @Test
    void aParkedCallMakesEachReadOnceHoweverOftenItMisses() {
        runToTheEnd(callOf(Continuations::of, this::readAll));

        assertThat(loads).isEqualTo(MISSES);
        assertThat(reads).isEqualTo(MISSES);
    }

    @Test
    void aCallThatHasWaitedVeryOftenCanSayWhere() {
        JobCall<?, ?> call = callOf(Continuations::of, this::readAll);
        assertThat(start(call)).isInstanceOf(Outcome.Missed.class);
        assertThat(call.placeOfManyWaits()).isEmpty();
        call.abandon();

        runToTheEnd(call);

        assertThat(call.placeOfManyWaits().orElseThrow()).contains("ParkedCallTest.readAll(ParkedCallTest.java:");
    }

    @Test
    void aCallThatCannotBeParkedStartsAgainAndStillLoadsEachPageOnce() {
        runToTheEnd(callOf(Coroutine::plain, this::readAll));

        assertThat(loads).isEqualTo(MISSES);
        assertThat(reads).isGreaterThan(MISSES * MISSES / 2);
    }

    @Test
    void aCallThatIsCheaperToRepeatStartsAgainOnlyAFewTimes() {
        runToTheEnd(callOf(ParkedCallTest::shortOne, this::readAll));

        assertThat(loads).isEqualTo(MISSES);
        assertThat(reads).isBetween(MISSES + 1, MISSES + 10);
    }

    @Test
    void itLoadsALongScanOnceAndTheCacheNeedNotKeepThat() {
        List<Integer> sizes = new ArrayList<>();
        runToTheEnd(callOf(ParkedCallTest::shortOne, context -> {
            reads++;
            sizes.add(context.state(HISTORY).entries().size());
            context.state(MAP).get(1L);
        }));

        assertThat(reads).isEqualTo(2);
        assertThat(loads).isEqualTo(2);
        assertThat(sizes).containsExactly(SLOTS);
        assertThat(start(callOf(
                        Continuations::of, context -> context.state(HISTORY).get(5L))))
                .isInstanceOf(Outcome.Missed.class);
    }

    /** An event takes effect while the timer that it sets, and that was run over its writes, waits to start again. */
    @Test
    void aRestartedScanSeesTheWritesThatItWasFirstRunOver() {
        WriteSet earlier = oneMoreSlot();
        JobCall<?, ?> call = callOf(
                ParkedCallTest::shortOne,
                context -> reads = context.state(HISTORY).entries().size());
        call.runOver(earlier);
        load(call, start(call));

        cache.apply(key, earlier, 1);
        call.runOver(null);
        runToTheEnd(call);

        assertThat(reads).isEqualTo(SLOTS + 1);
    }

    @Test
    void aRestartThatHasBecomeStaleForgetsItsPages() {
        JobCall<?, ?> call = callOf(
                ParkedCallTest::shortOne,
                context -> reads = context.state(HISTORY).entries().size());
        load(call, start(call));

        cache.apply(key, oneMoreSlot(), 1);
        call.abandon();
        runToTheEnd(call);

        assertThat(reads).isEqualTo(SLOTS + 1);
    }

    @Test
    void anAbandonedCallRunsItsFinallyBlocksAndCannotParkAgain() {
        JobCall<?, ?> call = callOf(Continuations::of, context -> {
            try {
                context.state(MAP).get(1L);
            } catch (Error swallowed) {
                context.state(MAP).get(2L);
            } finally {
                endings++;
            }
        });
        assertThat(start(call)).isInstanceOf(Outcome.Missed.class);
        assertThat(endings).isZero();

        call.abandon();

        assertThat(call.isParked()).isFalse();
        assertThat(endings).isOne();
    }

    @Test
    void aParkedCallThatAsksAgainForEverKeepsOnlyItsFirstFailures() {
        Service<String, String> down = Service.of("down", word -> word);
        JobCall<?, ?> call = callOf(Continuations::ofTrusted, context -> {
            while (true) {
                try {
                    context.call(down, "again");
                } catch (ServiceException _) {
                    endings++;
                }
            }
        });
        List<WeakReference<Throwable>> failures = new ArrayList<>();
        start(call);

        while (endings < 5000) {
            Throwable failure = new IOException("refused");
            failures.add(new WeakReference<>(failure));
            call.onReply(ServiceReply.failed(failure));
            call.resume();
        }

        System.gc();
        assertThat(failures.stream().filter(held -> !held.refersTo(null)).count())
                .isLessThan(2000);
        assertThat(call.isParked()).isTrue();
    }

    /** To read a buffer is to change it. */
    @Test
    void aHandlerThatConsumesItsRequestIsAskedOnce() {
        Service<ByteBuffer, String> echo =
                Service.of("echo", buffer -> UTF_8.decode(buffer).toString());
        List<String> answers = new ArrayList<>();
        JobCall<?, ?> call =
                callOf(Continuations::of, context -> answers.add(context.call(echo, UTF_8.encode("word"))));
        int requests = 0;

        for (Outcome outcome = start(call); outcome instanceof Outcome.Asks asks; outcome = call.resume()) {
            requests++;
            call.onReply(ServiceReply.of(asks.request().apply(new FencingToken(0, 1, requests))));
        }

        assertThat(answers).containsExactly("word");
        assertThat(requests).isOne();
    }

    private void readAll(Context context) {
        for (long slot = 0; slot < MISSES; slot++) {
            reads++;
            context.state(MAP).get(slot);
        }
    }

    private void runToTheEnd(JobCall<?, ?> call) {
        Outcome outcome = start(call);
        while (outcome instanceof Outcome.Missed) {
            load(call, outcome);
            outcome = call.isParked() ? call.resume() : start(call);
        }
        assertThat(outcome).isEqualTo(Outcome.DONE);
    }

    private void load(JobCall<?, ?> call, Outcome missed) {
        PageQuery query = ((Outcome.Missed) missed).query();
        loads++;
        cache.load(key, query, !call.takesLoadedPages(), pages -> call.onLoaded(query, pages));
    }

    private static Coroutine shortOne(Runnable code) {
        return new ShortCoroutine(Continuations.of(code));
    }

    private static WriteSet oneMoreSlot() {
        WriteSet writes = new WriteSet();
        writes.put(nameOf(SLOTS + 7), Codecs.LONG.encode(0L));
        return writes;
    }

    private static byte[] cellsFor(PageQuery query) {
        CellWriter cells = new CellWriter();
        for (int slot = 0; slot < SLOTS; slot++) {
            byte[] name = nameOf(slot);
            if (CellNames.compare(query.from(), name) <= 0 && CellNames.compare(name, query.until()) < 0) {
                cells.add(name, name.length, new byte[Long.BYTES], 0, Long.BYTES);
            }
        }
        return cells.toArray();
    }

    private static byte[] nameOf(long slot) {
        byte[] start = CellNames.startOf(HISTORY.name());
        return ByteBuffer.allocate(start.length + Long.BYTES)
                .put(start)
                .put(Codecs.LONG.encode(slot))
                .array();
    }

    private Outcome start(JobCall<?, ?> call) {
        int[] zero = {0};
        int[] keyLength = {key.bytes().length};
        Records one = new Records(1, key.bytes(), new long[1], new long[1], zero, keyLength, zero, zero, 1, 1);
        return call.run(key, 0, one, 0, Watermark.NONE, false);
    }

    private static JobCall<?, ?> callOf(Function<Runnable, Coroutine> coroutines, Consumer<Context> function) {
        Job job = Job.reading("in", Codecs.STRING, Codecs.BYTES).process((_, _, context) -> function.accept(context));
        JobTopology layout = new JobTopology("test", List.of(new JobTopology.Input("in", "in", 1, false)), List.of());
        return new JobCall<>(
                job,
                job.stages().getFirst(),
                layout,
                () -> 0,
                new Joins(job, layout, new ProgressClock(() -> 0, () -> 0), () -> 0),
                _ -> 1 << 20,
                new UnreadKeyFields(job.stages().getFirst(), Trust.USUAL),
                new StateAccess.Shared(),
                coroutines);
    }
}
