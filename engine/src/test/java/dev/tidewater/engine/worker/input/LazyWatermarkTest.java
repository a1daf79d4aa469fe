package dev.tidewater.engine.worker.input;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.EventTime;
import dev.tidewater.engine.keyspace.Epoch;
import dev.tidewater.engine.keyspace.Range;
import dev.tidewater.engine.keyspace.Slice;
import dev.tidewater.engine.port.Records;
import dev.tidewater.engine.storage.checkpoint.Checkpoint;
import dev.tidewater.engine.time.BoundedLateness;
import dev.tidewater.engine.time.FutureRecords;
import dev.tidewater.engine.time.JobClock;
import dev.tidewater.engine.time.UsedTimes;
import dev.tidewater.engine.time.WatermarkRule;
import dev.tidewater.engine.worker.migration.ManualLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Holds a range's lazy watermark to the eager rule, which runs the function on every record in turn. */
class LazyWatermarkTest {
    private static final long NONE = WatermarkRule.NONE;

    /** Is added to what a first record proposes. */
    private static final long PROPOSED = NONE + (1L << 60);

    private static final long PROPOSED_AGAIN = NONE + (1L << 61);
    private static final long RECORDS_SPAN = 1L << 50;

    private static final Range RANGE = new Range(0, new Slice(0, 1));
    private static final int RECORDS = 400;

    private record Event(long millis, boolean accepted, boolean own) {}

    /** One range's reading of one log. */
    private static final class Reader {
        final List<Event> log;
        final InputQueue queue;
        final UsedTimes used = new UsedTimes(0);
        final List<Long> dryCalls = new ArrayList<>();

        Reader(List<Event> log, EventTime<?> time) {
            this.log = log;
            this.queue = new InputQueue(RANGE, 0, null, () -> 0);
            JobClock clock = new JobClock(new ManualLoop(), () -> 0, () -> false, () -> 0, () -> 0, false);
            BoundedLateness rule = new BoundedLateness(
                    time,
                    (records, index) -> log.get((int) records.offsets()[index]).millis(),
                    (records, index) -> dryCall(records.offsets()[index]),
                    true,
                    new FutureRecords(time, clock, () -> 0, "", (_, _) -> false),
                    null,
                    used);
            queue.start(Checkpoint.empty(new Epoch(1), RANGE, 0), Optional.of(rule));
        }

        long dryCall(long offset) {
            dryCalls.add(offset);
            Event event = log.get((int) offset);
            return event.accepted() ? event.millis() : NONE;
        }

        void read(int count) {
            long from = queue.readOffset();
            long until = Math.min(log.size(), from + count);
            long[] offsets = LongStream.range(from, until).toArray();
            int[] hashes = LongStream.of(offsets)
                    .mapToInt(offset -> log.get((int) offset).own() ? 0 : 1)
                    .toArray();
            int[] zeros = new int[offsets.length];
            Records records = new Records(
                    offsets.length,
                    new byte[0],
                    offsets,
                    new long[offsets.length],
                    zeros,
                    zeros,
                    zeros,
                    zeros,
                    until,
                    log.size());
            queue.offer(new InputBatch(0, 1, 0, 0, 0, from, from, records, hashes, 0));
        }

        void process() {
            if (log.get((int) queue.position()).accepted()) {
                queue.onHeadAccepted();
            }
            queue.removeHead();
        }
    }

    @Test
    void everyAnswerIsThatOfTheEagerRuleWhateverIsAskedAndWhen() {
        for (int seed = 0; seed < 2_000; seed++) {
            Random random = new Random(seed);
            List<Event> log = randomLog(random);
            EventTime<?> time = randomTime(random);
            long[] expected = eager(log, time);
            Reader reader = new Reader(log, time);
            double curiosity = Math.pow(random.nextDouble(), 3);
            while (reader.queue.position() < log.size()) {
                if (reader.queue.isEmpty() || random.nextInt(20) == 0) {
                    reader.read(1 + random.nextInt(150));
                } else {
                    reader.process();
                }
                if (random.nextDouble() < curiosity) {
                    ask(reader.queue, log, expected, random, "seed " + seed);
                }
            }
            assertThat(reader.queue.watermark()).as("seed %d", seed).isEqualTo(expected[log.size()]);
            assertThat(reader.dryCalls).as("seed %d", seed).doesNotHaveDuplicates();
        }
    }

    @Test
    void noCommitWouldHaveDifferedWithoutTheTimesThatARangeCallsUnused() {
        for (int seed = 0; seed < 500; seed++) {
            Random random = new Random(seed);
            List<Event> log = randomLog(random);
            EventTime<?> time = randomTime(random);
            Reader reader = new Reader(log, time);
            Map<Integer, Long> commits = new TreeMap<>();
            reader.read(RECORDS);
            while (!reader.queue.isEmpty()) {
                reader.process();
                if (random.nextInt(10) == 0) {
                    commits.put((int) reader.queue.position(), reader.queue.watermark());
                }
            }

            List<Event> onlyUsed = IntStream.range(0, RECORDS)
                    .mapToObj(offset -> new Event(log.get(offset).millis(), reader.used.mayInclude(offset), false))
                    .toList();
            long[] expected = eager(onlyUsed, time);
            assertThat(commits)
                    .as("seed %d", seed)
                    .allSatisfy((offset, watermark) -> assertThat(watermark).isEqualTo(expected[offset]));
        }
    }

