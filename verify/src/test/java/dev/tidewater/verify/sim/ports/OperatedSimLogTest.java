package dev.tidewater.verify.sim.ports;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.engine.port.KafkaOperator;
import dev.tidewater.engine.port.Log;
import dev.tidewater.engine.port.OperatedLogContract;
import dev.tidewater.verify.sim.world.Dice;
import dev.tidewater.verify.sim.world.Timeline;
import dev.tidewater.verify.sim.world.World;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** What an operator does has the same effects on the simulated Kafka as on the real one. */
class OperatedSimLogTest extends OperatedLogContract {
    private final World world = World.create(new Dice(1));
    private final SimKafka kafka = new SimKafka(world, 0);
    private final SimLoop loop = new SimLoop(world, "test");
    private final Log log = new SimLog(world, kafka, loop, 3 * Timeline.SECONDS);
    private final SimOperator operator = new SimOperator(world, kafka);

    @Override
    protected KafkaOperator operator() {
        return operator;
    }

    @Override
    protected Log log() {
        return log;
    }

    @Override
    protected String createTopic(int partitions) {
        return operator.createTopic(partitions);
    }

    @Override
    protected Log logWithClockOffBy(Duration skew) {
        SimLoop skewed = new SimLoop(world, "skewed");
        skewed.setWallSkewMillis(skew.toMillis());
        return new SimLog(world, kafka, skewed, 3 * Timeline.SECONDS);
    }

    @Override
    protected void onLoop(Runnable action) {
        loop.run(action);
    }

    @Override
    protected <T> T await(CompletableFuture<T> answer) {
        assertThat(world.timeline().runUntil(answer::isDone, 5 * Timeline.SECONDS))
                .isTrue();
        return answer.join();
    }
}
