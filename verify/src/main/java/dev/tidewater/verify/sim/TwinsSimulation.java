package dev.tidewater.verify.sim;

import dev.tidewater.verify.sim.cluster.Scenario;
import dev.tidewater.verify.sim.twins.Answers;
import dev.tidewater.verify.sim.twins.Batch;
import dev.tidewater.verify.sim.twins.Disturbance;
import dev.tidewater.verify.sim.twins.Disturber;
import dev.tidewater.verify.sim.twins.Recipe;
import dev.tidewater.verify.sim.twins.Script;
import dev.tidewater.verify.sim.twins.Twin;
import dev.tidewater.verify.sim.world.Dice;
import dev.tidewater.verify.sim.world.LevelChange;
import dev.tidewater.verify.sim.world.World;
import java.util.List;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One seed's job runs twice over one log, undisturbed and disturbed. Both runs must give the answers of a batch computation. */
final class TwinsSimulation extends Simulation {
    private static final Logger LOG = LoggerFactory.getLogger(TwinsSimulation.class);

    TwinsSimulation(long seed) {
        super(seed, TwinsSimulation::drawSmall, LevelChange.NONE);
    }

    /** A job has up to a dozen stages and runs for minutes, so each range and commit costs much. A change needs a standby controller. */
    private static Scenario drawSmall(Dice dice) {
        return Stream.generate(() -> Scenario.draw(dice))
                .filter(drawn -> drawn.controllers() == 2 && drawn.workers() + drawn.spares() <= 3)
                .filter(drawn -> drawn.partitions() <= 2 && drawn.outputPartitions() <= 2)
                .filter(drawn -> drawn.settings().commitInterval().toMillis() >= 40)
                .findFirst()
                .orElseThrow();
    }

    @Override
    void play() {
        Dice dice = world.dice().fork();
        Recipe recipe = Recipe.draw(dice);
        Script script = Script.draw(dice, timeline().wallMillis() + Twin.HEAD_START.toMillis(), recipe.hasLateUses());
        Answers right = Batch.compute(recipe, script, scenario);
        recipe.steps().forEach(world.coverage()::reached);
        LOG.info("seed {}: {} {}", seed, recipe, scenario);

        Twin calm = new Twin(World.create(dice.fork()), scenario, recipe, script);
        calm.start();
        calm.requireAnswers("the undisturbed twin", right);

        LOG.info("the disturbed twin begins");
        Twin disturbed = new Twin(world, scenario, recipe, script);
        List<Disturbance> chain = new Disturber(disturbed).run();
        disturbed.requireAnswers("the twin that had " + chain, right);
    }
}
