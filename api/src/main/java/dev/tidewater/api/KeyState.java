package dev.tidewater.api;

/** The state of the key in hand. It and its handles are valid only during the call that received it. */
public interface KeyState {
    <T> ValueState<T> state(ValueSpec<T> spec);

    <K, V> MapState<K, V> state(MapSpec<K, V> spec);

    <T> ListState<T> state(ListSpec<T> spec);
}
