package dev.tidewater.bench.load;

import dev.tidewater.bench.check.Answers;
import dev.tidewater.bench.check.Findings;
import dev.tidewater.bench.check.Ledger;
import dev.tidewater.bench.check.MeterKeys;
import dev.tidewater.bench.check.Timeline;
import dev.tidewater.bench.engine.BenchException;
import dev.tidewater.bench.engine.Credentials;
import dev.tidewater.bench.oracle.History;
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
 * One shard of the metering job's load, and the checking of its answers. Orders return at once and are carried out by the
 * lanes; {@link #idle} says when they are done. Rates and counts are those of the whole run, of which the shard sends
 * its part. One thread gives the orders, and the first shard's {@link Cue}s reach all the others.
 */
public final class Load implements Workload {
    private static final int HISTORY_WINDOW_SLOTS = 2_000_000;
    private static final int MAX_HISTORY_WINDOW = 100_000;
    private static final int BILLS_WINDOW = 500;

    /** A reading is a day late at most, and the watermark 25 hours behind. So after this leap it passes all that was sent before, and nothing since. */
    private static final Duration CLOSING_LEAP = Duration.ofDays(3);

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
    private final Optional<Cues> cues;
    private final Optional<AccountResults> accounts;
    private AtomicLong liveUntilMicros = new AtomicLong();
    private AtomicLong surgesUntilMicros = new AtomicLong();
    private volatile long firstLiveMicros = Long.MAX_VALUE;
    private volatile boolean ended;

    /** Connects and starts the threads; {@code keys} is where the engine answers reads, if it does. */
    public Load(LoadSpec spec, String bootstrap, Optional<URI> keys, Credentials credentials)
            throws InterruptedException {
        this.spec = spec;
        Kafka kafka = new Kafka(bootstrap, credentials);
        brokers = new Brokers(kafka);
        int partitionCount = brokers.partitionCount(Kafka.READINGS);
        partitions = IntStream.range(0, partitionCount)
                .filter(spec.shard()::has)
                .boxed()
                .toList();
        List<TopicPartition> own = Kafka.partitions(partitions, Kafka.READINGS, Kafka.USAGE, Kafka.NOTICES);
        if (brokers.endOffsets(own).values().stream().anyMatch(end -> end > 0)) {
            throw new BenchException(
                    "the job's topics at " + bootstrap + " have been used; the oracle needs a new job");
        }
        brokers.useSmallSegments(Kafka.READINGS, Kafka.USAGE, Kafka.NOTICES);
        addLanes(kafka, partitionCount);

        List<Ledger> ledgers = lanes.stream().map(lane -> lane.ledger).toList();
        accounts = spec.accounts()
                ? Optional.of(new AccountResults(spec.meters(), partitions, kafka, findings))
                : Optional.empty();
        accounts.ifPresent(results -> ledgers.forEach(ledger -> ledger.passReadingsTo(results.checker)));
        badRecords = new BadRecords(spec, partitionCount, ledgers, kafka, findings);
        reads = keys.map(uri -> new HttpReads(uri, ledgers, credentials));
        if (spec.imported()) {
            ledgers.forEach(ledger -> ledger.expectImported(spec.freshDays()));
        }
        housekeeping = new Housekeeping(
                brokers, own, lanes, badRecords.rejects, spec.shard().leads());
        cues = spec.shard().count() == 1 ? Optional.empty() : Optional.of(new Cues(kafka, brokers, this::hear));
        startThreads();
    }

    @Override
    public String inputTopic() {
        return Kafka.READINGS;
    }

    @Override
    public String outputTopic() {
        return Kafka.USAGE;
    }

    @Override
    public Findings findings() {
        return findings;
    }

    @Override
    public List<Timeline> timelines() {
        return lanes.stream().map(lane -> lane.ledger.timeline()).toList();
    }

    @Override
    public long brokerBytes() {
        return housekeeping.bytesWritten();
    }

    @Override
    public long takeSlowestReadMillis() {
        return reads.map(HttpReads::takeSlowestMillis).orElse(0L);
    }

    @Override
    public long sendHistory() {
        int days = spec.history().days();
        int firstDay = spec.imported() ? spec.freshDays() : 0;
        int slotsEach = Math.clamp(spec.historySlots(), 1, History.DAY_SLOTS);
        int window = Math.min(MAX_HISTORY_WINDOW, HISTORY_WINDOW_SLOTS / slotsEach);
        lanes.forEach(lane ->
                lane.add(new Feed(window(lane, window), lane.sources.history(firstDay, spec.freshDays(), days))));
        return lanes.stream()
                .mapToLong(lane -> (long) lane.ledger.size() * (days - firstDay))
                .sum();
    }

    @Override
    public void give(Cue cue) throws InterruptedException {
        act(cue);
        if (cues.isPresent() && (spec.shard().leads() || cue instanceof Cue.Ready)) {
            cues.get().give(cue);
        }
    }

    @Override
    public void growInput(int count) throws InterruptedException {
        brokers.grow(Kafka.READINGS, count);
    }

    @Override
    public int shardsBefore(Cue.Milestone milestone) {
        return cues.map(heard -> spec.shard().count() - heard.shardsAt(milestone))
                .orElse(0);
    }

    @Override
    public boolean hasEnded() {
        return ended;
    }

    @Override
    public long firstLiveSecond() {
        return firstLiveMicros / Timeline.MICROS_PER_SECOND;
    }

    /** Bills so many meters, as fast as results come back. A bill reads all of a meter's state. */
    @Override
    public void bill(int meters) {
        lanes.forEach(lane ->
                lane.add(new Feed(window(lane, BILLS_WINDOW), lane.sources.sweep(part(lane, meters), true))));
    }

    @Override
    public void closeWindows() {
        accounts.ifPresent(results -> {
            results.checker.expectHoursBefore(clock.millisAt(WallClock.micros()) + 1);
            clock.leap(CLOSING_LEAP);
            lanes.forEach(lane -> lane.add(
                    new Feed(window(lane, MAX_HISTORY_WINDOW), lane.sources.sweep(lane.ledger.size(), false))));
        });
    }

    @Override
    public boolean idle() {
        return lanes.stream().noneMatch(Lane::sending)
                && answered() == sent()
                && badRecords.rejects.unanswered().isEmpty()
                && accounts.stream().allMatch(results -> results.checker.hasAllHours());
    }

    @Override
    public BooleanSupplier outputsChecked() throws InterruptedException {
        Map<TopicPartition, Long> ends = brokers.endOffsets(Kafka.partitions(partitions, Kafka.USAGE, Kafka.NOTICES));
        if (accounts.isEmpty()) {
            return () -> checkedUpTo(lanes, ends);
        }
        Map<TopicPartition, Long> laterEnds = brokers.endOffsets(accounts.get().partitions);
        return () -> checkedUpTo(lanes, ends) && reaches(accounts.get().checkedOffsets(), laterEnds);
    }

    @Override
    public void requireHealthy() {
        threads.requireHealthy();
    }

    @Override
    public Answers finish() throws InterruptedException {
        threads.stop();
        for (Lane lane : lanes) {
            lane.close();
            lane.ledger.settle();
        }
        badRecords.close();
        badRecords.rejects.settle();
        accounts.ifPresent(AccountResults::close);
        reads.ifPresent(HttpReads::close);
        cues.ifPresent(Cues::close);
        brokers.close();
        return new Answers(
                sent(),
                badRecords.rejects.count(),
                reads.map(HttpReads::answered).orElse(0L),
                reads.map(HttpReads::failed).orElse(0L),
                findings.count(),
                findings.missing(),
                findings.examples());
    }

    static boolean checkedUpTo(List<Lane> lanes, Map<TopicPartition, Long> offsets) {
        Map<TopicPartition, Long> checked = new HashMap<>();
        lanes.forEach(lane -> checked.putAll(lane.checkedOffsets()));
        return reaches(checked, offsets);
    }

    private static boolean reaches(Map<TopicPartition, Long> checked, Map<TopicPartition, Long> offsets) {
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
        accounts.ifPresent(results -> threads.repeat("accounts", results::step));
        threads.repeat("housekeeping", housekeeping::step);
        reads.ifPresent(reader -> threads.repeat("http-reads", reader::step));
        cues.ifPresent(heard -> threads.repeat("cues", heard::step));
    }

    private void hear(Cue cue) {
        if (!spec.shard().leads()) {
            act(cue);
        }
    }

    private void act(Cue cue) {
        switch (cue) {
            case Cue.StartClock(long micros) -> {
                clock.startAt(micros);
                firstLiveMicros = micros;
            }
            case Cue.QuarterHour(long micros) -> clock.beginQuarterHourAt(micros);
            case Cue.FastClock(long startMicros, int speed) -> clock.runAt(speed, startMicros);
            case Cue.Live(long startMicros, double rate) ->
                replaceLive(startMicros, lane -> Feed.Pace.scheduled(startMicros, at -> rate * lane.draw.share(at)));
            case Cue.Backlog(long events) ->
                replaceLive(
                        WallClock.micros(),
                        lane -> window(lane, events / spec.shard().count()));
            case Cue.Sweep sweep -> lanes.forEach(lane -> sweep(lane, sweep));
            case Cue.Surges surges -> startSurges(surges);
            case Cue.Redraw(String traffic) -> redraw(Traffic.parse(traffic));
            case Cue.Calm _ -> {
                stopSurges();
                redraw(spec.traffic());
                clock.runAt(1, WallClock.micros());
            }
            case Cue.Spread(int count, long startMicros, long apartMicros) -> {
                for (int i = 0; i < lanes.size(); i++) {
                    lanes.get(i).spreadOver(count, startMicros + i * apartMicros);
                }
            }
            case Cue.Stop _ -> stopLive();
            case Cue.End _ -> {
                stopLive();
                ended = true;
            }
            case Cue.Ready _ -> {}
        }
    }

    private void redraw(Traffic traffic) {
        lanes.forEach(lane -> lane.draw = Draw.of(spec, traffic, lane.ledger));
    }

    private void startSurges(Cue.Surges cue) {
        stopSurges();
        AtomicLong until = new AtomicLong(Long.MAX_VALUE);
        surgesUntilMicros = until;
        for (Lane lane : lanes) {
            double rate = cue.metersPerSecond() * lane.ledger.size() / spec.meters();
            lane.add(new Feed(
                    Feed.Pace.scheduled(cue.startMicros(), _ -> rate, cue.surge().events),
                    lane.sources.surges(cue.surge(), at -> at < until.get())));
        }
    }

    private void stopSurges() {
        surgesUntilMicros.accumulateAndGet(WallClock.micros(), Math::min);
    }

    private void stopLive() {
        stopSurges();
        liveUntilMicros.accumulateAndGet(WallClock.micros(), Math::min);
        badRecords.sending(false);
    }

    private void sweep(Lane lane, Cue.Sweep sweep) {
        int count = part(lane, sweep.meters());
        double rate = count * 1000.0 / Math.max(1, sweep.lengthMillis());
        lane.add(new Feed(
                Feed.Pace.scheduled(sweep.startMicros(), _ -> rate), lane.sources.sweep(count, sweep.bills())));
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
