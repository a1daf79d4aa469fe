package dev.tidewater.bench.load;

import dev.tidewater.bench.check.Answers;
import dev.tidewater.bench.check.Findings;
import dev.tidewater.bench.check.Ledger;
import dev.tidewater.bench.check.MeterKeys;
import dev.tidewater.bench.check.Timeline;
import dev.tidewater.bench.engine.BenchException;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.apache.kafka.common.TopicPartition;

/**
 * One shard of the main job's load, and the checking of its answers. Orders return at once and are carried out by the
 * lanes; {@link #idle} says when they are done. Rates and counts are those of the whole run, of which the shard sends
 * its part. One thread gives the orders.
 */
public final class Load {
    private static final int HISTORY_WINDOW = 20_000;
    private static final int BILLS_WINDOW = 500;

    private final LoadSpec spec;
    private final Brokers brokers;
    private final List<Integer> partitions;
    private final List<Lane> lanes = new ArrayList<>();
    private final MeterClock clock = new MeterClock();
    private final Findings findings = new Findings();
    private final Threads threads = new Threads();
    private final BadRecords badRecords;
    private final Optional<HttpReads> reads;
    private final Housekeeping housekeeping;
    private AtomicLong liveUntilMicros = new AtomicLong();

    /** Connects and starts the threads; {@code keys} is where the engine answers reads, if it does. */
    public Load(LoadSpec spec, String bootstrap, Optional<URI> keys) throws InterruptedException {
        this.spec = spec;
        Kafka kafka = new Kafka(bootstrap);
        brokers = new Brokers(kafka);
        int partitionCount = brokers.partitionCount();
        partitions = IntStream.range(0, partitionCount)
                .filter(spec.shard()::has)
                .boxed()
                .toList();
        List<TopicPartition> own = Kafka.partitions(partitions, Kafka.READINGS, Kafka.USAGE, Kafka.NOTICES);
        if (brokers.endOffsets(own).values().stream().anyMatch(end -> end > 0)) {
            throw new BenchException(
                    "the job's topics at " + bootstrap + " have been used; the oracle needs a new job");
        }
        brokers.useSmallSegments(Kafka.READINGS, Kafka.USAGE);
        addLanes(kafka, partitionCount);

        List<Ledger> ledgers = lanes.stream().map(lane -> lane.ledger).toList();
        badRecords = new BadRecords(spec, partitionCount, ledgers, kafka, findings);
        reads = keys.map(uri -> new HttpReads(uri, ledgers));
        housekeeping = new Housekeeping(brokers, own, lanes, badRecords.rejects);
        startThreads();
    }

    public MeterClock clock() {
        return clock;
    }

    public Findings findings() {
        return findings;
    }

    public List<Timeline> timelines() {
        return lanes.stream().map(lane -> lane.ledger.timeline()).toList();
    }

    public long sent() {
        return timelines().stream().mapToLong(Timeline::sent).sum();
    }

    public long answered() {
        return timelines().stream().mapToLong(Timeline::answered).sum();
    }

    /** All that the brokers have stored so far, one replica of it, to within a second. */
    public long brokerBytes() {
        return housekeeping.bytesWritten();
    }

    /** Sends every meter's history as fast as its results come back, and returns how many events that takes. */
    public long sendHistory() {
        int days = spec.history().days();
        lanes.forEach(lane -> lane.add(new Feed(window(lane, HISTORY_WINDOW), lane.sources.history(days))));
        return lanes.stream()
                .mapToLong(lane -> (long) lane.ledger.size() * days)
                .sum();
    }

    /** From this moment, which must not be past, live traffic is open loop at this rate. */
    public void sendLive(long startMicros, double eventsPerSecond) {
        replaceLive(startMicros, lane -> Feed.Pace.scheduled(startMicros, at -> eventsPerSecond * lane.draw.share(at)));
    }

    /** From now on, live traffic comes as fast as it takes to keep this many events unanswered. */
    public void keepBacklog(long events) {
        replaceLive(WallClock.micros(), lane -> window(lane, events));
    }

    public void stopLive() {
        liveUntilMicros.set(WallClock.micros());
        badRecords.sending(false);
    }

    /** On top of the live traffic, sends one bill or reading each to so many meters, evenly over this time. */
    public void sweep(int meters, boolean bills, long startMicros, Duration length) {
        for (Lane lane : lanes) {
            int count = part(lane, meters);
            double rate = count * 1000.0 / Math.max(1, length.toMillis());
            lane.add(new Feed(Feed.Pace.scheduled(startMicros, _ -> rate), lane.sources.sweep(count, bills)));
        }
    }

