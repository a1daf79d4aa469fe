package dev.tidewater.engine.storage.schema;

import dev.tidewater.engine.storage.schema.JobSchema.StageSchema;
import dev.tidewater.engine.storage.schema.JobSchema.StateSchema;
import java.util.List;
import java.util.regex.Pattern;

/**
 * Tells from a schema which stages hold records back, and words what an operator is told about those. The operators are known by the
 * names of their states, which are a stored format, and so are the same in the schemas of every build.
 */
public final class HeldRecords {
    /** Follows a stage's name in {@code --drop} or {@code --same-fields}, to stand for the records that it holds. */
    static final String HELD = ":held";

    private static final String ROW = ".row";
    private static final String WAITING = ".waiting";
    private static final Pattern FOR_THE_WATERMARK =
            Pattern.compile("[\\w-]+\\.(waiting|(panes|windows|sessions|updates)-.+)");

    private HeldRecords() {}

    /** Whether a state is that of a window, or of the records in front of an operator that takes them in time order. */
    static boolean waitIn(String state) {
        return FOR_THE_WATERMARK.matcher(state).matches();
    }

    /** The states in which a stage's joins, of either kind, keep a table. */
    static List<String> rowsOf(StageSchema stage) {
        return stage.sides().isEmpty()
                ? List.of()
                : statesOf(stage).stream().filter(name -> name.endsWith(ROW)).toList();
    }

    static boolean mayBeIn(StageSchema stage) {
        return !plainJoinsOf(stage).isEmpty() || statesOf(stage).stream().anyMatch(HeldRecords::waitIn);
    }

    /**
     * Whether new code would finish what a stage's join holds. Those events are as they were in its topic, and in no declared state, and
     * they hold the watermark back only if the stage had event time. Other operators' records are judged with their states.
     */
    static boolean carryOver(StageSchema was, StageSchema now) {
        return plainJoinsOf(was).isEmpty()
                || (plainJoinsOf(now).equals(plainJoinsOf(was))
                        && Compatibility.unreadableRecords(now, was).isEmpty()
                        && Wiring.of(now).hasEventTime() == Wiring.of(was).hasEventTime());
    }

    public static String ofDroppedStage(String stage) {
        return ("stage %s holds records, open windows or timers that wait for the watermark, and dropping it would lose their results."
                        + " To keep them, keep the stage and its operators under their names. To give them up, add %s")
                .formatted(stage, consentFor(stage));
    }

    public static String ofStuckJoin(String stage) {
        return ("the join of stage %s holds events until its table has caught up, and must finish them first. See join-waiting."
                        + " If the new graph drops that stage and its table cannot be mended, give them up by adding %s")
                .formatted(stage, consentFor(stage));
    }

    public static String ofJoinWithOneSource(String stage) {
        return ("the join of stage %s held events that the new graph could not finish. Its stream cannot stop before its table,"
                        + " since one stage feeds both. Pause the producers of its inputs until the graph has changed")
                .formatted(stage);
    }

    static String ofOtherCode(String stage) {
        return ("other code has sent its stage %s records that still wait for a change of a broadcast table. If an output or a step has"
                        + " moved to or from the stages before that one, they would miss it or pass it twice. In that case start with"
                        + " the code that took the savepoint, and take another when no partition lags. Otherwise give --same-fields %s")
                .formatted(stage, Vouching.forShell(stage + HELD));
    }

    private static String consentFor(String stage) {
        return "--drop " + Vouching.forShell(stage + HELD);
    }

    static List<String> plainJoinsOf(StageSchema stage) {
        return rowsOf(stage).stream()
                .map(row -> row.substring(0, row.length() - ROW.length()))
                .filter(join -> !statesOf(stage).contains(join + WAITING))
                .toList();
    }

    private static List<String> statesOf(StageSchema stage) {
        return stage.states().stream().map(StateSchema::name).toList();
    }
}
