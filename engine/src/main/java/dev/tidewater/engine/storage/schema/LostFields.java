package dev.tidewater.engine.storage.schema;

import dev.tidewater.engine.storage.schema.JobSchema.Formats;
import dev.tidewater.engine.storage.schema.JobSchema.StageSchema;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * Code that lacks a stored field erases it from every value that it writes, so it may have the state only if an operator has
 * given the field up by name. That holds for old code beside new as well, which makes it outdated.
 *
 * <p>A field is given up once and for all. It cannot come back, because some values would still have it and others would not,
 * and because the code that was allowed to erase it would go on doing so.
 */
final class LostFields {
    /** A state that two schemas have, or a stage's internal topic, which goes by the stage's name. */
    private record Holder(String stage, String name, Formats declared, Formats stored) {}

    private record Loss(String stage, String holder, String path, boolean tellsApart) {
        String name() {
            return holder + path;
        }

        String field() {
            return path.substring(path.lastIndexOf('.'));
        }
    }

    private LostFields() {}

    /** All these schemas must have the same stages. */
    static Optional<String> obstacle(JobSchema reader, List<JobSchema> writers) {
        for (int i = 0; i < writers.size(); i++) {
            JobSchema writer = writers.get(i);
            for (Holder holder : holders(reader, writer)) {
                // An earlier build's controller logged no descriptions, so its workers may well have them.
                if (reader.namesLostFields() && holder.declared().isSilentAbout(holder.stored())) {
                    return Optional.of(
                            "its stage %s does not describe the fields of %s, as earlier code did, so it might erase some; build it with this version's tidewater-codecs"
                                    .formatted(holder.stage(), holder.name()));
                }
                Optional<String> narrowing = holder.declared().narrowingSince(holder.stored());
                if (narrowing.isPresent()) {
                    return Optional.of("its stage %s cannot read %s: %s"
                            .formatted(holder.stage(), holder.name(), narrowing.get()));
                }
                if (isUncompared(holder, reader, writers)) {
                    return Optional.of(
                            "its stage %s describes the fields of %s, but earlier code did not, so a renamed or retyped field would go unnoticed. Run the earlier jar as it is; or build the same types with this version's tidewater-codecs, give --same-fields %s, and change them only afterwards"
                                    .formatted(holder.stage(), holder.name(), holder.name()));
                }
            }
            for (Loss loss : between(reader, writer)) {
                if (isGone(loss, writers, i)) {
                    continue;
                }
                if (loss.tellsApart()) {
                    return Optional.of(
                            "its stage %s lacks the stored field %s, without which two elements of a set or keys of a map could read as equal; put it back"
                                    .formatted(loss.stage(), loss.name()));
                }
                if (!reader.abandoned().contains(loss.name())) {
                    return Optional.of(
                            "its stage %s lacks the stored field %s, and would erase it; put it back as it was, or give its values up with --abandon-state %s"
                                    .formatted(loss.stage(), loss.name(), loss.name()));
                }
                // The name stays with all later code, but this writer shows that it was given for another stage.
                String inStage = loss.stage() + ":" + loss.name();
                if (writer.abandoned().contains(loss.name())
                        && !reader.abandoned().contains(inStage)) {
                    return Optional.of(
                            "its stage %s lacks the stored field %s, which it kept when that name was given up before; put it back as it was, or give it up too by adding --abandon-state %s"
                                    .formatted(loss.stage(), loss.name(), inStage));
                }
            }
            for (Loss loss : between(writer, reader)) {
                if (writer.abandoned().contains(loss.name()) || wasGivenUpByAnotherPath(loss, writer, writers)) {
                    return Optional.of(
                            "its stage %s has the field %s, which was given up with --abandon-state, so that only some values still have it; give it a new name, or in Protobuf a new number"
                                    .formatted(loss.stage(), loss.name()));
                }
            }
        }
        return Optional.empty();
    }

    /** An operator vouches for the first code that describes the fields. Later code is compared with that. */
    private static boolean isUncompared(Holder holder, JobSchema reader, List<JobSchema> writers) {
        return holder.declared().cannotBeComparedWith(holder.stored())
                && !reader.sameFields().contains(holder.name())
                && writers.stream()
                        .flatMap(other -> holders(reader, other).stream())
                        .noneMatch(other -> other.stage().equals(holder.stage())
                                && other.name().equals(holder.name())
                                && other.stored().describesFields()
                                && !other.declared().cannotBeComparedWith(other.stored()));
    }

    /** Where one type is used in several places, its field is given up in all of them by the name of the first. */
    private static boolean wasGivenUpByAnotherPath(Loss loss, JobSchema writer, List<JobSchema> writers) {
        return !writer.abandoned().isEmpty()
                && writers.stream()
                        .filter(other -> holders(writer, other).stream()
                                .anyMatch(holder -> holder.stage().equals(loss.stage())
                                        && holder.name().equals(loss.holder())
                                        && holder.stored().hasField(loss.path())))
                        .flatMap(other -> between(writer, other).stream())
                        .anyMatch(given -> given.holder().equals(loss.holder())
                                && given.field().equals(loss.field())
                                && writer.abandoned().contains(given.name()));
    }

    /** Whether other code has been allowed to drop a field of one of the writers: by name, or later on by a build that did not ask. */
    private static boolean isGone(Loss loss, List<JobSchema> writers, int index) {
        for (int i = 0; i < writers.size(); i++) {
            JobSchema other = writers.get(i);
            boolean wasAllowed = other.abandoned().contains(loss.name())
                    || (i > index
                            && !other.namesLostFields()
                            && !writers.get(index).namesLostFields());
            if (wasAllowed && between(other, writers.get(index)).contains(loss)) {
                return true;
            }
        }
        return false;
    }

    private static List<Loss> between(JobSchema reader, JobSchema writer) {
        return holders(reader, writer).stream()
                .flatMap(holder -> holder.declared()
                        .lostFields(holder.stored())
                        .map(field -> new Loss(holder.stage(), holder.name(), field.path(), field.tellsApart())))
                .toList();
    }

    private static List<Holder> holders(JobSchema reader, JobSchema writer) {
        List<Holder> holders = new ArrayList<>();
        for (int i = 0; i < reader.stages().size(); i++) {
            StageSchema now = reader.stages().get(i);
            StageSchema then = writer.stages().get(i);
            if (now.records().isPresent() && then.records().isPresent()) {
                holders.add(new Holder(
                        now.name(),
                        now.name(),
                        now.records().get(),
                        then.records().get()));
            }
            for (JobSchema.StateSchema stored : then.states()) {
                now.states().stream()
                        .filter(state -> state.name().equals(stored.name()))
                        .forEach(state ->
                                holders.add(new Holder(now.name(), state.name(), state.values(), stored.values())));
            }
        }
        return holders;
    }
}
