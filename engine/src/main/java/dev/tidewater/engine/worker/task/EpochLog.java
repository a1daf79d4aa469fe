package dev.tidewater.engine.worker.task;

import static java.util.stream.Collectors.joining;

import dev.tidewater.engine.port.Address;
import dev.tidewater.engine.port.Loop;
import dev.tidewater.engine.protocol.Amounts;
import dev.tidewater.engine.protocol.Grant;
import dev.tidewater.engine.storage.checkpoint.Checkpoint;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Logs each step of one epoch. Every line starts with the range and the epoch, and names the epochs before or after it, so
 * that a search for either follows the keys from one worker's log to the next.
 */
final class EpochLog {
    private static final Logger LOG = LoggerFactory.getLogger(EpochLog.class);

    private final Loop loop;
    private final String name;
    private long lastStepNanos;

    EpochLog(Loop loop, Grant grant) {
        this.loop = loop;
        this.name = grant.range() + " " + grant.epoch();
        this.lastStepNanos = loop.nanos();
    }

    void begins(Grant grant, Checkpoint start, long bytesLeft) {
        List<String> sources = grant.sources().stream()
                .map(source -> source.address().text())
                .distinct()
                .toList();
        LOG.info(
                "{} begins at offset {}, having waited {} for {}{}",
                name,
                start.offset(),
                sinceLastStep(),
                grant.predecessors().stream().map(it -> it.epoch().toString()).collect(joining(", ")),
                bytesLeft == 0
                        ? ""
                        : "; " + Amounts.bytes(bytesLeft) + " will follow from "
                                + (sources.isEmpty() ? "the store" : String.join(", ", sources)));
    }

    void landed(long bytes) {
        LOG.info("{} has landed after {}, and holds {}", name, sinceLastStep(), Amounts.bytes(bytes));
    }

    void released(Grant grant, Checkpoint closing) {
        LOG.info(
                "{} is released at offset {} to {}",
                name,
                closing.offset(),
                grant.successors().stream()
                        .map(next -> next.epoch() + " at "
                                + next.address().map(Address::text).orElse("a worker that is gone"))
                        .collect(joining(", ")));
        lastStepNanos = loop.nanos();
    }

    void retired() {
        LOG.info("{} is dropped {} after its release: nobody needs this copy now", name, sinceLastStep());
    }

    private String sinceLastStep() {
        long nanos = loop.nanos() - lastStepNanos;
        lastStepNanos += nanos;
        return Amounts.millis(TimeUnit.NANOSECONDS.toMillis(nanos));
    }
}
