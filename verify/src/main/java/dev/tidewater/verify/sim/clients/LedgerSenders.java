package dev.tidewater.verify.sim.clients;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.OnFailure;
import dev.tidewater.engine.keyspace.Keys;
import dev.tidewater.engine.port.OutputRecords.Entry;
import dev.tidewater.verify.sim.cluster.Scenario;
import dev.tidewater.verify.sim.jobs.Ledger;
import dev.tidewater.verify.sim.jobs.LedgerEvent;
import dev.tidewater.verify.sim.jobs.LedgerOracle;
import dev.tidewater.verify.sim.jobs.LedgerOracle.History;
import dev.tidewater.verify.sim.jobs.LedgerOracle.Place;
import dev.tidewater.verify.sim.ports.SimKafka;
import dev.tidewater.verify.sim.ports.SimPartition;
import dev.tidewater.verify.sim.ports.SimTransaction;
import dev.tidewater.verify.sim.world.Dice;
import dev.tidewater.verify.sim.world.Situation;
import dev.tidewater.verify.sim.world.Timeline;
import dev.tidewater.verify.sim.world.World;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The {@link Ledger}'s senders. They write in bursts and lulls, to uneven keys, with gaps in the offsets and some rubbish. */
public final class LedgerSenders {
    /** Two keys with the same hash, which no split can part. */
    private static final List<String> COLLIDING_KEYS = findCollision();

    /** More than the engine reads, looks ahead at or applies in one go. */
    private static final int FLOOD_EVENTS = 6_000;

    private final World world;
    private final Dice dice;
    private final Scenario scenario;
    private final SimKafka kafka;
    private final LedgerOracle oracle;
    private final List<History> keys = new ArrayList<>();
    private int sent;
    private int hottest;
    private int quarterHours;
    private boolean quarterHourDue;
    private boolean floodDue;
    private boolean stopped;
    private boolean scatters = true;

    public LedgerSenders(World world, Scenario scenario, SimKafka kafka, LedgerOracle oracle) {
        this.world = world;
        this.dice = world.dice().fork();
        this.scenario = scenario;
        this.kafka = kafka;
        this.oracle = oracle;
        for (int i = 0; i < scenario.keys(); i++) {
            String key = i < COLLIDING_KEYS.size() ? COLLIDING_KEYS.get(i) : "k" + i;
            keys.add(oracle.declare(key, scenario.partitionOf(key)));
        }
    }

    private static List<String> findCollision() {
        Map<Integer, String> seen = new HashMap<>();
        for (int i = 0; ; i++) {
            String key = "twin" + i;
            String earlier = seen.put(Keys.hash(Codecs.STRING.encode(key)), key);
            if (earlier != null) {
                return List.of(earlier, key);
            }
        }
    }

    public void start() {
        trimSomeInputs();
        startSending();
    }

    /** So that their first offsets are not 0. A job that exists already would miss what is trimmed. */
    public void trimSomeInputs() {
        for (SimPartition partition : kafka.partitions(Ledger.INPUT)) {
            if (dice.chance(0.3)) {
                partition.produce(List.of(), 0, dice.between(1, 1_000_000));
                partition.trim(partition.extent().end());
            }
        }
    }

    public void startSending() {
        if (dice.chance(0.02)) {
            floodDue = true;
            world.timeline().after(dice.uniform(0, scenario.stormNanos()), this::floodIfDue);
        }
        sendBursts();
    }

    /** Unless they do, every result has its event's key: they send no rubbish, and no event that makes an entry in a book. */
    public void scatter(boolean wanted) {
        scatters = wanted;
    }

    private int nextId() {
        do {
            sent++;
        } while (!scatters && Ledger.makesAnEntry(sent));
        return sent;
    }

    private void floodIfDue() {
        if (floodDue) {
            floodDue = false;
            sendMany(FLOOD_EVENTS);
        }
    }

    public void sendMany(int events) {
        for (int i = 0; i < events; i++) {
            sendOne();
        }
    }

    private void sendBursts() {
        if (stopped) {
            return;
        }
        sendMany(dice.chance(0.03) ? dice.between(10, 100) : dice.between(1, 4));
        if (dice.chance(0.01)) {
            hottest = dice.below(keys.size());
        }
        long meanGap = 4 * scenario.stormNanos() / scenario.events();
        world.timeline().after(dice.uniform(0, dice.chance(0.005) ? Timeline.SECONDS : 2 * meanGap), this::sendBursts);
    }

    /** A storm that is cut short still gets its flood. */
    public void stop() {
        floodIfDue();
        stopped = true;
    }

    /** Has a move or a failover meet a new quarter hour, if the scenario has one left. */
    public void onMove() {
        if (quarterHourDue || quarterHours == scenario.quarterHours()) {
            return;
        }
        quarterHourDue = true;
        world.timeline().after(dice.spread(Timeline.MILLIS, 200 * Timeline.MILLIS), () -> {
            quarterHourDue = false;
            if (!stopped) {
                beginQuarterHour();
            }
        });
    }

