package dev.tidewater.api;

/** Declares one value for each key. The name identifies it in stored state. */
public record ValueSpec<T>(String name, Codec<T> codec) implements StateSpec {}
