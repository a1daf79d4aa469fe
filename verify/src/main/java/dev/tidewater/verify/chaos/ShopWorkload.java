package dev.tidewater.verify.chaos;

import static dev.tidewater.verify.chaos.record.Entry.Goal.Kind.CONVERGENCE;
import static java.util.stream.Collectors.toMap;

import dev.tidewater.verify.chaos.check.shop.Saved;
import dev.tidewater.verify.chaos.clients.Follower;
import dev.tidewater.verify.chaos.clients.Headway;
import dev.tidewater.verify.chaos.clients.Routine;
import dev.tidewater.verify.chaos.clients.Saver;
import dev.tidewater.verify.chaos.clients.ShopConsumer;
import dev.tidewater.verify.chaos.clients.ShopSender;
import dev.tidewater.verify.chaos.clients.ShopTraffic;
import dev.tidewater.verify.chaos.clients.StateReaders;
import dev.tidewater.verify.chaos.cluster.Cluster;
import dev.tidewater.verify.chaos.record.Entry;
import dev.tidewater.verify.chaos.shop.ShopJob;
import java.io.IOException;
import java.net.URISyntaxException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.apache.kafka.common.TopicPartition;

/** The clients of {@link ShopJob}, one of which takes savepoints. At the end the watermark leaps past every timer. */
final class ShopWorkload implements Workload {
    /** Of the first job and of those that follow it. */
    static final List<String> TOPICS = Stream.of(
                    ShopConsumer.INPUTS, ShopConsumer.outputsOf(0), ShopConsumer.outputsOf(1))
            .flatMap(List::stream)
            .toList();

    /** For a customer, and for each event of the last half minute, which may have a timer or wait in a join. */
    private static final long BYTES_EACH = 100;

    private final Setting setting;
    private final ShopTraffic traffic;
    private final ShopSender sender;
    private final StateReaders readers;
    private final Saver saver;
    private ShopConsumer consumer;
    private Saved start = Saved.NOTHING;

    ShopWorkload(Setting setting) {
        this.setting = setting;
        traffic = new ShopTraffic(setting.options().meters, setting.options().partitions);
        sender = new ShopSender(
                setting.kafka(), setting.numbering(), traffic, setting.random().split(), setting.recorder());
        consumer = new ShopConsumer(setting.kafka(), setting.numbering(), traffic, setting.recorder());
        readers = new StateReaders(setting.api(), traffic, setting.random().split(), setting.recorder());
        saver = new Saver(setting.api(), setting.random().split(), setting.recorder());
    }

    /** The options that make a node run this version of the first job. */
    static List<String> job(int version) {
        return job(version, 0);
    }

    @Override
    public long stateBytes() {
        return BYTES_EACH * (traffic.customers() + 30L * setting.options().rate);
    }

    @Override
    public Follower follower() {
        return consumer.follower();
    }

    @Override
    public Headway headway() {
        return consumer.headway();
    }

    @Override
    public List<String> inputs() {
        return ShopConsumer.INPUTS;
    }

    @Override
    public List<String> outputs() {
        return ShopConsumer.outputsOf(0);
    }

    @Override
    public int filingOf(TopicPartition input) {
        return traffic.filingOf(input.topic(), input.partition());
    }

    /** What comes after the latest savepoint stays, for the job that will start from one. */
    @Override
    public Map<TopicPartition, Long> dispensableInput() {
        Saved saved = saver.giveUpEarlier()
                .map(export -> new Saved(export.id(), export.lines()))
                .orElse(Saved.NOTHING);
        return Follower.partitionsOf(inputs(), 0, traffic.partitions()).stream()
                .collect(toMap(input -> input, input -> saved.startOf(input.topic(), input.partition())));
    }

    @Override
    public long tightQuota() {
        return 200L * setting.options().rate;
    }

    @Override
    public void sendHugeBadRecord() {
        try (ShopSender other = anotherSender()) {
            other.sendHugeBadRecord();
        }
    }

    @Override
    public void burdenALaterStage() {
        try (ShopSender other = anotherSender()) {
            other.sendSlowOrders();
        }
    }

    @Override
    public void sendDue() {
        sender.sendDue(setting.options().rate);
    }

    @Override
    public void flush() {
        sender.startAfresh();
    }

    void sendPoison() {
        sender.sendPoison();
    }

    @Override
    public List<Routine> startLoad() {
        return List.of(new Routine("sender", this::sendDue), Routine.every(500, "saver", saver::act));
    }

    @Override
    public void startRead() {
        readers.startOne();
    }

    @Override
    public Supplier<Optional<String>> backlog() {
        return consumer.backlog(start);
    }

    @Override
    public String sendLast() {
        setting.goals().require(CONVERGENCE, "a savepoint completes without faults", saver.oneMore());
        sender.sendClosing();
        return "every window has closed and every timer has fired";
    }

    @Override
    public boolean readEverything() {
        return setting.goals().require(CONVERGENCE, "all state is read", readers::readEverything)
                && setting.goals().require(CONVERGENCE, "every savepoint is exported", saver::exportAll);
    }

    @Override
    public void beginSavepoint(RandomGenerator random) {
        saver.begin(random);
    }

    /**
     * Replaces the job with one that starts from a savepoint, and has other output topics. It says no if there is no savepoint,
     * for which the verdict fails the run.
     */
    boolean bequeath(Cluster cluster) throws IOException {
        Optional<Entry.Export> chosen = saver.chooseOne();
        if (chosen.isEmpty()) {
            return false;
        }
        Entry.Export export = chosen.get();
        follower().close();
        cluster.stopJob();
        setting.recorder().add(new Entry.Heir(setting.recorder().nanos(), export.id()));
        setting.recorder().note("another job starts from savepoint " + export.id());
        cluster.startJob(Stream.concat(job(2, 1).stream(), Stream.of("--name=heir", "--from-savepoint=" + export.id()))
                .toList());
        start = new Saved(export.id(), export.lines());
        consumer = consumer.ofHeir();
        return true;
    }

    @Override
    public void close() {
        try (sender;
                readers) {
            follower().close();
        }
    }

    /** For another thread than the load's. */
    private ShopSender anotherSender() {
        return new ShopSender(
                setting.kafka(), setting.numbering(), traffic, new SplittableRandom(), setting.recorder());
    }

    static List<String> job(int version, int generation) {
        try {
            Path jar = Path.of(ShopJob.class
                    .getProtectionDomain()
                    .getCodeSource()
                    .getLocation()
                    .toURI());
            return List.of(
                    "--jar=" + jar,
                    "--job=shop",
                    "--param=version=" + version,
                    "--param=outputs=" + ShopConsumer.prefixOf(generation));
        } catch (URISyntaxException e) {
            throw new IllegalStateException("cannot find the jar that holds the shop job", e);
        }
    }
}
