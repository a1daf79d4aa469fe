package dev.tidewater.node.importing;

import dev.tidewater.api.spi.KeyUse;
import dev.tidewater.engine.storage.schema.Compatibility;
import dev.tidewater.engine.storage.schema.JobSchema;
import dev.tidewater.engine.storage.schema.JobSchema.StageSchema;
import dev.tidewater.engine.storage.schema.JobSchema.StateSchema;
import dev.tidewater.engine.storage.schema.Sides;
import dev.tidewater.node.problem.ProblemException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.stream.Stream;

/**
 * What an imported savepoint keeps of the schemas that wrote an export, so that later code is held to them as it would be by the
 * exported savepoint. An import may also change a job's layout, so this goes state by state. A state that the importing code could
 * not have taken over starts afresh, but only if all its cells were rebuilt from their fields and nothing of it was given up.
 */
final class EarlierWriters {
    private record Place(String stage, String state) {}

    private EarlierWriters() {}

    /**
     * Oldest first, and ending with the importing code.
     *
     * @throws ProblemException if that code would erase, misread or revive what is imported
     */
    static List<JobSchema> with(JobSchema importing, List<JobSchema> exported, Collection<StageLayout> stages) {
        List<String> abandoned = exported.stream()
                .flatMap(writer -> writer.abandoned().stream())
                .distinct()
                .sorted()
                .toList();
        JobSchema own = new JobSchema(asImported(importing, stages), abandoned, true)
                .withPrints(importing.prints())
                .withCanonicalKeys(importing.canonicalKeys())
                .withKeyPrints(importing.keyPrints())
                .withKeyFieldChecks(importing.keyFieldChecks());
        Set<Place> kept = new HashSet<>();
        for (StageLayout stage : stages) {
            requireSameSides(own, exported, stage.stage().name());
            if (stage.keepsRecordBytes()) {
                requireSameRecords(own, exported, stage.stage().name());
            }
            for (String state : statesOf(exported, stage.stage().name())) {
                Place place = new Place(stage.stage().name(), state);
                boolean isDeclared = statesOf(List.of(own), place.stage()).contains(state);
                if (!isDeclared && !abandoned.contains(state)) {
                    continue;
                }
                // Both sides lose their other states, or those would seem to have been abandoned and declared again.
                BiPredicate<String, String> isHere = (ofStage, name) -> place.equals(new Place(ofStage, name));
                Optional<String> obstacle =
                        obstacle(laidOutAs(own, List.of(own), isHere).getFirst(), laidOutAs(own, exported, isHere));
                if (obstacle.isEmpty()) {
                    kept.add(place);
                } else if (stage.keepsBytesOf(state)
                        || changesClock(own, exported, place)
                        || abandoned.stream().anyMatch(name -> name.equals(state) || name.startsWith(state + "."))) {
                    throw refusal(obstacle.get());
                }
            }
        }
        List<JobSchema> writers = laidOutAs(own, exported, (stage, state) -> kept.contains(new Place(stage, state)));
        Optional<String> obstacle = obstacle(own, writers);
        if (obstacle.isPresent()) {
            throw refusal(obstacle.get());
        }
        return Stream.concat(writers.stream().filter(writer -> !writer.equals(own)), Stream.of(own))
                .toList();
    }

    private static List<StageSchema> asImported(JobSchema importing, Collection<StageLayout> stages) {
        List<String> withKeys = stages.stream()
                .map(StageLayout::stage)
                .filter(stage -> stage.keyUse() != KeyUse.NONE)
                .map(stage -> stage.name())
                .toList();
        return importing.stages().stream()
                .map(stage -> withKeys.contains(stage.name()) ? stage.imported() : stage)
                .toList();
    }

    /** A join's cells say only that a record is left or right, even those that are rebuilt from their fields. */
    private static void requireSameSides(JobSchema own, List<JobSchema> exported, String stage) {
        exported.stream()
                .filter(writer -> writer.stageNames().contains(stage))
                .flatMap(writer -> Sides.swap(stage, writer, own).stream())
                .findFirst()
                .ifPresent(obstacle -> {
                    throw refusal("its stage " + stage + " " + obstacle);
                });
    }

    /** The events and rows that a join holds are not rebuilt from their fields. */
    private static void requireSameRecords(JobSchema own, List<JobSchema> exported, String stage) {
        for (JobSchema writer : exported) {
            Optional<String> obstacle = Compatibility.ofRecordsFrom(only(stage, own), only(stage, writer));
            if (obstacle.isPresent()) {
                throw refusal(obstacle.get());
            }
        }
    }

    private static JobSchema only(String stage, JobSchema schema) {
        return new JobSchema(
                schema.stages().stream().filter(it -> it.name().equals(stage)).toList(), List.of(), true);
    }

    /** A cell that is rebuilt still has the end that was exported. */
    private static boolean changesClock(JobSchema own, List<JobSchema> exported, Place place) {
        return Stream.concat(exported.stream(), Stream.of(own))
                        .flatMap(writer -> statesOf(writer, place.stage()))
                        .filter(state -> state.name().equals(place.state())
                                && !state.clock().isEmpty())
                        .map(StateSchema::clock)
                        .distinct()
                        .count()
                > 1;
    }

    /** An import has no --same-fields, so what an earlier release did not describe is not held against it. */
    private static Optional<String> obstacle(JobSchema own, List<JobSchema> writers) {
        List<String> all = own.stageNames().stream()
                .flatMap(stage -> statesOf(List.of(own), stage).stream())
                .toList();
        return Compatibility.ofState(own.withSameFields(all), writers);
    }

    /** The writers with the importing code's stages, and of their own states only some. */
    private static List<JobSchema> laidOutAs(
            JobSchema own, List<JobSchema> writers, BiPredicate<String, String> keeps) {
        List<JobSchema> laidOut = new ArrayList<>();
        for (JobSchema writer : writers) {
            List<StageSchema> stages = own.stages().stream()
                    .map(stage -> new StageSchema(
                            stage.name(),
                            stage.wiring(),
                            stage.keyFormat(),
                            stage.records(),
                            statesOf(writer, stage.name())
                                    .filter(state -> keeps.test(stage.name(), state.name()))
                                    .toList(),
                            stage.keyFields(),
                            stage.sides(),
                            stage.checksKeys(),
                            stage.hasImportedKeys()))
                    .toList();
            laidOut.add(new JobSchema(stages, writer.abandoned(), writer.namesLostFields())
                    .withPrints(own.prints())
                    .withCanonicalKeys(own.canonicalKeys())
                    .withKeyPrints(own.keyPrints())
                    .withKeyFieldChecks(own.keyFieldChecks()));
        }
        return laidOut.stream().distinct().toList();
    }

    private static List<String> statesOf(List<JobSchema> writers, String stage) {
        return writers.stream()
                .flatMap(writer -> statesOf(writer, stage))
                .map(StateSchema::name)
                .distinct()
                .toList();
    }

    private static Stream<StateSchema> statesOf(JobSchema writer, String stage) {
        return writer.stages().stream().filter(it -> it.name().equals(stage)).flatMap(it -> it.states().stream());
    }

    private static ProblemException refusal(String obstacle) {
        return new ProblemException("this code cannot take over the exported state: " + obstacle
                + ". Import with the exported job's own code, and change it when the job starts. If you have rewritten every such"
                + " value for this code, remove \"writers\" from the export's first line");
    }
}
