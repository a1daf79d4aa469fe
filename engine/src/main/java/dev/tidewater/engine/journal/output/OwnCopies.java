package dev.tidewater.engine.journal.output;

import dev.tidewater.engine.port.LateCopy;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** The late copies of one publisher's records. A term watches for them while it lives, and journals them so that the controller can go on with that. */
public final class OwnCopies implements DuplicateMonitor.Holder {
    private final Set<LateCopy> held = new LinkedHashSet<>();
    private final List<LateCopy> unjournaled = new ArrayList<>();
    private final Set<LateCopy.Repeat> repeats = new LinkedHashSet<>();

    void add(LateCopy copy) {
        held.add(copy);
        unjournaled.add(copy);
    }

    /** For a commit: those that no earlier commit has, or all if it restates. */
    public List<LateCopy> takeForCommit(boolean restates) {
        List<LateCopy> taken = List.copyOf(restates ? held : unjournaled);
        unjournaled.clear();
        return taken;
    }

    public List<LateCopy.Repeat> repeats() {
        return List.copyOf(repeats);
    }

    @Override
    public List<LateCopy> copies() {
        return List.copyOf(held);
    }

    /** Its restatements hold them all. */
    @Override
    public boolean isCrowded() {
        return held.size() > DuplicateMonitor.MAX_PER_RECORD;
    }

    @Override
    public void onExpired(List<LateCopy> copies) {
        copies.forEach(held::remove);
    }

    @Override
    public void onRepeat(LateCopy.Repeat repeat) {
        repeats.add(repeat);
    }
}
