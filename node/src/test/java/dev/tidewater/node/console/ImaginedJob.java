package dev.tidewater.node.console;

import dev.tidewater.engine.keyspace.Epoch;
import dev.tidewater.engine.keyspace.Range;
import dev.tidewater.engine.keyspace.StageIds;
import dev.tidewater.engine.keyspace.Term;
import dev.tidewater.engine.port.Address;
import dev.tidewater.engine.protocol.Counters;
import dev.tidewater.engine.protocol.JobStatus;
import dev.tidewater.engine.protocol.Observation;
import dev.tidewater.engine.protocol.RangeStatus;
import dev.tidewater.engine.protocol.Readiness;
import dev.tidewater.engine.protocol.TermCounters;
import dev.tidewater.engine.protocol.Vitals;
import dev.tidewater.engine.protocol.WorkerInfo;
import dev.tidewater.engine.protocol.problem.CallProblem;
import dev.tidewater.engine.protocol.problem.Problem;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.stream.LongStream;

/**
 * What a leader might observe in the middle of a grow by 60%, for sizes and troubles that a test cannot run.
 *
 * @param landed about how much of each moving range has landed
 * @param trouble if there is any, it is a hot key, a rejected key, the reason for that, and why the first range is blocked;
 *     and the job has event time, with one late event on each worker
 */
record ImaginedJob(int workers, int rangesEach, double landed, Optional<String> trouble) {
    private static final long RANGE_BYTES = 1L << 30;
    private static final long PLAN_AGE_MILLIS = 40_000;
    private static final Duration WATERMARK_LAG = Duration.ofMinutes(7);

    Observation observe(Duration samples) {
        long now = System.currentTimeMillis();
        SplittableRandom random = new SplittableRandom(1);
        int oldWorkers = workers * 5 / 8;
        List<JobStatus.Worker> all = new ArrayList<>();
        List<Observation.Move> moves = new ArrayList<>();
        List<Observation.Pace> paces = new ArrayList<>();
        for (int worker = 0; worker < workers; worker++) {
            List<RangeStatus> ranges = new ArrayList<>();
            for (int partition = worker * rangesEach; ranges.size() < rangesEach; partition++) {
                long bytesLeft =
                        worker < oldWorkers ? 0 : (long) (RANGE_BYTES * (1 - landed * random.nextDouble(0.8, 1.2)));
                ranges.add(range(partition, (long) (750 * Math.exp(random.nextGaussian(0, 0.35))), bytesLeft));
                if (bytesLeft > 0) {
                    String from = oldWorkers == 0 ? "" : "w" + (1 + moves.size() % oldWorkers);
                    moves.add(new Observation.Move(new Epoch(partition), from, RANGE_BYTES, RANGE_BYTES - bytesLeft));
                }
            }
            WorkerInfo info = new WorkerInfo("w" + (worker + 1), new Address("host:1"), "", 1, "");
            all.add(new JobStatus.Worker(
                    info, new Term(worker), JobStatus.Role.ACTIVE, Readiness.WARM, ranges, counters()));
            long rate = ranges.stream().mapToLong(RangeStatus::eventsPerSecond).sum();
            paces.add(new Observation.Pace(new Term(worker), rate, 0, random.nextLong(30, 90)));
        }
        Optional<byte[]> key = trouble.map(text -> text.getBytes(StandardCharsets.UTF_8));
        return new Observation(
                now,
                status(now, all, moves),
                moves,
                paces,
                key.stream()
                        .map(bytes -> new Vitals.HotKey(Range.whole(0), bytes, 900))
                        .toList(),
                key.stream()
                        .map(bytes -> new Vitals.Reject(now, Range.whole(0), 7, bytes, trouble.orElseThrow()))
                        .toList(),
                seconds(now / 1000, Math.min(900, samples.toSeconds())),
                List.of(),
                List.of(new Observation.StagePace("in", 3000, 900_000, 420_000, 25, 60)));
    }

    private Counters counters() {
        TermCounters tally = new TermCounters();
        trouble.ifPresent(_ -> tally.countLate("in"));
        return tally.toCounters(0, 0, 0);
    }

    private RangeStatus range(int partition, long rate, long bytesLeft) {
        return new RangeStatus(
                Range.whole(partition),
                new Epoch(partition),
                bytesLeft > 0 ? RangeStatus.Phase.LANDING : RangeStatus.Phase.SETTLED,
                0,
                0,
                trouble.map(_ -> System.currentTimeMillis() - WATERMARK_LAG.toMillis()),
                List.of(rate),
                RANGE_BYTES,
                bytesLeft,
                problem().filter(_ -> partition == 0));
    }

    private Optional<Problem> problem() {
        return trouble.map(text -> CallProblem.RECORD_BLOCKED.of("in-0", text));
    }

    private JobStatus status(long now, List<JobStatus.Worker> all, List<Observation.Move> moves) {
        long bytesLanded =
                moves.stream().mapToLong(Observation.Move::bytesLanded).sum();
        long bytesLeft = moves.size() * RANGE_BYTES - bytesLanded;
        JobStatus.Plan plan = new JobStatus.Plan(
                2,
                "rescale to " + workers,
                now - PLAN_AGE_MILLIS,
                false,
                moves.size(),
                bytesLeft,
                moves.size(),
                bytesLanded);
        return new JobStatus(
                "imagined",
                new Address("host:0"),
                List.of(new JobStatus.Stage(
                        "in", "in", new StageIds(0, workers * rangesEach, List.of()), trouble.isPresent(), List.of())),
                workers,
                new JobStatus.Capacity("by hand", workers, Optional.empty()),
                true,
                plan,
                all,
                problem().stream().toList(),
                List.of(),
                List.of(),
                List.of(),
                Optional.empty(),
                List.of(),
                Optional.empty(),
                List.of());
    }

    private List<Observation.Sample> seconds(long nowSeconds, long count) {
        return LongStream.rangeClosed(nowSeconds - count, nowSeconds)
                .mapToObj(second -> new Observation.Sample(
                        second * 1000,
                        workers,
                        800L * workers * rangesEach,
                        20_000_000L * workers,
                        second % 7,
                        0,
                        25,
                        60,
                        Optional.of(new Observation.EndToEnd(3000, 130, 210))))
                .toList();
    }
}
