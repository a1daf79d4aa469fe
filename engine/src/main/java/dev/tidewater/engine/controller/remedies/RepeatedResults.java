package dev.tidewater.engine.controller.remedies;

import dev.tidewater.engine.controller.log.ControlEvent;
import dev.tidewater.engine.controller.log.LeaderContext;
import dev.tidewater.engine.journal.output.DuplicateMonitor;
import dev.tidewater.engine.port.LateCopy;
import dev.tidewater.engine.protocol.Report;
import dev.tidewater.engine.protocol.problem.OutputProblem;
import dev.tidewater.engine.protocol.problem.Problem;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Watches for the late copies that workers report and that closers find in journals. One that was written stays in the status until an operator has seen it. */
public final class RepeatedResults implements DuplicateMonitor.Holder {
    private static final Logger LOG = LoggerFactory.getLogger(RepeatedResults.class);
    private static final int TIMEOUTS_PER_SURVEY = 3;
    private static final int MAX_LISTED = 10;

    private final LeaderContext context;

    public RepeatedResults(LeaderContext context) {
        this.context = context;
    }

    public void start() {
        new DuplicateMonitor(context.ports(), this)
                .start(context.settings().failureTimeout().multipliedBy(TIMEOUTS_PER_SURVEY));
    }

    public void onReport(Report report) {
        List<LateCopy> unlogged = report.lateCopies().stream()
                .filter(copy -> !context.state().repeats().isAwaited(copy))
                .toList();
        if (!unlogged.isEmpty()) {
            context.decisions().decide(new ControlEvent.CopiesAwaited(unlogged));
        }
        report.repeats().forEach(this::onRepeat);
    }

    @Override
    public List<LateCopy> copies() {
        return context.state().repeats().awaited();
    }

    /** Those that one record has no room for expire at a later look. */
    @Override
    public void onExpired(List<LateCopy> copies) {
        context.decisions()
                .decide(new ControlEvent.CopiesExpired(
                        copies.stream().limit(DuplicateMonitor.MAX_PER_RECORD).toList()));
    }

    @Override
    public void onRepeat(LateCopy.Repeat repeat) {
        if (!context.state().repeats().isKnown(repeat)) {
            LOG.error("Results were written a second time, at {}", placeOf(repeat));
            context.decisions().decide(new ControlEvent.RepeatFound(repeat));
        }
    }

    public List<Problem> problems() {
        return describe().stream()
                .map(what -> "results were " + what
                        + ", since the partition was emptied or created again while a copy was on its way."
                        + " Have its readers discard those records. To clear this, run 'tidewater accept-loss'")
                .map(text -> OutputProblem.RESULTS_REPEATED
                        .of(context.state().repeats().found().getFirst().partition(), text)
                        .withRemedy(Problem.ACCEPT_LOSS))
                .toList();
    }

    /** Adds the repeats to whatever else {@code accept-loss} would accept. */
    Assessment assess(Assessment losses) {
        Optional<String> repeats = describe().map(what -> "Results were " + what + ". They stay there.");
        if (repeats.isEmpty()) {
            return losses;
        }
        Runnable accept = () -> context.decisions().decide(new ControlEvent.RepeatsAccepted());
        return switch (losses) {
            case Assessment.Refused _ -> new Assessment.Possible(repeats.get(), accept);
            case Assessment.Possible(String consequence, Runnable decide) ->
                new Assessment.Possible(repeats.get() + "\n" + consequence, () -> {
                    accept.run();
                    decide.run();
                });
        };
    }

    private Optional<String> describe() {
        List<LateCopy.Repeat> found = context.state().repeats().found();
        String more = found.size() > MAX_LISTED
                ? " and " + (found.size() - MAX_LISTED) + " more places in the controller's log"
                : "";
        return found.isEmpty()
                ? Optional.empty()
                : Optional.of(found.stream()
                        .limit(MAX_LISTED)
                        .map(RepeatedResults::placeOf)
                        .collect(Collectors.joining(", ", "written a second time, at ", more)));
    }

    private static String placeOf(LateCopy.Repeat repeat) {
        return "offsets " + repeat.firstOffset() + " to " + repeat.lastOffset() + " of " + repeat.partition();
    }
}
