package dev.tidewater.verify.sim.clients;

import dev.tidewater.api.Codec;
import dev.tidewater.api.Codecs;
import dev.tidewater.api.Job;
import dev.tidewater.api.KeyState;
import dev.tidewater.api.Output;
import dev.tidewater.api.Stage;
import dev.tidewater.api.StateSpec;
import dev.tidewater.api.ValueSpec;
import dev.tidewater.engine.controller.log.ControlEvent;
import dev.tidewater.engine.keyspace.Term;
import dev.tidewater.engine.protocol.Command;
import dev.tidewater.engine.protocol.client.Client;
import dev.tidewater.verify.sim.check.Patience;
import dev.tidewater.verify.sim.cluster.Cluster;
import dev.tidewater.verify.sim.jobs.Ledger;
import dev.tidewater.verify.sim.ports.SimLoop;
import dev.tidewater.verify.sim.world.Dice;
import dev.tidewater.verify.sim.world.SaveSituation;
import dev.tidewater.verify.sim.world.Timeline;
import dev.tidewater.verify.sim.world.Violation;
import dev.tidewater.verify.sim.world.World;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * Replaces the {@link Ledger}'s code in the middle of a storm with a version that marks every key that it touches. P11: the
 * old code never meets a marked key, code that cannot read the state is never admitted, and code that can is never refused.
 */
public final class Upgrader {
    private static final ValueSpec<Long> MARK = new ValueSpec<>("mark", Codecs.LONG);
    private static final String OLD = "old";
    private static final String NEW = "new";

    private static final String DRIFTED = "drifted";

    /** Its scale stands for a setting that it reads, and its salt makes each worker write other bytes. */
    private record Gauge(long scale, long salt) implements Codec<Long> {
        static final String STATE = "gauge";

        @Override
        public byte[] encode(Long value) {
            return ByteBuffer.allocate(2 * Long.BYTES)
                    .putLong(value * scale)
                    .putLong(salt)
                    .array();
        }

        @Override
        public Long decode(byte[] bytes, int offset, int length) {
            return ByteBuffer.wrap(bytes, offset, length).getLong() / scale;
        }

        @Override
        public Map<String, Long> examples() {
            return Map.of("some", 5000L);
        }

        Job addedTo(Job job) {
            return amend(
                    job,
                    states -> Stream.concat(
                            states.filter(spec -> !spec.name().equals(STATE)), Stream.of(new ValueSpec<>(STATE, this))),
                    _ -> {});
        }
    }

    private final World world;
    private final Dice dice;
    private final Cluster cluster;
    private final Job oldJob;
    private final Job newJob;
    private final Map<Term, ControlEvent.Admitted> members = new TreeMap<>();
    private final List<String> refusals = new ArrayList<>();
    private Supplier<Cluster.Build> next;
    private boolean newCodeAdmitted;
    private long salts;
    private boolean hasDrifted;
    private boolean stopped;
    private boolean jobIsGone;

    public Upgrader(World world, Cluster cluster, Job ledger) {
        this.world = world;
        this.dice = world.dice().fork();
        this.cluster = cluster;
        Job gauged = new Gauge(1, 0).addedTo(ledger);
        this.oldJob = amend(gauged, states -> states, state -> {
            if (state.state(MARK).get() != null) {
                // Thrown from the timeline, since the engine would only hold the range.
                world.timeline().after(0, () -> {
                    throw new Violation("P11", "the old code was given a key that the new has written");
                });
            }
        });
        this.newJob = amend(
                gauged,
                states -> Stream.concat(states, Stream.of(MARK)),
                state -> state.state(MARK).set(1L));
        this.next = () -> build(OLD, oldJob);
        cluster.deploy(() -> next.get(), this::onRefusal);
    }

    public Job newJob() {
        return newJob;
    }

    /** From some moment on, most workers that start have the new code, and old ones are drained one by one. */
    public void start(Client client, SimLoop loop, long withinNanos) {
        loop.schedule(dice.uniform(0, withinNanos), () -> {
            next = () -> !stopped && dice.chance(0.2)
                    ? build(OLD, oldJob)
                    : build(NEW, new Gauge(1, ++salts).addedTo(newJob));
            replaceOne(client, loop);
        });
    }

    public void onDecision(ControlEvent event) {
        if (event instanceof ControlEvent.Admitted admitted) {
            if (!List.of(OLD, NEW).contains(admitted.code().build())
                    || admitted.admission().info().id().equals(DRIFTED)) {
                throw new Violation("P11", "code that cannot read the state was admitted: " + admitted);
            }
            newCodeAdmitted |= admitted.code().build().equals(NEW);
            if (salts > 0 && admitted.code().build().equals(NEW)) {
                world.coverage().reached(SaveSituation.SALTED_EXAMPLE_DECODED);
            }
            members.put(admitted.admission().term(), admitted);
        } else if (event instanceof ControlEvent.TermEnded ended) {
            members.remove(ended.term());
        } else if (event instanceof ControlEvent.Planned planned
                && planned.moves().stream().anyMatch(move -> runs(move.owner(), NEW))
                && members.keySet().stream().anyMatch(term -> runs(term, OLD))) {
            world.coverage().reached(SaveSituation.OLD_AND_NEW_CODE_AT_WORK);
        }
    }

