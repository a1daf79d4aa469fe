package dev.tidewater.engine.storage.schema;

/** What a start that an operator has given means for a stage that takes over the topic of a dropped one. */
public enum StartKind {
    /** It asks for the whole topic again. */
    EARLIEST,

    /** A time or a file of offsets, which may ask for some of the topic again. */
    FIXED,

    /** The topic's end. It is looked up while the dropped stage still reads on, and asks for nothing again. */
    MOVING,

    /** A group's offsets. They move as the end does, but may lie far before it. */
    GROUP,

    /** Exactly where the dropped stage stops. */
    RESUME
}
