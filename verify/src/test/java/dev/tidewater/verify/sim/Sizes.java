package dev.tidewater.verify.sim;

import dev.tidewater.engine.protocol.Settings;
import java.time.Duration;

/** For tests that need the default settings with other sizes or times. */
final class Sizes {
    private Sizes() {}

    static Settings settings(int commitBytes, long cacheBytes, long snapshotJournalBytes) {
        Settings usual = Settings.DEFAULTS;
        return new Settings(
                usual.commitInterval(),
                commitBytes,
                cacheBytes,
                snapshotJournalBytes,
                usual.snapshotAge(),
                usual.blockBytes(),
                usual.transferChunkBytes(),
                usual.transferBytesPerSecond(),
                usual.moveDeadline(),
                usual.failureTimeout(),
                usual.collectionInterval(),
                usual.callTimeout());
    }

    static Settings withOutageBytes(Settings base, long storeOutageBytes) {
        return new Settings(
                base.commitInterval(),
                base.commitBytes(),
                base.cacheBytes(),
                base.snapshotJournalBytes(),
                base.snapshotAge(),
                base.blockBytes(),
                base.transferChunkBytes(),
                base.transferBytesPerSecond(),
                base.moveDeadline(),
                base.failureTimeout(),
                base.collectionInterval(),
                base.callTimeout(),
                base.latencyObjective(),
                base.slowWorkersPercent(),
                storeOutageBytes);
    }

    static Settings transferring(long bytesPerSecond) {
        return transferring(bytesPerSecond, Settings.DEFAULTS);
    }

    static Settings transferring(long bytesPerSecond, Settings usual) {
        return transferring(bytesPerSecond, usual.transferChunkBytes(), usual);
    }

    static Settings transferring(long bytesPerSecond, int chunkBytes, Settings usual) {
        return new Settings(
                usual.commitInterval(),
                usual.commitBytes(),
                usual.cacheBytes(),
                usual.snapshotJournalBytes(),
                usual.snapshotAge(),
                usual.blockBytes(),
                chunkBytes,
                bytesPerSecond,
                usual.moveDeadline(),
                usual.failureTimeout(),
                usual.collectionInterval(),
                usual.callTimeout());
    }

    static Settings timed(Duration commitInterval, Duration failureTimeout) {
        Settings usual = Settings.DEFAULTS;
        return new Settings(
                commitInterval,
                usual.commitBytes(),
                usual.cacheBytes(),
                usual.snapshotJournalBytes(),
                usual.snapshotAge(),
                usual.blockBytes(),
                usual.transferChunkBytes(),
                usual.transferBytesPerSecond(),
                usual.moveDeadline(),
                failureTimeout,
                usual.collectionInterval(),
                usual.callTimeout());
    }

    static Settings collectingEvery(Duration interval) {
        Settings usual = Settings.DEFAULTS;
        return new Settings(
                usual.commitInterval(),
                usual.commitBytes(),
                usual.cacheBytes(),
                usual.snapshotJournalBytes(),
                usual.snapshotAge(),
                usual.blockBytes(),
                usual.transferChunkBytes(),
                usual.transferBytesPerSecond(),
                usual.moveDeadline(),
                usual.failureTimeout(),
                interval,
                usual.callTimeout());
    }
}
