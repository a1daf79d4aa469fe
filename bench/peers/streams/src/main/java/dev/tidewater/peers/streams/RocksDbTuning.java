package dev.tidewater.peers.streams;

import java.util.Map;
import org.apache.kafka.streams.state.RocksDBConfigSetter;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.Cache;
import org.rocksdb.LRUCache;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;

/** Gives all of a worker's stores one block cache, as large as a Flink worker's managed memory. */
public final class RocksDbTuning implements RocksDBConfigSetter {
    private static final Cache BLOCKS = newCache();

    @Override
    public void setConfig(String store, Options options, Map<String, Object> settings) {
        BlockBasedTableConfig tables = (BlockBasedTableConfig) options.tableFormatConfig();
        options.setTableFormatConfig(tables.setBlockCache(BLOCKS));
    }

    @Override
    public void close(String store, Options options) {
        // The cache outlives any one store.
    }

    private static Cache newCache() {
        RocksDB.loadLibrary();
        return new LRUCache(1L << 30);
    }
}
