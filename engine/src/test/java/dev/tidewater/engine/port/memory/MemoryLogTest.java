package dev.tidewater.engine.port.memory;

import dev.tidewater.engine.port.BasicLogContract;
import dev.tidewater.engine.port.Log;
import dev.tidewater.engine.worker.migration.ManualLoop;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

class MemoryLogTest extends BasicLogContract {
    private final ManualLoop loop = new ManualLoop();
    private final MemoryLog log = new MemoryLog(loop, 1, _ -> true);
    private int topics;

    @Override
    protected Log log() {
        return log;
    }

    @Override
    protected String createTopic(int partitions) {
        String topic = "topic-" + topics++;
        log.growTopic(topic, partitions, _ -> {});
        return topic;
    }

    @Override
    protected void onLoop(Runnable action) {
        loop.schedule(0, action);
    }

    @Override
    protected <T> T await(CompletableFuture<T> answer) {
        loop.runFor(Duration.ofSeconds(1).toNanos());
        return answer.resultNow();
    }

    @Override
    protected long nowMillis() {
        return loop.wallMillis();
    }
}
