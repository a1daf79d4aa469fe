package dev.tidewater.api;

import java.util.Optional;

/** What a stage does when a key's timer falls due. The rules for a {@link KeyedFunction} hold here too. */
@FunctionalInterface
public interface TimerFunction<K> {
    void onTimer(K key, Timer timer, Context context) throws Exception;

    /**
     * A timer to set for the key when an operator skips this one, for a function whose timers each set the next. It is asked
     * outside any call, so it must answer at once, and must not throw.
     */
    default Optional<Timer> successorOf(Timer skipped) {
        return Optional.empty();
    }
}
