package dev.tidewater.verify.sim;

import static dev.tidewater.verify.sim.world.Timeline.MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.Job;
import dev.tidewater.api.ValueSpec;
import dev.tidewater.api.flow.Flow;
import dev.tidewater.api.flow.Pipeline;
import dev.tidewater.engine.protocol.Command;
import dev.tidewater.verify.sim.cluster.Machine;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * A price rises ten times a second while workers pause, restart and hand ranges over, and no operator has said what to go by. An event
 * carries the price at its sending. Its result is how much higher a price it saw, or -1 if its key went back.
 */
class BroadcastBusyTableTest {
    private static final ValueSpec<Long> SEEN = new ValueSpec<>("seen", Codecs.LONG);
    private static final int PRICES_SENT = 1_500;

    private static final class Staged extends StagedPrices {
        Staged(boolean mergesPartitions) {
            Pipeline pipeline = new Pipeline();
            Flow<String, String> events = pipeline.from(Job.reading(INPUT, Codecs.STRING, Codecs.STRING));
            (mergesPartitions
                            ? events.keyBy(price -> "" + Long.parseLong(price) % 3, Codecs.STRING, Codecs.STRING)
                            : events.byKey())
                    .<Long>process("check", (_, sent, context, out) -> {
                        long price = priceOf(context.rows(PRICES).get("key"));
                        out.accept(price < context.state(SEEN).orElse(0L) ? -1 : price - Long.parseLong(sent));
                        context.state(SEEN).set(price);
                    })
                    .inStage(stage -> stage.readingBroadcast(PRICES).keeping(SEEN))
                    .to(COUNTS);
            super(pipeline.job());
        }
    }

    /** A prompt event may see the changes of 0.4 s. Behind a merge, a key may have seen those of a whole failover already. */
    @ParameterizedTest
    @CsvSource({"1, false, 4", "2, false, 4", "3, false, 4", "4, true, 150", "5, true, 150", "6, true, 150"})
    void aJobThatIsBrieflyBehindIsNeverAskedAndKeepsItsPromises(int seed, boolean mergesPartitions, long mostAhead) {
        Random random = new Random(seed);
        Staged job = new Staged(mergesPartitions);
        job.cluster.kafka().grow(StagedCounts.INPUT, 2);
        job.startOneWorker();
        Runnable mend = () -> {};
        for (int price = 2; price <= PRICES_SENT; price++) {
            job.produce(StagedJoin.ROWS, price, 0);
            job.world.timeline().runFor(20 * MILLIS);
            job.send("k" + random.nextInt(20), "" + price);
            job.world.timeline().runFor(80 * MILLIS);
            if (price % 150 == 10) {
                job.cluster.ensureWorkers(3);
                job.operator.client().command(new Command.Rescale(1 + random.nextInt(3)), _ -> {});
            } else if (price % 150 == 40) {
                mend = strike(job, random);
            } else if (price % 150 == 60) {
                mend.run();
            }
        }
        job.pass(30);

        assertThat(problemsBesideASlowWorker(job)).isEmpty();
        assertThat(job.counts().size()).isEqualTo(PRICES_SENT - 1);
        assertThat(job.counts().stream().filter(ahead -> ahead < 0 || ahead > mostAhead))
                .isEmpty();
    }

    /** A worker that was paused again and again is set aside as slow, which may leave the job one short. */
    private static List<String> problemsBesideASlowWorker(Staged job) {
        List<String> problems = new ArrayList<>(job.problems());
        if (problems.removeIf(problem -> problem.contains("It was found slow: it keeps losing touch"))) {
            problems.removeIf(problem ->
                    problem.startsWith("3 workers are wanted and 2 are at work; the rest are given no ranges"));
        }
        return problems;
    }

    private static Runnable strike(Staged job, Random random) {
        List<Machine> alive =
                job.cluster.workers().stream().filter(Machine::alive).toList();
        Machine victim = alive.get(random.nextInt(alive.size()));
        if (random.nextBoolean()) {
            return victim.loop().pause();
        }
        victim.kill();
        return () -> job.cluster.boot(victim);
    }
}
