package dev.tidewater.baselayer;

import dev.tidewater.engine.protocol.Settings;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.Cache;
import org.rocksdb.ColumnFamilyOptions;
import org.rocksdb.CompactionOptionsUniversal;
import org.rocksdb.CompactionStyle;
import org.rocksdb.CompressionType;
import org.rocksdb.DBOptions;
import org.rocksdb.DataBlockIndexType;
import org.rocksdb.InfoLogLevel;
import org.rocksdb.LRUCache;
import org.rocksdb.RocksDB;
import org.rocksdb.StringAppendOperator;

/** RocksDB's options. They live as long as the process. */
final class RocksTuning {
    static {
        RocksDB.loadLibrary();
    }

    final boolean packed;
    private final boolean leveled;
    private final Cache cache = new LRUCache(Runs.CACHE_BYTES);

    RocksTuning(boolean packed, boolean leveled) {
        this.packed = packed;
        this.leveled = leveled;
    }

    RocksTuning withEmptyCache() {
        return new RocksTuning(packed, leveled);
    }

    /** A small manifest, because every checkpoint uploads all of it. */
    DBOptions database() {
        return new DBOptions()
                .setCreateIfMissing(true)
                .setCreateMissingColumnFamilies(true)
                .setInfoLogLevel(InfoLogLevel.ERROR_LEVEL)
                .setStatsDumpPeriodSec(0)
                .setMaxManifestFileSize(16 << 10)
                .setSkipStatsUpdateOnDbOpen(true);
    }

    /** Every snapshot rewrites most heads, so they are few, stay in the cache, and are best kept in few files. */
    ColumnFamilyOptions heads() {
        return new ColumnFamilyOptions()
                .setCompressionType(CompressionType.NO_COMPRESSION)
                .setCompactionStyle(CompactionStyle.UNIVERSAL)
                .setLevel0FileNumCompactionTrigger(4)
                .setTableFormatConfig(table().setDataBlockIndexType(DataBlockIndexType.kDataBlockBinaryAndHash));
    }

    /** As many sorted runs as the engine allows itself. LZ4 pays only where it removes each cell's sequence number. */
    ColumnFamilyOptions slots() {
        ColumnFamilyOptions options = new ColumnFamilyOptions()
                .setCompressionType(packed ? CompressionType.NO_COMPRESSION : CompressionType.LZ4_COMPRESSION)
                .setCompactionStyle(leveled ? CompactionStyle.LEVEL : CompactionStyle.UNIVERSAL)
                .setCompactionOptionsUniversal(new CompactionOptionsUniversal().setMinMergeWidth(4))
                .setLevel0FileNumCompactionTrigger(leveled ? 4 : 8)
                .useFixedLengthPrefixExtractor(Integer.BYTES)
                .setTableFormatConfig(table().setWholeKeyFiltering(packed));
        return packed ? options.setMergeOperator(new StringAppendOperator("")) : options;
    }

    /** Indexes and filters stay in memory, outside the cache's limit. */
    private BlockBasedTableConfig table() {
        return new BlockBasedTableConfig()
                .setBlockSize(Settings.DEFAULTS.blockBytes())
                .setBlockCache(cache)
                .setFilterPolicy(new BloomFilter(10));
    }
}
