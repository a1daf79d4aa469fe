package dev.tidewater.node.state;

import dev.tidewater.api.spi.KeySpelling;
import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.protocol.Mend;
import dev.tidewater.engine.protocol.ReadAnswer;
import dev.tidewater.engine.protocol.Request;
import dev.tidewater.engine.protocol.Response;
import dev.tidewater.engine.protocol.Scan;
import dev.tidewater.node.http.AnswerRoom;
import java.util.List;

/** What these routes need of the engine's client, for threads other than its loop. Each call blocks for a few seconds at most. */
public interface EngineAccess {
    /**
     * The reads go out together, so that they share a commit. Fails as soon as any does, or their answers have more than so
     * many bytes, or there is no room for them.
     */
    Result<List<ReadAnswer>> readAll(List<Request.Read> reads, long mostBytes, AnswerRoom.Claim room);

    /** One page of one range. */
    Result<Scan.Page> scan(Scan scan, Scan.Cursor from);

    Result<Mend.Answer> mend(Mend mend);

    /** @param stage any that has keys */
    Result<KeySpelling> keySpelling(String stage);

    Result<Response.Saves> save(String label, boolean stop);

    Result<Response.Saves> saves(Request.OfSavepoints request);
}
