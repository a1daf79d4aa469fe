package dev.tidewater.engine.protocol.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import dev.tidewater.engine.port.Disk;
import dev.tidewater.engine.port.ObjectStore;
import dev.tidewater.engine.protocol.StoreChallenge;
import dev.tidewater.engine.protocol.StoreMarker;
import dev.tidewater.engine.storage.savepoint.OneFile;
import java.io.IOException;
import java.util.OptionalLong;
import java.util.SortedMap;
import java.util.TreeMap;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A worker's bucket, whose place never changes, so that only the times of its objects tell it from a copy. */
class GuardedStoreTest {
    private static final StoreMarker FIRST = new StoreMarker("job.marker.site.", 1, 1);

    private final Bucket bucket = new Bucket();
    private final GuardedStore store = new GuardedStore(bucket);

    @BeforeEach
    void join() throws IOException {
        StoreChallenge challenge = new StoreChallenge(FIRST, 1, 1);
        bucket.put(FIRST.name());
        bucket.put(challenge.name());
        store.requireChallenge();
        store.expect(FIRST);
        store.expect(challenge);
        store.verify();
    }

    @Test
    void noUploadCountsInACopyUntilALeaderHasWrittenToIt() throws IOException {
        bucket.beCopied();
        assertThatIOException().isThrownBy(this::upload).withMessageContaining("exchanged for a copy");
        assertThatIOException().isThrownBy(this::upload).withMessageContaining("exchanged for a copy");
        assertThat(store.disputes()).isFalse();

        bucket.put(FIRST.next(1).name());
        upload();
    }

    @Test
    void aCopyIsFoundOutEvenIfItHasAMarkerThatTheWorkerHadNotSeen() {
        bucket.put(FIRST.next(1).name());
        bucket.beCopied();
        store.expect(FIRST.next(1));

        assertThatIOException().isThrownBy(this::upload).withMessageContaining("exchanged for a copy");
    }

    @Test
    void aWorkerThatHasMissedSeveralMarkersGoesOn() throws IOException {
        bucket.delete(FIRST.name());
        bucket.put(FIRST.next(1).next(1).name());

        upload();
    }

    private void upload() throws IOException {
        store.upload("job.t1.r1.run", OneFile.EMPTY, 0);
    }

    private static final class Bucket implements ObjectStore {
        private final TreeMap<String, Long> written = new TreeMap<>();
        private long millis;

        void put(String name) {
            written.put(name, ++millis);
        }

        void beCopied() {
            written.replaceAll((_, _) -> ++millis);
        }

        @Override
        public void upload(String name, Disk disk, long size) {
            put(name);
        }

        @Override
        public byte[] read(String name, long position, int length) {
            return new byte[0];
        }

        @Override
        public void delete(String name) {
            written.remove(name);
        }

        @Override
        public SortedMap<String, Long> sizes(String prefix) {
            SortedMap<String, Long> sizes = new TreeMap<>(written.subMap(prefix, prefix + '~'));
            sizes.replaceAll((_, _) -> 0L);
            return sizes;
        }

        @Override
        public OptionalLong writtenMillis(String name) {
            Long time = written.get(name);
            return time == null ? OptionalLong.empty() : OptionalLong.of(time);
        }

        @Override
        public String location() {
            return "bucket";
        }
    }
}
