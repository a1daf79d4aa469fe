package dev.tidewater.api.spi;

import dev.tidewater.api.MapSpec;
import dev.tidewater.api.Stage;
import dev.tidewater.api.StateSpec;
import dev.tidewater.api.Timer;
import java.util.Optional;

/**
 * Where an operator with {@code erasedBy} lists each key's timers. An erasure finds no others, so whatever sets one from outside must
 * list it too. A job has no need of this class.
 *
 * @param operator its name and the dot after that
 */
public record ErasableTimers(String operator, MapSpec<Timer, Boolean> list) {
    /** The end of the list's name. */
    public static final String STATE = "timers";

    @SuppressWarnings("unchecked") // Only that operator declares both of these states.
    public static Optional<ErasableTimers> of(Stage<?, ?> stage) {
        return stage.states().stream()
                .map(StateSpec::name)
                .filter(name -> stage.isInternal() && name.endsWith("." + SourceMark.ERASED_AT))
                .map(name -> name.substring(0, name.length() - SourceMark.ERASED_AT.length()))
                .flatMap(operator -> stage.states().stream()
                        .filter(state ->
                                state instanceof MapSpec && state.name().equals(operator + STATE))
                        .map(list -> new ErasableTimers(operator, (MapSpec<Timer, Boolean>) list)))
                .findFirst();
    }

    /** The timers that release held records, and the erasure's own, must outlast an erasure. */
    public boolean includes(Timer timer) {
        String start = "\u0002" + operator;
        return !timer.tag().equals(start + "w")
                && !timer.tag().startsWith(start + "~")
                && !timer.tag().equals(start + "forget")
                && SkippedTimer.of(timer).isEmpty();
    }
}
