package dev.tidewater.node.state;

import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.protocol.ReadAnswer;
import dev.tidewater.engine.protocol.Request;
import dev.tidewater.engine.protocol.Response;
import java.util.List;

/** What these routes need of the engine's client, for threads other than its loop. Each call blocks for a few seconds at most. */
public interface EngineAccess {
    /** The reads go out together, so that they share a commit. Fails if any does. */
    Result<List<ReadAnswer>> readAll(List<Request.Read> reads);

    Result<Response.Saves> save(String label, boolean stop);

    Result<Response.Saves> saves(Request.OfSavepoints request);
}
