package dev.tidewater.engine.controller.log;

import dev.tidewater.engine.journal.output.DuplicateMonitor;
import dev.tidewater.engine.port.LateCopy;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * What the control log says of late copies. None is given up before it expires. Those that a restatement has no room for are logged
 * again after it, and the log is trimmed only then.
 */
public final class LateCopies {
    private final Set<LateCopy> awaited = new LinkedHashSet<>();
    private List<LateCopy.Repeat> found = List.of();
    private List<LateCopy.Repeat> accepted = List.of();

    public List<LateCopy> awaited() {
        return List.copyOf(awaited);
    }

    public boolean isAwaited(LateCopy copy) {
        return awaited.contains(copy);
    }

    public List<LateCopy.Repeat> found() {
        return found;
    }

    public boolean isKnown(LateCopy.Repeat repeat) {
        return found.contains(repeat) || accepted.contains(repeat);
    }

    void apply(ControlEvent.OfRepeats event) {
        switch (event) {
            case ControlEvent.CopiesAwaited(List<LateCopy> copies) -> awaited.addAll(copies);
            case ControlEvent.CopiesExpired(List<LateCopy> copies) -> copies.forEach(awaited::remove);
            case ControlEvent.RepeatFound(LateCopy.Repeat repeat) -> found = lastOf(found, List.of(repeat));
            case ControlEvent.RepeatsAccepted _ -> {
                accepted = lastOf(accepted, found);
                found = List.of();
            }
        }
    }

    LoggedRepeats restate() {
        return new LoggedRepeats(
                awaited.stream().limit(DuplicateMonitor.MAX_PER_RECORD).toList(), found, accepted);
    }

    List<LateCopy> beyondRestatement() {
        return awaited.stream().skip(DuplicateMonitor.MAX_PER_RECORD).toList();
    }

    /** The leader may fail before it has logged the rest again, so a full restatement takes away none that earlier records gave. */
    void restore(LoggedRepeats restated) {
        if (restated.awaited().size() < DuplicateMonitor.MAX_PER_RECORD) {
            awaited.clear();
        }
        awaited.addAll(restated.awaited());
        found = restated.found();
        accepted = restated.accepted();
    }

    private static List<LateCopy.Repeat> lastOf(List<LateCopy.Repeat> earlier, List<LateCopy.Repeat> later) {
        List<LateCopy.Repeat> all =
                Stream.concat(earlier.stream(), later.stream()).distinct().toList();
        return List.copyOf(all.subList(Math.max(0, all.size() - DuplicateMonitor.MAX_PER_RECORD), all.size()));
    }
}
