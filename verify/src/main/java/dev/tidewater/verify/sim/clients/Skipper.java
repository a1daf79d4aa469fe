package dev.tidewater.verify.sim.clients;

import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.protocol.CallSite;
import dev.tidewater.engine.protocol.Remedy;
import dev.tidewater.engine.protocol.RemedyAnswer;
import dev.tidewater.verify.sim.check.SkipChecker;
import dev.tidewater.verify.sim.world.Dice;
import dev.tidewater.verify.sim.world.Timeline;
import dev.tidewater.verify.sim.world.Violation;
import dev.tidewater.verify.sim.world.World;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Consumer;

/**
 * An operator who skips whatever the status says a range is blocked on. It asks first, waits, confirms, and once a skip has been
 * applied never sends it again, so one that the job forgets blocks it for good.
 */
public final class Skipper {
    private static final long POLL_NANOS = 100 * Timeline.MILLIS;

    private final Timeline timeline;
    private final Dice dice;
    private final Operator operator;
    private final SkipChecker checker;
    private final Set<CallSite> inHand = new HashSet<>();

    public Skipper(World world, Operator operator, SkipChecker checker) {
        this.timeline = world.timeline();
        this.dice = world.dice().fork();
        this.operator = operator;
        this.checker = checker;
    }

    public void start() {
        operator.status().stream()
                .flatMap(job -> job.ranges().stream())
                .flatMap(range -> range.blockedOn().stream())
                .filter(inHand::add)
                .forEach(this::consider);
        timeline.after(POLL_NANOS, this::start);
    }

    /** Skips a record that no range has come to, and says when that is durable. */
    public void force(CallSite site, Runnable then) {
        String poison = checker.poisonAt(site).orElseThrow();
        checker.onConfirming(poison);
        send(
                new Remedy.SkipRecord(site, SkipChecker.isForDeadLetters(poison), true),
                true,
                applied -> timeline.after(POLL_NANOS, applied ? then : () -> force(site, then)));
    }

    private void consider(CallSite site) {
        String poison = checker.poisonAt(site)
                .orElseThrow(
                        () -> new Violation("P5", "a range is said to be blocked on " + site + ", which is sound"));
        Remedy skip = new Remedy.SkipRecord(site, SkipChecker.isForDeadLetters(poison), false);
        CallSite next = CallSite.ofRecord(site.stage(), site.partition(), site.offset() + 1);
        if (checker.poisonAt(next).isEmpty()) {
            send(new Remedy.SkipRecord(next, false, false), true, Skipper::requireNotApplied);
        }
        send(skip, false, _ -> {});
        timeline.after(dice.spread(Timeline.MILLIS, 1500 * Timeline.MILLIS), () -> {
            checker.onConfirming(poison);
            confirm(skip, site);
        });
    }

    private void confirm(Remedy skip, CallSite site) {
        send(skip, true, applied -> {
            if (!applied) {
                inHand.remove(site);
            }
        });
    }

    private void send(Remedy remedy, boolean confirmed, Consumer<Boolean> applied) {
        operator.client()
                .remedy(
                        remedy,
                        confirmed,
                        result -> applied.accept(result instanceof Result.Ok<RemedyAnswer>(RemedyAnswer answer)
                                && answer.kind() == RemedyAnswer.Kind.APPLIED));
    }

    private static void requireNotApplied(boolean applied) {
        if (applied) {
            throw new Violation("P1", "a record was skipped that no range is blocked on");
        }
    }
}
