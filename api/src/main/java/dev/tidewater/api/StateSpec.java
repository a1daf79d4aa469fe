package dev.tidewater.api;

/** Declares some state that each key has. List it in {@link Stage.Builder#keeping}. */
public sealed interface StateSpec permits ValueSpec, MapSpec, ListSpec {
    /** Identifies the state within its stage, for as long as the job and its savepoints last. */
    String name();
}
