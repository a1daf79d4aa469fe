package dev.tidewater.engine.worker.state;

/** Judges a cell by its value. One that is left out counts only towards the bytes that a read may pass. */
public interface CellFilter {
    CellFilter ALL = (_, _, _) -> true;

    boolean keeps(byte[] bytes, int start, int length);
}
