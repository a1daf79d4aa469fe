package dev.tidewater.api;

/** Declares a list for each key. Adding to it does not read what it holds. */
public record ListSpec<T>(String name, Codec<T> codec) implements StateSpec {}
