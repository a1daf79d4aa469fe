package dev.tidewater.baselayer;

import dev.tidewater.engine.cell.PageQuery;
import dev.tidewater.engine.keyspace.Slice;
import java.nio.file.Path;
import java.util.List;

/** What the engine needs from the layer under a range's cache. Only {@link #read} may be called from several threads. */
interface BaseLayer extends AutoCloseable {
    /** Makes the sections durable in the store, and returns once no compaction is due and its results are there too. */
    void snapshot(List<byte[]> sections) throws Exception;

    /** The cells of the page that answers a query. */
    byte[] read(PageQuery query) throws Exception;

    /** Keeps only a slice, as cheaply as possible. */
    void restrict(Slice slice) throws Exception;

    /** Rewrites everything into one sorted layer without dead cells. */
    void compactFully() throws Exception;

    /** The state that the store holds, as seen from a machine with an empty disk. Nothing is fetched yet. */
    BaseLayer elsewhere(Path directory) throws Exception;

    /** Fetches the least that allows heads to be read. */
    void openHeads() throws Exception;

    /** Fetches the least that allows every cell to be read and snapshots to be taken. */
    void openAll() throws Exception;

    /** Fetches whatever is not yet local. */
    void land() throws Exception;

    @Override
    void close();
}
