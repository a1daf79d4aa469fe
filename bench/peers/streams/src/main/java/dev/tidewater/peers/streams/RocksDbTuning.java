package dev.tidewater.peers.streams;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.kafka.streams.state.RocksDBConfigSetter;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.Cache;
import org.rocksdb.LRUCache;
import org.rocksdb.Options;
import org.rocksdb.WriteBufferManager;

/**
 * Gives all of a worker's stores one budget for blocks and write buffers, like a Flink worker's managed memory. Indexes and filters
 * stay outside it, which can only help.
 */
public final class RocksDbTuning implements RocksDBConfigSetter {
    private static final Map<Long, Memory> BY_SIZE = new ConcurrentHashMap<>();

    private record Memory(Cache blocks, WriteBufferManager writeBuffers) {
        static Memory of(long bytes) {
            Cache blocks = new LRUCache(bytes);
            return new Memory(blocks, new WriteBufferManager(bytes / 2, blocks));
        }
    }

    @Override
    public void setConfig(String store, Options options, Map<String, Object> settings) {
        Memory memory =
                BY_SIZE.computeIfAbsent(Long.valueOf(String.valueOf(settings.get("rocksdb.memory.bytes"))), Memory::of);
        BlockBasedTableConfig tables = (BlockBasedTableConfig) options.tableFormatConfig();
        options.setTableFormatConfig(tables.setBlockCache(memory.blocks()));
        options.setWriteBufferManager(memory.writeBuffers());
    }

    @Override
    public void close(String store, Options options) {
        // The memory outlives any one store.
    }
}
