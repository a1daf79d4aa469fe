package dev.tidewater.node.drill;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.adapters.runtime.EventLoop;
import dev.tidewater.engine.keyspace.Epoch;
import dev.tidewater.engine.keyspace.Range;
import dev.tidewater.engine.keyspace.StageIds;
import dev.tidewater.engine.port.Address;
import dev.tidewater.engine.port.OutputRecords.Entry;
import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.port.memory.MemoryLog;
import dev.tidewater.engine.protocol.CallSite;
import dev.tidewater.engine.protocol.JobStatus;
import dev.tidewater.engine.protocol.RangeStatus;
import dev.tidewater.engine.protocol.Wait;
import dev.tidewater.engine.time.Envelope;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class InputSamplerTest {
    @Test
    void aRecordThatTheJobHasSkippedOrNotGotPastIsNeverSampled() {
        try (EventLoop loop = new EventLoop("sampler-test", _ -> {})) {
            MemoryLog log = new MemoryLog(loop, 1, _ -> true);
            Partition clicks = new Partition("clicks", 0);
            loop.execute(() -> {
                for (byte i = 0; i < 9; i++) {
                    log.add(clicks, null, new byte[] {i});
                }
                log.trim(clicks, 2, _ -> {});
            });

            InputSample sample = new InputSampler(
                            loop, log, then -> then.accept(Result.ok(committedUpTo(5, List.of()))), List.of())
                    .get();

            assertThat(sample.topics().get("clicks")).map(Entry::value).containsExactly(new byte[] {2}, new byte[] {4});
        }
    }

    @Test
    void ofAnInternalTopicOnlyEventsAreSampledAndWithoutTheirEnvelopes() {
        try (EventLoop loop = new EventLoop("sampler-test", _ -> {})) {
            MemoryLog log = new MemoryLog(loop, 1, _ -> true);
            Partition clicks = new Partition("clicks", 0);
            loop.execute(() -> {
                log.add(clicks, null, Envelope.ofMarks(List.of()));
                log.add(clicks, new byte[] {1}, Envelope.ofEvent(0, new byte[] {7}));
            });
            JobStatus status = committedUpTo(2, List.of("earlier"));

            InputSample sample = new InputSampler(loop, log, then -> then.accept(Result.ok(status)), List.of()).get();

            assertThat(sample.topics()).isEmpty();
            assertThat(sample.internal().get("clicks")).map(Entry::value).containsExactly(new byte[] {7});
        }
    }

    private static JobStatus committedUpTo(long offset, List<String> senders) {
        return new JobStatus(
                "job",
                new Address("controller:1"),
                List.of(new JobStatus.Stage("clicks", "clicks", new StageIds(0, 1, List.of()), false, senders)),
                1,
                new JobStatus.Capacity("", 1, Optional.empty()),
                false,
                new JobStatus.Plan(1, "", 0, true, 0, 0, 1, 0),
                List.of(),
                List.of(),
                List.of(),
                List.of(RangeStatus.waiting(Range.whole(0), new Epoch(1)).atRest(offset, 4, Wait.SAVEPOINT, 0)),
                List.of(CallSite.ofRecord("clicks", new Partition("clicks", 0), 3)),
                Optional.empty(),
                List.of(),
                Optional.empty(),
                List.of());
    }
}
