package dev.tidewater.testkit;

import dev.tidewater.api.Stage;
import dev.tidewater.api.StateSpec;
import dev.tidewater.api.spi.StoredState;
import dev.tidewater.engine.protocol.Mend;
import dev.tidewater.engine.protocol.ReadAnswer;
import dev.tidewater.engine.protocol.Request;
import dev.tidewater.engine.protocol.Selection;
import dev.tidewater.engine.storage.cell.CellNames;
import dev.tidewater.engine.storage.cell.CellReader;
import dev.tidewater.engine.storage.schema.JobSchema;
import dev.tidewater.engine.wire.ByteWriter;
import java.util.Optional;

/** An operator's two steps for one cell: to read its version, and to change it. */
record Mending(Cluster cluster, Stage<?, ?> stage, byte[] key, String state, Optional<byte[]> at) {
    void make(String id, Optional<byte[]> value) {
        StateSpec stored = StoredState.mendable(stage, state, at.isPresent());
        Mend mend = new Mend(
                stage.name(), key, id, "a test", state, at, versionIn(stored), value, JobSchema.formatsOf(stored));
        Mend.Answer answer = cluster.ask((client, then) -> client.mend(mend, then));
        if (!answer.verdict().isMade()) {
            throw new IllegalArgumentException(Mend.REFUSED + answer.why());
        }
    }

    private String versionIn(StateSpec stored) {
        byte[] name = new ByteWriter(32)
                .write(CellNames.startOf(stored.name()))
                .write(at.orElse(new byte[0]))
                .toArray();
        Selection one = new Selection(name, CellNames.after(name), 1, JobSchema.formatsOf(stored));
        Request.Read read = new Request.Read(stage.name(), key, Optional.of(one), false);
        ReadAnswer answer = cluster.ask((client, then) -> client.read(read, then));
        CellReader cell = new CellReader().reset(answer.view().orElseThrow());
        return cell.next() && !cell.isDeletion()
                ? Mend.versionOf(cell.array(), cell.valueStart(), cell.valueLength())
                : Mend.NONE;
    }
}
