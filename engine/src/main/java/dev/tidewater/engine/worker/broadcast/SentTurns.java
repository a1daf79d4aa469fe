package dev.tidewater.engine.worker.broadcast;

import dev.tidewater.engine.port.Records;
import dev.tidewater.engine.storage.checkpoint.Turn;
import dev.tidewater.engine.time.Envelope;
import dev.tidewater.engine.worker.input.InputBatch;
import java.nio.ByteBuffer;

/** The turns of a range that reads an internal topic, which are in its records' envelopes. */
final class SentTurns implements TurnSource {
    /** Most records have the turn of the one before them. */
    private ByteBuffer lastBytes = ByteBuffer.allocate(0);

    private Turn last = Turn.NONE;

    @Override
    public Turn turnOf(int partition, Records records, int index) {
        ByteBuffer sent = Envelope.turnOf(records, index);
        if (sent == null) {
            return Turn.NONE;
        }
        if (!sent.equals(lastBytes)) {
            byte[] bytes = new byte[sent.remaining()];
            sent.get(bytes);
            last = Turn.FORMAT.decode(bytes);
            lastBytes = ByteBuffer.wrap(bytes);
        }
        return last;
    }

    @Override
    public boolean admits(InputBatch batch, long offset) {
        return true;
    }

    @Override
    public long watermarkLimit() {
        return Long.MAX_VALUE;
    }

    @Override
    public long knownWatermark() {
        return Long.MAX_VALUE;
    }
}
