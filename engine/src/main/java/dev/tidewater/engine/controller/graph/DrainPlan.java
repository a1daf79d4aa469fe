package dev.tidewater.engine.controller.graph;

import dev.tidewater.api.Job;
import dev.tidewater.api.Stage;
import dev.tidewater.api.spi.TableLookup;
import dev.tidewater.engine.controller.savepoints.Cut.Visit;
import dev.tidewater.engine.protocol.ClosingNeeds;
import dev.tidewater.engine.protocol.HeldCheck;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * The order in which a change of the graph stops the old stages. A stage stops after its senders. A join's stream stops before its
 * table, which works on until the join has finished every event, each with the row of its time.
 *
 * <p>No order does that for a join whose two sides come from one stage. Such a join keeps what it holds if the new graph can finish
 * that. If not, it must be found empty, like a dropped stage that holds records for the watermark.
 *
 * <p>A record that waits for its turn before a broadcast lookup is still in flight. So each stage lets all of those go on before it stops.
 */
final class DrainPlan {
    /** @param visits follow once the stage is stopped, and make the next one ready to be */
    record Step(int stage, List<Visit> visits) {}

    private final Job job;
    private final ClosingNeeds needs;
    private final List<Step> steps = new ArrayList<>();

    /** While the plan is made: the stages that are still at work, and the joins among them that may hold events. */
    private final List<Integer> running = new ArrayList<>();

    private final Map<Integer, TableLookup.Sides> unfinished = new TreeMap<>();
    private final List<Integer> finished = new ArrayList<>();

    /** @param finishesJoins false if the job's workers may not know how to */
    DrainPlan(Job job, ClosingNeeds needs, boolean finishesJoins) {
        this.job = job;
        this.needs = needs;
        for (int stage = 0; stage < job.stages().size(); stage++) {
            running.add(stage);
            TableLookup<?, ?> lookup = job.stages().get(stage).tableLookup();
            if (finishesJoins && lookup != null && !needs.givenUp().contains(nameOf(stage))) {
                unfinished.put(stage, lookup.sides());
            }
        }
        unfinished
                .values()
                .removeIf(sides -> running.stream()
                        .anyMatch(stage -> feeds(stage, sides.stream()) && feeds(stage, sides.table())));
        while (!running.isEmpty()) {
            steps.add(stop(chooseNext()));
        }
    }

    List<Step> steps() {
        return steps;
    }

    /** Finds out, with nothing stopped, about the records that stopping would not release. */
    List<Visit> rehearsal() {
        return IntStream.range(0, job.stages().size())
                .mapToObj(stage -> isJoin(nameOf(stage)) ? Visit.plain(stage) : checking(stage))
                .toList();
    }

    boolean isReplaced(int stage) {
        return needs.replaced().contains(nameOf(stage));
    }

    boolean isJoin(String stage) {
        return job.stages().get(numberOf(stage)).tableLookup() != null;
    }

    private Step stop(int stage) {
        running.remove(Integer.valueOf(stage));
        unfinished.values().removeIf(sides -> feeds(stage, sides.table()));
        List<Visit> visits = new ArrayList<>(List.of(checking(stage)));
        for (int join : List.copyOf(unfinished.keySet())) {
            if (streamOf(join).stream().map(this::numberOf).allMatch(this::isSilent)) {
                unfinished.remove(join);
                finished.add(join);
                visits.add(new Visit(join, Optional.of(HeldCheck.AWAIT)));
            }
        }
        if (!running.isEmpty()) {
            visits.add(Visit.plain(chooseNext()));
        }
        return new Step(stage, visits.stream().map(Visit::flushingTurns).toList());
    }

    private int chooseNext() {
        return running.stream()
                .filter(stage -> sendersOf(stage).stream().map(this::numberOf).noneMatch(running::contains))
                .filter(stage -> unfinished.values().stream().noneMatch(sides -> feeds(stage, sides.table())))
                .findFirst()
                .orElse(running.getFirst());
    }

    /** A join has no timers but its own, so once it has finished its stream's events it sends nothing more. */
    private boolean isSilent(int stage) {
        return !running.contains(stage) || finished.contains(stage);
    }

    private Visit checking(int stage) {
        TableLookup<?, ?> lookup = job.stages().get(stage).tableLookup();
        boolean mayHold = !finished.contains(stage)
                && (lookup == null || !lookup.sides().sharesKeyOrder() || lookup.joinsSpellingsOfOneKey());
        return mayHold && needs.emptied().contains(nameOf(stage))
                ? new Visit(stage, Optional.of(HeldCheck.REPORT))
                : Visit.plain(stage);
    }

    private boolean feeds(int stage, List<String> others) {
        return others.stream().map(this::numberOf).anyMatch(other -> other == stage || feeds(stage, sendersOf(other)));
    }

    private List<String> streamOf(int join) {
        return Objects.requireNonNull(unfinished.get(join)).stream();
    }

    private List<String> sendersOf(int stage) {
        return job.sendersTo(job.stages().get(stage)).stream().map(Stage::name).toList();
    }

    private String nameOf(int stage) {
        return job.stages().get(stage).name();
    }

    private int numberOf(String stage) {
        return job.stages().stream().map(Stage::name).toList().indexOf(stage);
    }
}
