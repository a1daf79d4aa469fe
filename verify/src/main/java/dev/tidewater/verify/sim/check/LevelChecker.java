package dev.tidewater.verify.sim.check;

import dev.tidewater.engine.controller.log.ControlEvent;
import dev.tidewater.engine.keyspace.Term;
import dev.tidewater.engine.wire.FeatureLevels;
import dev.tidewater.verify.sim.world.Violation;
import java.util.LinkedHashMap;
import java.util.Map;

/** No worker has an open term while a feature level is in force that its build lacks, since it would misread what others write. */
final class LevelChecker {
    private final Map<Term, FeatureLevels> open = new LinkedHashMap<>();
    private int level;

    void onDecision(ControlEvent event) {
        switch (event) {
            case ControlEvent.Created created -> {
                open.clear();
                level = created.layout().featureLevel();
            }
            case ControlEvent.Restored restored -> {
                open.clear();
                level = restored.layout().featureLevel();
            }
            case ControlEvent.Restated restated -> {
                open.clear();
                restated.layout().ifPresent(layout -> level = layout.featureLevel());
                restated.members()
                        .forEach(member -> open.put(
                                member.term(), member.admission().info().featureLevels()));
            }
            case ControlEvent.Admitted admitted ->
                open.put(
                        admitted.admission().term(), admitted.admission().info().featureLevels());
            case ControlEvent.TermEnded ended -> open.remove(ended.term());
            case ControlEvent.FeatureLevelRaised raised -> level = raised.level();
            default -> {
                return;
            }
        }
        open.forEach((term, supported) -> {
            if (!supported.includes(level)) {
                throw new Violation(
                        "P11", term + " supports only feature " + supported + ", but is open at level " + level);
            }
        });
    }
}