    @Test
    void aRangeThatSharesItsPartitionMakesOneDryCallInSixtyFour() {
        Reader reader = new Reader(rising(6_400, 3), EventTime.of(_ -> 0, Duration.ofSeconds(5)));

        reader.read(6_400);
        while (!reader.queue.isEmpty()) {
            reader.process();
        }

        assertThat(reader.dryCalls).hasSizeBetween(1, 100);
    }

    @Test
    void aRangeThatHasItsPartitionToItselfAndKeepsUpMakesNone() {
        Reader reader = new Reader(rising(100, 1), EventTime.of(_ -> 0, Duration.ZERO));

        for (int offset = 0; offset < 100; offset++) {
            reader.read(1);
            reader.process();
            assertThat(reader.queue.watermark()).isEqualTo(2L * offset - 1);
        }

        assertThat(reader.dryCalls).isEmpty();
    }

    /** The watermark before each offset. */
    private static long[] eager(List<Event> log, EventTime<?> time) {
        long[] before = new long[log.size() + 1];
        before[0] = NONE;
        for (int i = 0; i < log.size(); i++) {
            long next = log.get(i).accepted()
                    ? log.get(i).millis() - time.lateness().toMillis() - 1
                    : NONE;
            if (time.maxStep() != null && next != NONE) {
                long step = time.maxStep().toMillis();
                if (before[i] == NONE) {
                    next += PROPOSED;
                } else if (before[i] < PROPOSED + RECORDS_SPAN) {
                    long first = before[i] - PROPOSED;
                    next = Math.max(first, next) + (Math.abs(first - next) > step ? PROPOSED_AGAIN : 0);
                } else if (before[i] < PROPOSED_AGAIN + RECORDS_SPAN) {
                    long later = before[i] - PROPOSED_AGAIN;
                    next = Math.min(Math.max(later, next), Math.min(later, next) + step);
                } else {
                    next = Math.min(next, before[i] + step);
                }
            }
            before[i + 1] = Math.max(before[i], next);
        }
        return before;
    }

    private static void ask(InputQueue queue, List<Event> log, long[] expected, Random random, String run) {
        int at = (int) queue.position();
        int read = (int) queue.readOffset();
        long millis = log.get(Math.min(at, RECORDS - 1)).millis() + random.nextInt(-40, 40);
        switch (random.nextInt(6)) {
            case 0 -> assertThat(queue.watermark()).as(run).isEqualTo(expected[at]);
            case 1 -> {
                assertThat(expected[at])
                        .as(run)
                        .isBetween(
                                queue.lazyWatermark().atLeast(),
                                queue.lazyWatermark().atMost());
                assertThat(queue.lazyWatermark().hasReached(millis)).as(run).isEqualTo(millis <= expected[at]);
            }
            case 2 -> assertThat(queue.readWatermark()).as(run).isEqualTo(expected[read]);
            case 3 ->
                assertThat(!queue.isEmpty() && queue.headRaisesWatermark())
                        .as(run)
                        .isEqualTo(!queue.isEmpty() && expected[at + 1] > expected[at]);
            case 4 ->
                queue.lookAhead(RangeInput.Seeker.CALLS, _ -> true, (batch, index, _, before, _) -> {
                    int offset = (int) batch.records().offsets()[index];
                    long own = log.get(offset).millis();
                    assertThat(before.hasReached(own)).as(run).isEqualTo(own <= expected[offset]);
                    return random.nextInt(8) > 0;
                });
            default -> {
                long first = IntStream.range(at, read)
                        .filter(offset -> log.get(offset).own() && expected[offset] >= millis)
                        .mapToLong(offset -> expected[offset])
                        .findFirst()
                        .orElse(expected[read]);
                assertThat(queue.watermarkReaching(millis)).as(run).isEqualTo(first);
            }
        }
    }

    private static EventTime<?> randomTime(Random random) {
        EventTime<?> time = EventTime.of(_ -> 0, Duration.ofMillis(random.nextInt(30)));
        return random.nextBoolean() ? time : time.steppingAtMost(Duration.ofMillis(1 + random.nextInt(100)));
    }

    private static List<Event> randomLog(Random random) {
        int disorder = 1 + random.nextInt(60);
        int ranges = 1 + random.nextInt(12);
        double rejected = Math.pow(random.nextDouble(), 2);
        return IntStream.range(0, RECORDS)
                .mapToObj(offset -> new Event(
                        offset - random.nextInt(disorder) + (random.nextInt(100) == 0 ? random.nextLong(200) : 0),
                        random.nextDouble() >= rejected,
                        random.nextInt(ranges) == 0))
                .toList();
    }

    private static List<Event> rising(int records, int ranges) {
        return IntStream.range(0, records)
                .mapToObj(offset -> new Event(2L * offset, true, offset % ranges == 0))
                .toList();
    }
}