    /** For the job that will start from a savepoint. */
    public void useOnlyNewCode() {
        jobIsGone = true;
        next = () -> build(NEW, newJob);
    }

    /** Waits for the last of the old code to go. */
    public void finish(Patience patience) {
        stopped = true;
        patience.await("the upgrade", () -> oldWorker().map(id -> id + " still has the old code"));
    }

    /** Starts a worker whose codec has changed without saying so. The job must have some state by now. */
    public void tryBrokenCode(Patience patience) {
        Supplier<Cluster.Build> usual = next;
        Job broken = amend(
                newJob,
                states -> states.map(
                        spec -> spec.equals(Ledger.LAST) ? new ValueSpec<>(spec.name(), Codecs.BOOLEAN) : spec),
                _ -> {});
        next = () -> build("broken", broken);
        cluster.addWorker("broken");
        next = usual;
        patience.await(
                "the broken code's refusal",
                () -> refusals.stream().anyMatch(why -> why.contains("stored sample"))
                        ? Optional.empty()
                        : Optional.of("it has had none: " + refusals));
        world.coverage().reached(SaveSituation.CODE_REFUSED_ON_TRIAL);
    }

    /** Starts a worker of the running build whose codec has another setting. */
    public void tryAnotherSetting(Patience patience) {
        Supplier<Cluster.Build> usual = next;
        Cluster.Build running = newCodeAdmitted ? build(NEW, newJob) : build(OLD, oldJob);
        hasDrifted = true;
        next = () -> build(running.name(), new Gauge(1000, 0).addedTo(running.job()));
        cluster.addWorker(DRIFTED);
        next = usual;
        patience.await(
                "the refusal of another setting",
                () -> refusals.stream().anyMatch(this::isOfTheSetting)
                        ? Optional.empty()
                        : Optional.of("it has had none: " + refusals));
        world.coverage().reached(SaveSituation.SETTING_REFUSED_BY_AN_EXAMPLE);
    }

    private boolean isOfTheSetting(String refusal) {
        return hasDrifted && refusal.contains("it reads them as 5,");
    }

    private void replaceOne(Client client, SimLoop loop) {
        oldWorker().filter(_ -> !jobIsGone).ifPresent(id -> {
            long fresh =
                    members.keySet().stream().filter(term -> runs(term, NEW)).count();
            if (cluster.workers().size() < 12 || fresh == 0) {
                cluster.ensureWorkers(cluster.workers().size() + 1);
            }
            loop.schedule(dice.uniform(0, 500 * Timeline.MILLIS), () -> client.command(new Command.Drain(id), _ -> {}));
        });
        loop.schedule(dice.uniform(0, 3 * Timeline.SECONDS), () -> {
            // Not only until none is left, since one with the old code may still be on its way in.
            if (!jobIsGone) {
                replaceOne(client, loop);
            }
        });
    }

    private Optional<String> oldWorker() {
        List<String> ids = members.values().stream()
                .filter(it -> it.code().build().equals(OLD))
                .map(it -> it.admission().info().id())
                .toList();
        return ids.isEmpty() ? Optional.empty() : Optional.of(dice.pick(ids));
    }

    private boolean runs(Term term, String build) {
        return members.containsKey(term) && members.get(term).code().build().equals(build);
    }

    private Cluster.Build build(String name, Job job) {
        return new Cluster.Build(job, name, why -> {
            onRefusal(name, why);
            refusals.add(why);
        });
    }

    private void onRefusal(String build, String why) {
        if (isOfTheSetting(why)) {
            return;
        }
        if (build.equals(NEW) || (build.equals(OLD) && !newCodeAdmitted)) {
            throw new Violation("P11", "code that can read the state was refused: " + why);
        }
        if (build.equals(OLD)) {
            world.coverage().reached(SaveSituation.OLD_CODE_REFUSED);
        }
    }

    private static Job amend(Job job, UnaryOperator<Stream<StateSpec>> states, Consumer<KeyState> before) {
        return amend(job.stages().getFirst(), states, before);
    }

    private static <K, V> Job amend(
            Stage<K, V> stage, UnaryOperator<Stream<StateSpec>> states, Consumer<KeyState> before) {
        return Job.reading(stage.input(), stage.keyCodec(), stage.valueCodec())
                .partitionedBy(stage.partitioner())
                .keeping(states.apply(stage.states().stream()).toArray(StateSpec[]::new))
                .writing(stage.outputs().toArray(Output<?, ?>[]::new))
                .deadLetters(Ledger.DEAD_LETTERS)
                .onFailure(stage.onFailure())
                .answering(Objects.requireNonNull(stage.view()))
                .process((key, value, context) -> {
                    before.accept(context);
                    stage.function().process(key, value, context);
                });
    }
}
