package dev.tidewater.engine.port;

/** Is told when the engine takes a rare path, so that a test can prove that it did. Called on the loop. */
public interface CoverageSink {
    void saw(CoverageMark rare);

    /** A range is held because the job's own code threw this. */
    default void sawJobThrow(Throwable error) {}

    /** A call of this key could not take effect. It will be run afresh, and ask its services again. */
    default void sawCallBeginAgain(byte[] key) {}
}
