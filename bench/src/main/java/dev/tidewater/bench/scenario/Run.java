package dev.tidewater.bench.scenario;

import static dev.tidewater.bench.check.Timeline.MICROS_PER_SECOND;
import static dev.tidewater.bench.report.Words.format;

import dev.tidewater.bench.check.Answers;
import dev.tidewater.bench.engine.Engine;
import dev.tidewater.bench.engine.Progress;
import dev.tidewater.bench.handicap.SmallMachines;
import dev.tidewater.bench.handicap.StolenTime;
import dev.tidewater.bench.load.Cue;
import dev.tidewater.bench.load.Relay;
import dev.tidewater.bench.load.WallClock;
import dev.tidewater.bench.load.Workload;
import dev.tidewater.bench.report.Cost;
import dev.tidewater.bench.report.Recording;
import dev.tidewater.bench.report.Stretch;
import dev.tidewater.bench.report.Stretch.Kind;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * The steps that a scenario's script is made of. Each takes whole seconds of the wall clock and begins where the last
 * one ended, so a command falls at the start of a one-second window and no event falls between two stretches.
 */
final class Run {
    private static final int NOTABLE_STOLEN_PERCENT = 5;

    private final Options options;
    private final Engine engine;
    private final Narrator narrator;
    private final Workload load;
    private final Optional<Relay> relay;
    private final Optional<SmallMachines> machines;
    private final Display display;
    private final Observer observer;
    private final List<Stretch> stretches = new ArrayList<>();
    private final List<String> notes = new ArrayList<>();
    private final StolenTime stolenAtStart = StolenTime.soFar();
    private Map<String, List<Integer>> touched = Map.of();
    private long nextSecond;
    private long lastOrderMicros;

    /** Something that is done to the engine. */
    interface Step {
        void take() throws InterruptedException;
    }

    Run(Options options, Engine engine, Workload load, Narrator narrator) throws InterruptedException {
        this.narrator = narrator;
        this.options = options;
        this.engine = engine;
        this.load = load;
        this.relay = options.relay
                ? Optional.of(new Relay(
                        load,
                        options.shard,
                        engine.bootstrap(),
                        engine.credentials().with(options.clientSettings),
                        options.linger))
                : Optional.empty();
        this.machines = options.handicaps.pin && options.url == null
                ? Optional.of(new SmallMachines(options.handicaps.machines(options.mostWorkers())))
                : Optional.empty();
        this.display = new Display(load, this::second, options.progressInterval);
        this.observer = new Observer(engine, load, display, options.patience, options.shard.leads());
    }

    Engine engine() {
        return engine;
    }

    Narrator narrator() {
        return narrator;
    }

    Workload load() {
        return load;
    }

    Progress progress() {
        return observer.progress();
    }

    /** When the next stretch begins. */
    long nextMicros() {
        return nextSecond * MICROS_PER_SECOND;
    }

    void announce(String text) {
        display.announce(text);
    }

    /** Adds a line to the figures. */
    void note(String line) {
        notes.add(line);
    }

    void loadHistory(boolean imported) throws InterruptedException {
        if (imported) {
            note("history: imported as a savepoint");
        }
        if (imported && options.shard.leads()) {
            announce("Waiting for the workers to copy the imported history");
            observer.await(
                    "the imported history to be copied",
                    () -> progress().finished(),
                    () -> progress().bytesLeft());
        }
        if (!imported || options.agedDays > 0) {
            load.give(new Cue.Ready(options.shard.index(), Cue.Milestone.CONNECTED));
            awaitShards("the other shards to connect", Cue.Milestone.CONNECTED);
            long profiles = load.sendHistory();
            display.expectHistory(profiles);
            announce(narrator.history(profiles));
            observer.await("the history's results", load::idle, () -> load.eventsDone() + load.answered());
        }
        load.give(new Cue.Ready(options.shard.index(), Cue.Milestone.HISTORY_IS_IN));
    }

    private void awaitShards(String what, Cue.Milestone milestone) throws InterruptedException {
        observer.await(what, () -> load.shardsBefore(milestone) == 0, () -> load.shardsBefore(milestone));
    }

    /** Waits until every shard's history is in, and the spares are warm. */
    void lead() throws InterruptedException {
        awaitShards("the other shards' histories", Cue.Milestone.HISTORY_IS_IN);
        awaitWarmSpares();
        load.give(new Cue.StartClock(nextMicros()));
    }

    /** Replaces workers that a shrink released, until there are so many with the spares. */
    void provideWorkers(int workers) throws InterruptedException {
        if (engine.lacksWorkers(workers)) {
            if (machines.isPresent()) {
                machines.get().release();
            }
            engine.provideWorkers(workers);
            observer.look();
            pin();
        }
    }

    /** The next stretch begins soon after. */
    void awaitWarmSpares() throws InterruptedException {
        if (engine.warmingUp() > 0) {
            announce(narrator.coldSpares());
            observer.await("the spares to warm up", () -> engine.warmingUp() == 0, () -> 0);
        }
        nextSecond = soon();
    }

