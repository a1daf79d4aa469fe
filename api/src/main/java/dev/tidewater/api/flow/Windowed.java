package dev.tidewater.api.flow;

/** One key's result for one window. Its timestamp is the window's last millisecond. */
public record Windowed<K, A>(K key, long startMillis, long endMillis, A value) {}
