package dev.tidewater.api;

/** One change that an operator makes, and the key's state as that leaves it. The state may be read but not changed. */
public interface MendContext extends KeyState {
    /** The operator's name for the change. No other change of this key has it. */
    String id();

    /** The name of the state that is changed. */
    String stateName();

    String reason();

    /** The output must be one of the stage's, and not an {@linkplain Output#internal internal} one. */
    <K, V> void emit(Output<K, V> output, OutputRecord<K, V> record);

    <K, V> void emit(Output<K, V> output, K key, V value);
}