    void awaitFewerWorkers(int than) throws InterruptedException {
        observer.await("released workers to exit", () -> engine.lacksWorkers(than), () -> 0);
    }

    void awaitAnswersBeyond(long answered) throws InterruptedException {
        observer.await("results to flow", () -> load.answered() > answered, () -> 0);
    }

    void awaitHealth() throws InterruptedException {
        observer.await("the job to have no problem", () -> progress().problems().isEmpty(), () -> 0);
    }

    /** Waits until no event has been unanswered for more than a second or two. The next stretch begins soon after. */
    void awaitNoBacklog() throws InterruptedException {
        observer.await("the job to catch up", () -> load.hasAnswered(WallClock.second() - 2), () -> 0);
        nextSecond = soon();
    }

    /** Takes the first shard's cues until its scenario is over. Only that shard knows when to lose patience. */
    void follow() throws InterruptedException {
        announce("Following shard 0");
        observer.await("shard 0 to end the run", load::hasEnded, WallClock::second);
    }

    /** Starts live traffic, with the meters' clock set for a first command or failure after this long. */
    void goLive(Duration calm) throws InterruptedException {
        expectFirstCommandAfter(calm);
        load.give(new Cue.Live(nextMicros(), options.rate));
    }

    void expectFirstCommandAfter(Duration calm) throws InterruptedException {
        if (!options.avoidQuarterHour) {
            load.give(new Cue.QuarterHour(
                    nextMicros() + TimeUnit.MICROSECONDS.convert(calm.plus(options.quarterHourAt))));
        }
    }

    /** Names the partitions that faults will strike in the next stretch. */
    void expectToTouch(Map<String, List<Integer>> partitionsByFault) {
        touched = partitionsByFault;
    }

    /** The usual opening: live traffic, a warm-up and the steady stretch. */
    void settleIn() throws InterruptedException {
        steady(Opening.warmUp(this, options));
    }

    Stretch steady(double rate) throws InterruptedException {
        announce(narrator.steady());
        note(format("rate: %.0f events/s", rate));
        return watch("steady", Kind.STEADY, options.steady);
    }

    void control() throws InterruptedException {
        if (options.control.toSeconds() > 0) {
            announce("No rescale, for comparison");
            watch("control", Kind.CONTROL, options.control);
        }
    }

    void rescale(int from, int to) throws InterruptedException {
        String name = format("%s %d → %d", to > from ? "grow" : "shrink", from, to);
        disturb(name, narrator.rescale(name, from, to), Kind.RESCALE, () -> engine.rescale(to));
        if (progress().workers() != to) {
            note(format("caveat: %d workers were at work, not %d", progress().workers(), to));
        }
    }

    /** Rescales outside any stretch, and waits until that is done. */
    void resizeQuietly(int workers) throws InterruptedException {
        engine.rescale(workers);
        awaitLanding();
        nextSecond = soon();
    }

    /** Lets the load run for a time. */
    Stretch watch(String name, Kind kind, Duration length) throws InterruptedException {
        observer.pauseUntil(nextMicros());
        return close(name, kind, nextSecond + length.toSeconds(), 0, 0, observer.cost(), progress());
    }

    /** Causes a disturbance, and watches until some time after the engine has dealt with it. */
    Stretch disturb(String name, Kind kind, Step disturbance) throws InterruptedException {
        return disturb(name, name, kind, disturbance);
    }

    private Stretch disturb(String name, String heading, Kind kind, Step disturbance) throws InterruptedException {
        observer.pauseUntil(nextMicros());
        announce(heading);
        Cost before = observer.cost();
        Progress counted = progress();
        long startMicros = WallClock.micros();
        disturbance.take();
        observer.await("the workers to carry their shares", () -> progress().carrying(), () -> 0);
        double secondsToCarry = (WallClock.micros() - Math.max(startMicros, lastOrderMicros)) / 1e6;
        awaitLanding();
        double secondsToFinish = (WallClock.micros() - startMicros) / 1e6;
        announce(narrator.landed(secondsToCarry, secondsToFinish));
        long until =
                Math.max(nextSecond + options.window.toSeconds(), WallClock.second() + 1 + options.tail.toSeconds());
        return close(name, kind, until, secondsToCarry, secondsToFinish, before, counted);
    }

    /** Gives an order within a disturbance. The time until shares are carried counts from the last one. */
    void order(int workers) throws InterruptedException {
        if (engine.lacksWorkers(workers)) {
            note(
                    "caveat: an order had to wait for new workers, since released ones had exited; more spares avoid that");
            provideWorkers(workers);
        }
        lastOrderMicros = WallClock.micros();
        engine.rescale(workers);
    }

    /** Waits within a disturbance. */
    void pause(Duration length) throws InterruptedException {
        observer.pauseUntil(WallClock.micros() + TimeUnit.MICROSECONDS.convert(length));
        observer.look();
    }

