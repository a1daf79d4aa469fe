package dev.tidewater.verify.sim;

import dev.tidewater.verify.sim.cluster.Scenario;
import dev.tidewater.verify.sim.twins.Disturber;
import dev.tidewater.verify.sim.twins.Extra;
import dev.tidewater.verify.sim.twins.Finale;
import dev.tidewater.verify.sim.twins.IdleMends;
import dev.tidewater.verify.sim.twins.Recipe;
import dev.tidewater.verify.sim.twins.Script;
import dev.tidewater.verify.sim.twins.Trait;
import dev.tidewater.verify.sim.twins.Twin;
import dev.tidewater.verify.sim.world.Dice;
import dev.tidewater.verify.sim.world.LevelChange;
import dev.tidewater.verify.sim.world.World;
import java.util.Optional;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One seed's job runs twice over one log, undisturbed and disturbed. Both runs must give the answers of a batch computation. */
final class TwinsSimulation extends Simulation {
    private static final Logger LOG = LoggerFactory.getLogger(TwinsSimulation.class);

    private enum Twist {
        NONE,
        MENDS,
        LONG_HOLDS,
        END
    }

    private final Dice dice;
    private final Recipe recipe;
    private Twist twist = Twist.NONE;
    private Extra extra = Extra.NONE;

    TwinsSimulation(long seed) {
        this(seed, Recipe.ofSeed(seed));
    }

    TwinsSimulation(long seed, Trait focus) {
        this(seed, Recipe.ofSeed(seed, focus));
    }

    private TwinsSimulation(long seed, Recipe recipe) {
        super(seed, dice -> drawSmall(dice, recipe), LevelChange.NONE);
        this.dice = world.dice().fork();
        this.recipe = recipe;
    }

    static TwinsSimulation withMends(long seed) {
        TwinsSimulation simulation = new TwinsSimulation(seed);
        simulation.twist = Twist.MENDS;
        return simulation;
    }

    static TwinsSimulation withDeadlines(long seed) {
        TwinsSimulation simulation = new TwinsSimulation(seed, Recipe.withAWatchdog(seed));
        simulation.twist = Twist.LONG_HOLDS;
        return simulation;
    }

    static TwinsSimulation withAnEnd(long seed) {
        Recipe recipe = LongStream.iterate(seed, other -> other + 1_000_001)
                .mapToObj(Recipe::ofSeed)
                .filter(Finale::suits)
                .findFirst()
                .orElseThrow();
        TwinsSimulation simulation = new TwinsSimulation(seed, recipe);
        simulation.twist = Twist.END;
        return simulation;
    }

    static TwinsSimulation withAnExtra(long seed) {
        Extra extra = Extra.ofSeed(seed);
        TwinsSimulation simulation = new TwinsSimulation(seed, extra.recipeOf(seed));
        simulation.extra = extra;
        simulation.twist = seed % 3 == 0 ? Twist.MENDS : Twist.NONE;
        return simulation;
    }

    /** A job has up to a dozen stages and runs for minutes, so each range and commit costs much. A change needs a standby controller. */
    private static Scenario drawSmall(Dice dice, Recipe recipe) {
        return Stream.generate(() -> Scenario.draw(dice))
                .filter(drawn -> drawn.controllers() == 2 && drawn.workers() + drawn.spares() <= 3)
                .filter(drawn -> drawn.partitions() <= 2 && drawn.outputPartitions() <= 2)
                .filter(drawn -> drawn.partitions() >= recipe.leastPartitions())
                .filter(drawn -> drawn.settings().commitInterval().toMillis() >= 40)
                .findFirst()
                .orElseThrow();
    }

    @Override
    void play() {
        Script script = Script.draw(dice, timeline().wallMillis() + Twin.HEAD_START.toMillis(), recipe);
        recipe.steps().forEach(world.coverage()::reached);
        recipe.traits().forEach(world.coverage()::reached);
        LOG.info("seed {}: {} {} {}", seed, recipe, extra, scenario);

        if (twist == Twist.END) {
            new Finale(new Twin(world, scenario, recipe, script)).play();
            return;
        }
        Twin calm = new Twin(World.create(dice.fork()), scenario, recipe, extra, script);
        calm.start();
        calm.requireRightAnswers();

        LOG.info("the disturbed twin begins");
        Twin disturbed = new Twin(world, scenario, recipe, extra, script);
        Optional<IdleMends> mends = twist == Twist.MENDS ? Optional.of(new IdleMends(disturbed)) : Optional.empty();
        mends.ifPresent(IdleMends::start);
        Disturber disturber = new Disturber(disturbed);
        if (twist == Twist.LONG_HOLDS) {
            disturber.runWithLongHolds();
        } else {
            disturber.run();
        }
        disturbed.requireRightAnswers();
        mends.ifPresent(IdleMends::requireRightRecords);
        disturbed.requireRightScans();
    }
}
