package dev.tidewater.engine.controller.remedies;

import dev.tidewater.engine.controller.log.ControlEvent;
import dev.tidewater.engine.controller.log.ControlState;
import dev.tidewater.engine.controller.log.LeaderContext;
import dev.tidewater.engine.controller.membership.ControllerPoll;
import dev.tidewater.engine.controller.storage.ControlCopies;
import dev.tidewater.engine.protocol.ControllerLevels;
import dev.tidewater.engine.protocol.FeatureStatus;
import dev.tidewater.engine.protocol.Remedy;
import dev.tidewater.engine.protocol.problem.Problem;
import dev.tidewater.engine.protocol.problem.UpgradeProblem;
import dev.tidewater.engine.wire.FeatureLevels;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Raises the job's feature level, by itself once every node has supported the next one for a while, or on a
 * {@link Remedy.RaiseFeatureLevel}.
 *
 * <p>A raise has two steps. The level is first <em>required</em>, which keeps out every node that lacks it. It comes <em>into force</em>
 * only when both the control log and the store's copy hold that. So the leader's other parts may use it at once, and a recovery from the
 * copy cannot forget it. Whoever leads finishes a raise that has begun.
 */
public final class FeatureLevelRaiser {
    private static final Logger LOG = LoggerFactory.getLogger(FeatureLevelRaiser.class);

    /** Time for a worker of an older build to come back, if it has only been fenced or restarted. */
    private static final int TIMEOUTS_TO_SETTLE = 8;

    private record Node(String name, FeatureLevels levels) {}

    private final LeaderContext context;
    private final ControlState state;
    private final ControllerPoll controllers;
    private final ControlCopies copies;
    private long heldNanos;

    public FeatureLevelRaiser(LeaderContext context, ControllerPoll controllers, ControlCopies copies) {
        this.context = context;
        this.state = context.state();
        this.controllers = controllers;
        this.copies = copies;
        this.heldNanos = context.nanos();
    }

    public void start() {
        controllers.start();
        if (own().wanted() < state.requiredLevel()) {
            LOG.warn(
                    "The job is at feature level {} already, and --feature-level {} does not lower it",
                    state.requiredLevel(),
                    own().wanted());
        }
    }

    public void tick() {
        int next = state.requiredLevel() + 1;
        if (isTooLow()) {
            raiseToLowest();
        } else if (isUnderWay()) {
            finishIfCopied();
        } else if (!own().supported().includes(next) || holdOn(next).isPresent()) {
            heldNanos = context.nanos();
        } else if (context.nanos() - heldNanos > TIMEOUTS_TO_SETTLE * context.failureTimeoutNanos()) {
            require(next);
        }
    }

    public ControllerLevels own() {
        return controllers.own();
    }

    public FeatureStatus status() {
        return new FeatureStatus(state.requiredLevel(), controllers.all(), waiting());
    }

    public List<Problem> problems() {
        if (!isTooLow()) {
            return List.of();
        }
        String text =
                "this build processes nothing at feature level %d. It raises the job to level %d once the workers of the earlier build have left. Stop any that still run"
                        .formatted(
                                state.layout().featureLevel(), own().supported().min());
        return List.of(UpgradeProblem.FEATURE_LEVEL_TOO_LOW.of(context.topics().job(), text));
    }

    Assessment assess(Remedy.RaiseFeatureLevel remedy) {
        int level = remedy.level().orElse(own().supported().max());
        if (level <= state.requiredLevel()) {
            return new Assessment.Refused("the job is at feature level " + state.requiredLevel() + " already"
                    + (level < state.requiredLevel() ? ", and a level is never lowered" : ""));
        }
        Optional<String> lack = lackOf(level);
        if (lack.isPresent()) {
            return new Assessment.Refused(lack.get());
        }
        String silent = controllers.all().stream()
                .filter(controller -> controller.levels().isEmpty())
                .map(controller ->
                        " The controller at " + controller.address() + " does not answer, so its build is not known.")
                .collect(Collectors.joining());
        return new Assessment.Possible(
                "The job goes from feature level %d to %d, for good. A build of Tidewater that does not support level %d can neither run it nor read its later savepoints.%s"
                        .formatted(state.requiredLevel(), level, level, silent),
                () -> require(level));
    }

    private boolean isTooLow() {
        return state.layout().featureLevel() < own().supported().min();
    }

    /** This needs no copy, since a leader that recovers from an older one raises the job again before it admits anybody. */
    private void raiseToLowest() {
        int lowest = own().supported().min();
        if (lackOf(lowest).isPresent()) {
            return;
        }
        if (state.requiredLevel() < lowest) {
            require(lowest);
        }
        bringIntoForce(lowest);
    }

    private void bringIntoForce(int level) {
        LOG.info("Feature level {} is in force", level);
        context.decisions().decide(new ControlEvent.FeatureLevelRaised(level));
    }

    private boolean isUnderWay() {
        return state.requiredLevel() > state.layout().featureLevel();
    }

    private void require(int level) {
        heldNanos = context.nanos();
        context.decisions().decide(new ControlEvent.FeatureLevelRequired(level));
    }

    /** A copy is uploaded only after what it holds is durable. */
    private void finishIfCopied() {
        int level = state.requiredLevel();
        if (copies.uploaded().filter(copy -> copy.requiredLevel() == level).isPresent()) {
            bringIntoForce(level);
        }
    }

    private Optional<String> waiting() {
        if (isUnderWay()) {
            return Optional.of(
                    "nodes use it once the store has a copy of the control state, which waits for moves and savepoints");
        }
        int next = state.requiredLevel() + 1;
        if (!own().supported().includes(next)) {
            return Optional.empty();
        }
        return Optional.of(holdOn(next)
                .map(why -> "level " + next + " waits, since " + why)
                .orElse("level " + next + " is about to come into force"));
    }

    /** Why the leader does not go to this level by itself, if it does not. */
    private Optional<String> holdOn(int level) {
        return lackOf(level)
                .or(() -> controllers.all().stream()
                        .flatMap(controller -> holdBy(controller, level).stream())
                        .findFirst())
                .or(() -> Optional.of("no worker has joined")
                        .filter(_ -> state.members().isEmpty()));
    }

    private static Optional<String> holdBy(FeatureStatus.Controller controller, int level) {
        String name = "the controller at " + controller.address();
        if (controller.levels().isEmpty()) {
            return Optional.of(name + " does not answer; start it, or run 'tidewater raise-feature-level'");
        }
        return controller
                .levels()
                .flatMap(ControllerLevels::pin)
                .filter(pin -> pin < level)
                .map(pin -> name + " has --feature-level " + pin + "; to go on, run 'tidewater raise-feature-level'");
    }

    /** A term that is dead counts until it is closed, so it is closed at a level that its build had. */
    private Optional<String> lackOf(int level) {
        Stream<Node> workers = state.members().stream()
                .map(member -> new Node(
                        "worker " + member.id(), member.admission().info().featureLevels()));
        Stream<Node> answering = controllers.all().stream()
                .flatMap(controller -> controller.levels().stream()
                        .map(levels -> new Node("the controller at " + controller.address(), levels.supported())));
        return Stream.concat(answering, workers)
                .filter(node -> !node.levels().includes(level))
                .findFirst()
                .map(node -> "%s supports only feature %s; replace it with a build that supports level %d"
                        .formatted(node.name(), node.levels(), level));
    }
}