    /** Bills so many meters, as fast as results come back. A bill reads all of a meter's state. */
    public void bill(int meters) {
        lanes.forEach(lane ->
                lane.add(new Feed(window(lane, BILLS_WINDOW), lane.sources.sweep(part(lane, meters), true))));
    }

    /** Whether everything has been sent and answered. */
    public boolean idle() {
        return lanes.stream().noneMatch(Lane::sending)
                && answered() == sent()
                && badRecords.rejects.unanswered().isEmpty();
    }

    /** A condition that holds once all that is in the output topics now has been checked. */
    public BooleanSupplier outputsChecked() throws InterruptedException {
        Map<TopicPartition, Long> ends = brokers.endOffsets(Kafka.partitions(partitions, Kafka.USAGE, Kafka.NOTICES));
        return () -> checkedUpTo(lanes, ends);
    }

    /** Throws if a sender or a receiver has failed. */
    public void requireHealthy() {
        threads.requireHealthy();
    }

    /** Stops, counts whatever is still unanswered as wrong, and gives the verdict. Call it once. */
    public Answers finish() throws InterruptedException {
        threads.stop();
        for (Lane lane : lanes) {
            lane.close();
            lane.ledger.settle();
        }
        badRecords.close();
        badRecords.rejects.settle();
        reads.ifPresent(HttpReads::close);
        brokers.close();
        return new Answers(
                sent(),
                badRecords.rejects.count(),
                reads.map(HttpReads::answered).orElse(0L),
                reads.map(HttpReads::failed).orElse(0L),
                findings.count(),
                findings.examples());
    }

    static boolean checkedUpTo(List<Lane> lanes, Map<TopicPartition, Long> offsets) {
        Map<TopicPartition, Long> checked = new HashMap<>();
        lanes.forEach(lane -> checked.putAll(lane.checkedOffsets()));
        return offsets.entrySet().stream()
                .filter(end -> !end.getKey().topic().equals(Kafka.READINGS))
                .allMatch(end -> checked.getOrDefault(end.getKey(), 0L) >= end.getValue());
    }

    private void addLanes(Kafka kafka, int partitionCount) {
        int laneCount = Math.min(spec.lanes(), partitions.size());
        for (int lane = 0; lane < laneCount; lane++) {
            Shard part = new Shard(
                    spec.shard().index() + lane * spec.shard().count(),
                    laneCount * spec.shard().count());
            int[] meters = IntStream.range(0, spec.meters())
                    .parallel()
                    .filter(meter -> part.has(MeterKeys.partition(meter, partitionCount)))
                    .toArray();
            if (meters.length > 0) {
                Ledger ledger = new Ledger(meters, partitionCount, spec.history(), findings);
                lanes.add(
                        new Lane(spec, partitions.stream().filter(part::has).toList(), ledger, clock, kafka, threads));
            }
        }
        if (lanes.isEmpty()) {
            throw new BenchException("this shard has no meters; use fewer shards, or more partitions or meters");
        }
    }

    private void startThreads() {
        for (int i = 0; i < lanes.size(); i++) {
            threads.repeat("sender-" + i, lanes.get(i)::sendStep);
            threads.repeat("receiver-" + i, lanes.get(i)::receiveStep);
        }
        threads.repeat("bad-records", badRecords::step);
        threads.repeat("housekeeping", housekeeping::step);
        reads.ifPresent(reader -> threads.repeat("http-reads", reader::step));
    }

    private void replaceLive(long startMicros, Function<Lane, Feed.Pace> pace) {
        liveUntilMicros.accumulateAndGet(startMicros, Math::min);
        AtomicLong until = new AtomicLong(Long.MAX_VALUE);
        liveUntilMicros = until;
        lanes.forEach(lane -> lane.add(new Feed(pace.apply(lane), lane.sources.live(at -> at < until.get()))));
        badRecords.sending(true);
    }

    private Feed.Pace window(Lane lane, long events) {
        return Feed.Pace.windowed(lane.ledger.timeline(), Math.ceilDiv(events, lanes.size()));
    }

    private int part(Lane lane, int meters) {
        return (int) Math.ceilDiv((long) Math.min(meters, spec.meters()) * lane.ledger.size(), spec.meters());
    }
}
