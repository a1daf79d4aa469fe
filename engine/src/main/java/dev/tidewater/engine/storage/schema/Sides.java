package dev.tidewater.engine.storage.schema;

import dev.tidewater.engine.storage.schema.JobSchema.Formats;
import dev.tidewater.engine.storage.schema.JobSchema.StageSchema;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.function.IntPredicate;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** The two sides of a stage whose records are those of a join or a {@code connect}. A stored record says only which side it came from. */
public final class Sides {
    private static final Pattern SIDES = Pattern.compile("\\[(.*?)] with \\[(.*?)]");

    /** The groups of {@link #SIDES}. A join's table is on the right. */
    private static final int LEFT = 1;

    static final int RIGHT = 2;

    private static final String REFERRING_ROW = ".referring-row";

    private Sides() {}

    /**
     * Why other code than has been at work needs an operator's word that it has swapped no sides, if it does. Only the job's functions
     * tell such sides apart, and those have no identity from one build to the next.
     *
     * @param last the schema of the last code that was at work, as that code had it
     */
    static Optional<String> doubtAbout(JobSchema reader, Optional<JobSchema> last, IntPredicate isKept) {
        return reader.stages().stream()
                .filter(stage -> !reader.sameFields().contains(stage.name())
                        && haveOneOrigin(stage, reader, last)
                        && haveLikeCodecs(stage)
                        && isKept.test(reader.stages().indexOf(stage)))
                .findFirst()
                .map(stage ->
                        "its stage %s has two sides with the same topic and the same format, so nothing shows whether they have changed places. If they are in the order that they had, give --same-fields %s. If not, put them back first"
                                .formatted(stage.name(), Vouching.forShell(stage.name())));
    }

    /**
     * A stream and its table cannot change places, but the stream may have sides of its own. Different senders tell two sides of one
     * topic apart, unless they have been renamed.
     */
    private static boolean haveOneOrigin(StageSchema stage, JobSchema schema, Optional<JobSchema> last) {
        boolean keepsItsSenders = last.flatMap(writer -> writer.stageNamed(stage.name()))
                .filter(was -> was.sides().equals(stage.sides()))
                .isPresent();
        return SIDES.matcher(stage.sides())
                .results()
                .skip(hasFixedSides(stage) ? 1 : 0)
                .filter(sides -> !keepsItsSenders
                        || !Collections.disjoint(Wiring.namesIn(sides.group(LEFT)), Wiring.namesIn(sides.group(RIGHT))))
                .anyMatch(sides -> !Collections.disjoint(
                        topicsBehind(sides.group(LEFT), schema), topicsBehind(sides.group(RIGHT), schema)));
    }

    /** Those of a stream's join with a table, and those of the last stage of a join by foreign key, which its author never sees. */
    private static boolean hasFixedSides(StageSchema stage) {
        return !HeldRecords.rowsOf(stage).isEmpty()
                || stage.states().stream().anyMatch(state -> state.name().equals(stage.name() + REFERRING_ROW));
    }

    private static List<String> topicsBehind(String senders, JobSchema schema) {
        return Wiring.withUpstream(Wiring.namesIn(senders), schema).stream()
                .flatMap(feeder -> schema.stageNamed(feeder).stream())
                .map(feeder -> Wiring.of(feeder).topic())
                .toList();
    }

    /** Whether two of its codecs could change places unnoticed. */
    private static boolean haveLikeCodecs(StageSchema stage) {
        List<Formats> codecs = stage.records().orElseThrow().parts().stream()
                .map(part -> new Formats(part.written(), part.older(), List.of(part)))
                .toList();
        return IntStream.range(0, codecs.size())
                .anyMatch(index -> codecs.subList(0, index).stream()
                        .anyMatch(
                                other -> readsWhole(codecs.get(index), other) && readsWhole(other, codecs.get(index))));
    }

    private static boolean readsWhole(Formats reader, Formats stored) {
        return reader.canRead(stored) && reader.lostFields(stored).findAny().isEmpty();
    }

    /**
     * Why a stage of both schemas would take one side's records for the other's, if it would. It goes by topics too, since the stages
     * that read them may have been renamed.
     */
    public static Optional<String> swap(String stage, JobSchema before, JobSchema after) {
        for (int side = LEFT; side <= RIGHT; side++) {
            int other = LEFT + RIGHT - side;
            if (hasCrossed(
                            feedersOf(stage, side, after),
                            feedersOf(stage, side, before),
                            feedersOf(stage, other, before))
                    || hasCrossed(
                            topicsOf(stage, side, after),
                            topicsOf(stage, side, before),
                            topicsOf(stage, other, before))) {
                return Optional.of(
                        "joins %s, but the state is that of one which joins %s; put the sides back in that order"
                                .formatted(
                                        sidesOf(stage, after).orElseThrow().group(),
                                        sidesOf(stage, before).orElseThrow().group()));
            }
        }
        return Optional.empty();
    }

    private static boolean hasCrossed(List<String> now, List<String> wasHere, List<String> wasOpposite) {
        return now.stream().anyMatch(each -> wasOpposite.contains(each) && !wasHere.contains(each));
    }

    private static Optional<MatchResult> sidesOf(String stage, JobSchema schema) {
        return SIDES.matcher(schema.stageNamed(stage).orElseThrow().sides())
                .results()
                .findFirst();
    }

    /** The stages whose records reach one side of a stage. There are none unless it has two. */
    static List<String> feedersOf(String stage, int side, JobSchema schema) {
        return sidesOf(stage, schema)
                .map(sides -> List.copyOf(Wiring.withUpstream(Wiring.namesIn(sides.group(side)), schema)))
                .orElse(List.of());
    }

    /** Those of them that read the job's inputs. */
    static List<String> sourcesOf(String stage, int side, JobSchema schema) {
        List<String> feeders = feedersOf(stage, side, schema);
        return schema.stageNames().stream()
                .filter(feeders::contains)
                .filter(feeder -> !Wiring.of(feeder, schema).isInternal())
                .toList();
    }

    static List<String> topicsOf(String stage, int side, JobSchema schema) {
        return sourcesOf(stage, side, schema).stream()
                .map(source -> Wiring.of(source, schema).topic())
                .toList();
    }
}
