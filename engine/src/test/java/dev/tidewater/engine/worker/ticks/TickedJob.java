package dev.tidewater.engine.worker.ticks;

import dev.tidewater.api.BroadcastTable;
import dev.tidewater.api.Codecs;
import dev.tidewater.api.Job;
import dev.tidewater.engine.controller.ticks.Ticker;
import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.port.Ports;
import dev.tidewater.engine.port.Position;
import dev.tidewater.engine.port.Records;
import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.port.TopicId;
import dev.tidewater.engine.port.memory.MemoryLog;
import dev.tidewater.engine.protocol.JobTopology;
import dev.tidewater.engine.protocol.Settings;
import dev.tidewater.engine.protocol.Topics;
import dev.tidewater.engine.storage.checkpoint.TableCut;
import dev.tidewater.engine.time.ticks.Tick;
import dev.tidewater.engine.worker.migration.ManualLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.Consumer;

/** A log in memory with an input and a broadcast table, whose partitions can fail, and a leader that ticks once it is told to. */
abstract class TickedJob {
    static final Topics TOPICS = new Topics("job");
    static final Partition INPUT = new Partition("in", 0);
    static final Partition TABLE = new Partition("prices", 0);
    static final Partition TICKS = new Partition(TOPICS.ticks(), 0);
    static final Job JOB = Job.reading(INPUT.topic(), Codecs.STRING, Codecs.STRING)
            .readingBroadcast(new BroadcastTable<>(TABLE.topic(), Codecs.STRING, Codecs.STRING))
            .process((_, _, _) -> {});

    final ManualLoop loop = new ManualLoop();
    final Set<Partition> silent = new HashSet<>();
    final Map<Partition, Result.Fault> failing = new HashMap<>();
    final Map<Partition, Integer> questions = new HashMap<>();
    final List<Tick> written = new ArrayList<>();
    int leaderEpoch;
    int tickReads;
    Duration confirmTime = Duration.ZERO;
    Duration failureTime = Duration.ZERO;

    final MemoryLog log = new MemoryLog(loop, 1, _ -> false) {
        @Override
        public void confirmPosition(Partition partition, Consumer<Result<Position>> then) {
            questions.merge(partition, 1, Integer::sum);
            if (answers(partition, then)) {
                Runnable confirm = () -> confirmEnd(
                        partition, end -> then.accept(end.map(at -> new Position(TopicId.UNKNOWN, at, leaderEpoch))));
                if (confirmTime.isZero()) {
                    confirm.run();
                } else {
                    loop.schedule(confirmTime, confirm);
                }
            }
        }

        @Override
        public long nowMillis() {
            return TickedJob.this.nowMillis();
        }

        @Override
        public void estimateExtent(Partition partition, Consumer<Result<Extent>> then) {
            if (answers(partition, then)) {
                extent(partition, then);
            }
        }

        @Override
        public void read(Partition partition, long offset, int maxBytes, Consumer<Result<Records>> then) {
            tickReads++;
            if (answers(partition, then)) {
                super.read(partition, offset, maxBytes, then);
            }
        }

        @Override
        public void append(Partition partition, byte[] record, Consumer<Result<Long>> then) {
            if (answers(partition, then)) {
                written.add(Tick.FORMAT.decode(record));
                super.append(partition, record, then);
            }
        }
    };

    final Ports ports = new Ports(loop, log, null, null, null, null, new Random(1));

    private <T> boolean answers(Partition partition, Consumer<Result<T>> then) {
        Result.Fault fault = failing.get(partition);
        if (fault != null) {
            loop.schedule(failureTime, () -> then.accept(Result.failed(fault, partition + " fails")));
        }
        return fault == null && !silent.contains(partition);
    }

    static JobTopology layoutOf(String instance) {
        return new JobTopology(instance, List.of(new JobTopology.Input("in", INPUT.topic(), 1, false)), List.of());
    }

    Ticker lead(Job job, JobTopology layout) {
        Ticker ticker = new Ticker(ports, Settings.DEFAULTS, TOPICS, job, null, List.of());
        // The loop's time of day stands still, so a clock that began later would be behind the others.
        ticker.lead().observe(nowMillis());
        ticker.follow(layout, Set.of());
        pass(250);
        return ticker;
    }

    Ticker lead() {
        return lead(JOB, layoutOf("this"));
    }

    long send(Partition partition) {
        return log.add(partition, null, new byte[1]);
    }

    void pass(long millis) {
        loop.runFor(Duration.ofMillis(millis).toNanos());
    }

    long nowMillis() {
        return Duration.ofNanos(loop.nanos()).toMillis();
    }

    /** How many changes it has, or -1 if it lacks the table. */
    static long changesIn(TableCut cut) {
        return cut.find(TABLE.topic(), TopicId.UNKNOWN)
                .map(table -> table.endOf(0))
                .orElse(-1L);
    }
}
