package dev.tidewater.verify.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.Job;
import dev.tidewater.api.flow.Aggregate;
import dev.tidewater.api.flow.Pipeline;
import dev.tidewater.engine.port.Log;
import dev.tidewater.engine.port.Ports;
import dev.tidewater.engine.port.Result;
import dev.tidewater.verify.sim.cluster.Cluster;
import dev.tidewater.verify.sim.cluster.Machine;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A job of two stages has a worker and a spare. To its controllers, every record seems to be two hours old. */
class PromptTrimsTest extends StagedCounts {
    private static final long TWO_ROUNDS_SECONDS = 630;

    private boolean floorsAreFrozen;

    PromptTrimsTest() {
        super(twoStages());
    }

    @BeforeEach
    void start() {
        cluster.tap((_, ports) -> withAgedRecords(ports));
        startOneWorker();
        cluster.ensureWorkers(2);
        count(3);
    }

    @Test
    void whatHasBeenReadGoesWithinHoursAndAFailoverAfterwardsIsExact() {
        pass(TWO_ROUNDS_SECONDS);
        assertThat(between().start()).isEqualTo(between().end()).isPositive();

        only(Cluster.TOPICS.inputOf(cluster.job().stages().getLast())).rebuildFromRecords();
        send("key", "count");
        cluster.workers().forEach(Machine::kill);
        cluster.workers().forEach(cluster::boot);
        pass(30);
        count(1);

        assertRight(5);
        assertThat(problems()).isEmpty();
    }

    /** Its next batch would have that floor, and a finisher could not tell whether the batch was among the deleted records. */
    @Test
    void nothingGoesAboveTheFloorOfATermThatHasNotLearntANewerOne() {
        pass(120);
        long floor = between().end();
        floorsAreFrozen = true;
        count(3);

        pass(TWO_ROUNDS_SECONDS);

        assertThat(between().start()).isEqualTo(floor).isLessThan(between().end());
    }

    private Log.Extent between() {
        return only(Cluster.TOPICS.inputOf(cluster.job().stages().getLast())).extent();
    }

    @SuppressWarnings("unchecked") // These are the types of the two calls' arguments.
    private Ports withAgedRecords(Ports ports) {
        InvocationHandler handler = (_, method, arguments) -> {
            if (method.getName().equals("findFirstSince")) {
                boolean areAllOlder = (long) arguments[1]
                        > ports.log().nowMillis() - Duration.ofHours(2).toMillis();
                ((Consumer<Result<Long>>) arguments[2]).accept(Result.ok(areAllOlder ? Long.MAX_VALUE : 0));
                return null;
            }
            if (method.getName().equals("estimateEnds") && floorsAreFrozen) {
                ((Consumer<Result<?>>) arguments[2]).accept(Result.failed(Result.Fault.UNAVAILABLE, "no answer"));
                return null;
            }
            return method.invoke(ports.log(), arguments);
        };
        Log log = (Log) Proxy.newProxyInstance(getClass().getClassLoader(), new Class<?>[] {Log.class}, handler);
        return ports.withLog(log);
    }

    private static Job twoStages() {
        Pipeline pipeline = new Pipeline();
        pipeline.from(Job.reading(INPUT, Codecs.STRING, Codecs.STRING))
                .keyBy(value -> value, Codecs.STRING, Codecs.STRING)
                .aggregate("counted", Aggregate.count())
                .to(COUNTS);
        return pipeline.job();
    }
}
