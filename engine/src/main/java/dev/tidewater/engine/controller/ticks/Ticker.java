package dev.tidewater.engine.controller.ticks;

import dev.tidewater.api.Job;
import dev.tidewater.api.Stage;
import dev.tidewater.engine.keyspace.GrowthCut;
import dev.tidewater.engine.port.Address;
import dev.tidewater.engine.port.ClockGap;
import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.port.Ports;
import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.protocol.Feature;
import dev.tidewater.engine.protocol.JobTopology;
import dev.tidewater.engine.protocol.Message;
import dev.tidewater.engine.protocol.RpcEndpoint;
import dev.tidewater.engine.protocol.Settings;
import dev.tidewater.engine.protocol.Topics;
import dev.tidewater.engine.protocol.problem.KafkaProblem;
import dev.tidewater.engine.protocol.problem.Problem;
import dev.tidewater.engine.storage.checkpoint.TableCut;
import dev.tidewater.engine.time.ProgressClock;
import dev.tidewater.engine.time.ticks.AnswerTimes;
import dev.tidewater.engine.time.ticks.EndPoller;
import dev.tidewater.engine.time.ticks.Tick;
import dev.tidewater.engine.time.ticks.TickRounds;
import dev.tidewater.engine.time.ticks.TickWriter;
import dev.tidewater.engine.time.ticks.TopicEnds;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * Confirms the ends of a job's inputs once in each {@link Tick#INTERVAL}. It lasts as long as its controller, through every change of leader.
 *
 * <p>If the job {@linkplain Topics#hasTicks has ticks}, every controller polls the keyed inputs, then the tables, and writes a tick. Otherwise it polls
 * only the inputs with event time, for the {@linkplain #lastBeforeGrowth cut of a growth}. A standby may lead by the time that is logged.
 */
public final class Ticker {
    /** An election in Kafka takes less. */
    private static final long PATIENCE_NANOS = Duration.ofSeconds(30).toNanos();

    /**
     * A leader that has not heard its predecessor's clock takes it from the last tick, before it writes one. If all nodes forgot a leap,
     * its ticks would date new records before those that the joins still hold. That tick may be an earlier job's, whose savepoint this one
     * has started from.
     */
    private enum Recall {
        DUE,
        READING,
        DONE
    }

    private final Ports ports;
    private final Topics topics;
    private final Job job;
    private final AnswerTimes times;
    private final RpcEndpoint exchange;
    private final List<Address> controllers;
    private final TickClock clock;
    private final TickWriter writer;
    private final Map<String, EndPoller> inputs = new TreeMap<>();
    private final Map<String, EndPoller> tables = new TreeMap<>();
    private final TickRounds rounds;

    /** The inputs with event time. */
    private final Set<String> timed = new TreeSet<>();

    /** By topic and by its number of partitions, the ends that came with the last denial that it had more. */
    private final Map<String, TreeMap<Integer, TopicEnds>> denied = new TreeMap<>();

    private JobTopology layout = new JobTopology("", List.of(), List.of());
    private Recall recall = Recall.DONE;

    private Set<String> workersTables = Set.of();
    private boolean writesTicks;
    private boolean isAskingBrokers;

    private boolean isRunning;

    public Ticker(
            Ports ports, Settings settings, Topics topics, Job job, RpcEndpoint exchange, List<Address> controllers) {
        this.ports = ports;

        this.topics = topics;
        this.exchange = exchange;
        this.controllers = controllers;
        this.job = job;
        this.clock = new TickClock(ports.loop(), exchange, settings, controllers);
        this.writer = new TickWriter(ports, new Partition(topics.ticks(), 0));
        this.times = new AnswerTimes(ports);
        for (Stage<?, ?> stage : job.stages()) {
            if (!stage.isInternal() && stage.eventTime() != null) {
                timed.add(stage.input());
            }
        }
        this.rounds = new TickRounds(ports, ports.random().nextLong(), inputs.values(), tables.values(), writer);
    }

    /** Says that its controller leads from now on. Returns the clock that the workers are to follow. */
    public ProgressClock lead() {
        recall = clock.hasHeardALeaderLately() ? Recall.DONE : Recall.DUE;
        return clock.lead();
    }

    public void standBy() {
        clock.standBy();
    }

    /**
     * Is called again and again with what the control log says.
     *
     * @param loggedTables the broadcast tables of the workers' code, which an upgrade reaches first
     */
    public void follow(JobTopology logged, Set<String> loggedTables) {
        layout = logged;
        workersTables = loggedTables;
        layout.inputs().forEach(this::forgetLoggedCuts);
        if (!isRunning) {
            tick();
        }
    }

    /** Whether a topic is known to have more than this many partitions. */
    public boolean hasOutgrown(String topic, int partitions) {
        EndPoller poller = inputs.get(topic);
        return poller != null && poller.leastPartitions() > partitions;
    }

    /** The ends that an input had before the brokers last denied that it has more than this many partitions, if this controller heard them do so. */
    public Optional<TopicEnds> lastBeforeGrowth(String topic, int partitions) {
        return Optional.ofNullable(denied.get(topic)).map(byCount -> byCount.get(partitions));
    }

    /** The same for each number of partitions that the topic is known to have left behind, oldest first. */
    public List<TopicEnds> beforeGrowths(String topic) {
        return denied.getOrDefault(topic, new TreeMap<>()).values().stream()
                .filter(ends -> hasOutgrown(topic, ends.offsets().size()))
                .toList();
    }

    public List<Problem> problems() {
        return writer.trouble().stream()
                .filter(trouble -> ports.loop().nanos() - trouble.sinceNanos() >= PATIENCE_NANOS)
                .map(trouble -> KafkaProblem.TICKS_UNWRITTEN.of(
                        topics.ticks(), "the job goes on, but " + topics.withoutTicks(trouble.detail())))
                .toList();
    }

    private void tick() {
        choosePolls();
        isRunning = layout.has(Feature.TICKS) && !inputs.isEmpty();
        if (!isRunning) {
            return;
        }
        long dueNanos = ports.loop().nanos() + Tick.INTERVAL.toNanos();
        if (writesTicks) {
            clock.askLeader();
            recallIfDue();
            askBrokersIfUnset();
        }
        Optional<TickClock.Reading> asked = clock.read().filter(_ -> writesTicks && recall == Recall.DONE);
        rounds.poll((ends, cut) -> {
            ends.forEach(this::noteDenial);
            layout.inputs().forEach(this::offerCuts);
            asked.ifPresent(reading -> write(reading, ends, cut));
            ports.loop().schedule(Math.max(0, dueNanos - ports.loop().nanos()), this::tick);
        });
    }

    /** Only between two rounds. */
    private void choosePolls() {
        Set<String> wanted = new TreeSet<>(workersTables);
        job.broadcastTables().forEach(table -> wanted.add(table.topic()));
        keepPolling(tables, wanted);
        writesTicks = !wanted.isEmpty() || Topics.hasTicks(job);
        keepPolling(
                inputs,
                job.stages().stream()
                        .filter(stage -> !stage.isInternal() && (writesTicks || stage.eventTime() != null))
                        .map(Stage::input)
                        .toList());
    }

    private void keepPolling(Map<String, EndPoller> pollers, Collection<String> wanted) {
        pollers.keySet().retainAll(wanted);
        wanted.forEach(topic -> pollers.computeIfAbsent(topic, _ -> new EndPoller(ports, times, topic)));
    }

    /** A reset may lower a cut that is logged, and this controller must not then raise it again. */
    private void forgetLoggedCuts(JobTopology.Input input) {
        for (GrowthCut cut : input.state().pendingCuts()) {
            lastBeforeGrowth(input.topic(), cut.partitions())
                    .filter(own -> cut.orLater(own.asCut()).equals(cut))
                    .ifPresent(_ ->
                            Objects.requireNonNull(denied.get(input.topic())).remove(cut.partitions()));
        }
    }

    /** The leader may have been paused while the topic grew. An offer is repeated until the log has it, or the job has followed. */
    private void offerCuts(JobTopology.Input input) {
        for (TopicEnds ends : beforeGrowths(input.topic())) {
            if (ends.offsets().size() >= input.topicPartitions() && timed.contains(input.topic())) {
                Message.GrowthSeen offer =
                        new Message.GrowthSeen(layout.instance(), input.topic(), ends.topicId(), ends.asCut());
                controllers.stream()
                        .filter(other -> !other.equals(exchange.address()))
                        .forEach(other -> exchange.send(other, offer));
            }
        }
    }

    private void noteDenial(TopicEnds ends) {
        if (ends.deniesGrowth()) {
            TreeMap<Integer, TopicEnds> byCount = denied.computeIfAbsent(ends.topic(), _ -> new TreeMap<>());
            byCount.values().removeIf(earlier -> !earlier.topicId().equals(ends.topicId()));
            byCount.put(ends.offsets().size(), ends);
        }
    }

    private void recallIfDue() {
        if (recall == Recall.DUE) {
            recall = Recall.READING;
            writer.readLast(
                    last -> {
                        last.ifPresent(tick -> clock.recall(tick, ports.log().nowMillis()));
                        recall = Recall.DONE;
                    },
                    () -> recall = Recall.DUE);
        }
    }

    /** Nobody may lead for seconds after a start, and the workers may be away too. */
    private void askBrokersIfUnset() {
        if (clock.read().isPresent() || isAskingBrokers) {
            return;
        }
        isAskingBrokers = true;
        writer.readLast(
                last -> askBrokers(last.orElseGet(
                        () -> new Tick(layout.instance(), 0, 0, List.of(), TableCut.NONE, 0, 0, 0, 0, 0))),
                () -> isAskingBrokers = false);
    }

    /** Only an append tells their time. The last tick is still true, and leaves the topic in order for searches and other controllers. */
    private void askBrokers(Tick last) {
        if (clock.read().isPresent()) {
            isAskingBrokers = false;
            return;
        }
        long askedNanos = ports.loop().nanos();
        ports.log().compareClocks(topics.ticks(), Tick.FORMAT.encode(last), result -> {
            isAskingBrokers = false;
            if (result instanceof Result.Ok<List<ClockGap>>(List<ClockGap> gaps)) {
                gaps.forEach(gap -> clock.recall(last, gap, askedNanos));
            }
        });
    }

    private void write(TickClock.Reading asked, List<TopicEnds> ends, TableCut cut) {
        clock.read()
                .ifPresent(now -> rounds.write(
                        layout, asked.earliestMillis(), now.earliestMillis(), now.latestMillis(), ends, cut));
    }
}