    /** Stops live traffic and waits for all its answers. The next stretch begins soon after. */
    void drain() throws InterruptedException {
        load.give(new Cue.Stop());
        awaitAnswers();
        nextSecond = soon();
    }

    /** The p99 of a stretch, over those of its events that have been answered. */
    double p99Millis(Stretch stretch) {
        return seconds(stretch.fromSecond(), stretch.untilSecond())
                .reduce(Recording.Second::plus)
                .orElseThrow()
                .millisAt(99);
    }

    /** The p99 of its worst second, likewise. */
    double worstP99Millis(Stretch stretch) {
        return seconds(stretch.fromSecond(), stretch.untilSecond())
                .mapToDouble(second -> second.millisAt(99))
                .max()
                .orElseThrow();
    }

    void billAndDrain() throws InterruptedException {
        load.give(new Cue.End());
        awaitAnswers();
        load.closeWindows();
        awaitAnswers();
        int billed = options.billAll ? options.meters : Math.min(options.billed, options.meters);
        if (billed > 0) {
            announce(narrator.billing(billed));
            load.bill(billed);
            awaitAnswers();
        }
        // A doubled output would come after the last one that was due.
        pause(Duration.ofSeconds(1));
        observer.await("the ends of the output topics", load.outputsChecked(), () -> 0);
    }

    /** A run that broke off has answers and timings, but its stretches would give figures that flatter it. */
    Recording finish(String title, boolean completed) throws InterruptedException {
        if (!load.hasEnded()) {
            load.give(new Cue.End());
        }
        long rejoins = progress().counters().getOrDefault(Progress.REJOINS, 0L);
        if (options.url != null && options.shard.leads()) {
            note("workers that were fenced or restarted, and joined again: " + rejoins);
        }
        long stolenPercent = StolenTime.soFar().percentSince(stolenAtStart);
        if (stolenPercent >= NOTABLE_STOLEN_PERCENT) {
            note("caveat: the hypervisor withheld " + stolenPercent
                    + "% of the processor time that this machine wanted");
        }
        Answers answers = load.finish();
        long endSecond = WallClock.second();
        if (relay.isPresent()) {
            relay.get().stop().ifPresent(this::note);
        }
        List<Recording.Second> seconds =
                seconds(load.firstLiveSecond(), endSecond).toList();
        return new Recording(
                title, completed ? stretches : List.of(), seconds, completed ? answers.asFinal() : answers, notes);
    }

    /** Gives each worker its cores, if that was asked for. */
    void pin() throws InterruptedException {
        if (machines.isPresent()) {
            List<ProcessHandle> others = Stream.concat(
                            engine.brokerProcesses().stream(), engine.controllerProcesses().stream())
                    .toList();
            if (!machines.get()
                    .confine(
                            engine.workerProcesses(),
                            others,
                            engine.operations().directory().resolve("workers"))) {
                note("caveat: there are too few cores for each worker to have its own");
            }
        }
    }

    /** In a large fleet some machine may always be failing over, so the wait has a bound of its own. */
    private void awaitLanding() throws InterruptedException {
        long lastSecond = WallClock.second() + options.longestMove.toSeconds();
        observer.await(
                "the move to end",
                () -> progress().finished() || WallClock.second() > lastSecond,
                () -> progress().bytesLeft());
        if (!progress().finished()) {
            note(format(
                    "caveat: a move had %,d bytes left after %d s, and the run went on",
                    progress().bytesLeft(), options.longestMove.toSeconds()));
        }
    }

    private void awaitAnswers() throws InterruptedException {
        observer.await("the last answers", load::idle, load::answered);
    }

    /** The first second that every shard can hear of in time. */
    private long soon() {
        return WallClock.second() + (options.shard.count() == 1 ? 1 : 2);
    }

    private Stretch close(
            String name,
            Kind kind,
            long untilSecond,
            double secondsToCarry,
            double secondsToFinish,
            Cost before,
            Progress counted)
            throws InterruptedException {
        observer.pauseUntil(untilSecond * MICROS_PER_SECOND);
        Map<String, Long> gains = new LinkedHashMap<>(progress().counters());
        gains.replaceAll((counter, total) -> total - counted.counters().getOrDefault(counter, 0L));
        Stretch stretch = new Stretch(
                name,
                kind,
                nextSecond,
                untilSecond,
                secondsToCarry,
                secondsToFinish,
                gains,
                touched,
                observer.cost().since(before));
        stretches.add(stretch);
        touched = Map.of();
        nextSecond = untilSecond;
        return stretch;
    }

    private Stream<Recording.Second> seconds(long from, long until) {
        return LongStream.range(from, until).mapToObj(this::second);
    }

    private Recording.Second second(long epochSecond) {
        Recording.Second job = Recording.Second.of(load.timelines(), epochSecond);
        return relay.map(control -> job.withRelay(control.latencies(epochSecond)))
                .orElse(job);
    }
}
