package dev.tidewater.api;

/** What a stage does when a key's timer falls due. The rules for a {@link KeyedFunction} hold here too. */
@FunctionalInterface
public interface TimerFunction<K> {
    void onTimer(K key, Timer timer, Context context) throws Exception;
}
