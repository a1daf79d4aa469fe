package dev.tidewater.engine.worker.state;

/**
 * What to copy out of a key's cached pages. Of a large map the cache has only excerpts, which are mostly read-ahead for hours to
 * come. A new owner has no time for that in its first seconds, so it gets such a key in two parts.
 */
public enum WorkingSetPart {
    WHOLE,

    /** What the key's next few calls need: of excerpts, only a few cells from where its latest calls looked. */
    BRIEF,

    /** The whole of each key that {@link #BRIEF} cuts short. */
    REST,

    /** The whole without its values. */
    ENTRIES
}