    /** Every key reads a slot that it has never had, and then fills it. */
    private void beginQuarterHour() {
        world.coverage().reached(Situation.QUARTER_HOUR_IN_A_MOVE);
        int slot = scenario.slots() + 100 * ++quarterHours;
        keys.forEach(key -> send(key, new LedgerEvent(LedgerEvent.Kind.GET, nextId(), slot, 0)));
        keys.forEach(key -> send(key, new LedgerEvent(LedgerEvent.Kind.PUT, nextId(), slot, 8)));
    }

    History someKey() {
        return keys.get((hottest + dice.skewed(keys.size(), scenario.skew())) % keys.size());
    }

    /** Shows that every key's range still runs, and that it runs on the right state. */
    public void touchEveryKey() {
        keys.forEach(key -> send(key, new LedgerEvent(LedgerEvent.Kind.SCAN, nextId(), -2, scenario.slots())));
    }

    /** Sends what a producer that has seen the input grow would. The oracle expects it once the returned action has run. */
    public Runnable sendAfterGrowth(int partitions) {
        List<Runnable> expectations = new ArrayList<>();
        long now = world.timeline().wallMillis();
        for (History key : keys) {
            int partition = scenario.partitionOf(key.key(), partitions);
            if (partition != key.partition()) {
                LedgerEvent event = new LedgerEvent(LedgerEvent.Kind.COUNT, nextId(), 0, 0);
                Place place = new Place(partition, produce(partition, record(key, event)));
                expectations.add(() -> oracle.applyMoved(key, event, place, now));
            }
        }
        return () -> expectations.forEach(Runnable::run);
    }

    /** A bad record whose dead letter does not fit a topic with a low size limit. */
    public void sendLargeRubbish() {
        History key = someKey();
        Entry large = new Entry(Codecs.STRING.encode(key.key()), new byte[6_000], List.of());
        oracle.reject(new Place(key.partition(), produce(key.partition(), large)), large);
    }

    private void sendOne() {
        History key = someKey();
        LedgerEvent event = new LedgerEvent(
                dice.chance(0.1) ? LedgerEvent.Kind.FILL : dice.pick(scenario.kinds()),
                nextId(),
                dice.below(scenario.slots()) - 2,
                dice.skewed(40, 2));
        if (scatters && dice.chance(0.02)) {
            sendRubbish(key, record(key, event));
        } else {
            send(key, event);
        }
    }

    private void send(History key, LedgerEvent event) {
        Entry record = record(key, event);
        long offset = produce(key.partition(), record);
        boolean fails = event.kind() == LedgerEvent.Kind.THROW && scenario.onFailure() == OnFailure.DEAD_LETTER;
        if (fails || event.kind() == LedgerEvent.Kind.REJECT) {
            oracle.reject(new Place(key.partition(), offset), record);
        } else {
            oracle.apply(key, event, offset, world.timeline().wallMillis());
        }
    }

    private void sendRubbish(History key, Entry good) {
        int partition = key.partition();
        if (scenario.partitions() > 1 && dice.chance(0.3)) {
            int wrong = (partition + 1) % scenario.partitions();
            oracle.reject(new Place(wrong, produce(wrong, good)), good);
            return;
        }
        if (dice.chance(0.005)) {
            // Their dead letters do not fit in one batch.
            Entry large = new Entry(good.key(), new byte[400_000], List.of());
            for (int i = 0; i < 3; i++) {
                oracle.reject(new Place(partition, produce(partition, large)), large);
            }
        }
        Entry record = switch (dice.below(4)) {
            case 0 -> new Entry(null, good.value(), List.of());
            case 1 -> new Entry(new byte[] {(byte) 0xFF, (byte) sent}, good.value(), List.of());
            case 2 -> new Entry(good.key(), null, List.of());
            default -> new Entry(good.key(), new byte[dice.below(4)], List.of());
        };
        oracle.reject(new Place(partition, produce(partition, record)), record);
    }

    private long produce(int partition, Entry record) {
        if (dice.chance(0.003)) {
            precedeWithAnAbortedCopy(kafka.partitions(Ledger.INPUT).get(partition), record);
        }
        int gap = dice.chance(0.05) ? dice.between(1, 20) : 0;
        return kafka.partitions(Ledger.INPUT)
                .get(partition)
                .produce(List.of(record), world.timeline().wallMillis(), gap);
    }

    /** Until it is aborted, all that follows it in the partition is replicated and yet cannot be read. */
    private void precedeWithAnAbortedCopy(SimPartition partition, Entry record) {
        SimTransaction transaction = new SimTransaction(world, partition);
        transaction.send(record);
        world.timeline().after(dice.spread(Timeline.MILLIS, 2 * Timeline.SECONDS), transaction::abort);
    }

    private static Entry record(History key, LedgerEvent event) {
        return new Entry(Codecs.STRING.encode(key.key()), LedgerEvent.CODEC.encode(event), List.of());
    }
}
