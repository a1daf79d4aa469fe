package dev.tidewater.engine.worker.commit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Codec;
import dev.tidewater.api.Codecs;
import dev.tidewater.api.ValueSpec;
import dev.tidewater.engine.worker.cache.CachedKey;
import dev.tidewater.engine.worker.cache.StateAccess;
import java.lang.ref.Reference;
import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** No budget counts what an idle range or call keeps, and a worker has many of both. */
class LargeValuesTest {
    private static final ValueSpec<byte[]> VALUE = new ValueSpec<>("value", Codecs.BYTES);
    private static final int VALUE_BYTES = 4_000_000;

    @Test
    void aRangeKeepsNoBufferOfTheSizeOfALargeValueThatItHasCommitted() {
        OneCommit commit = new OneCommit();

        storeOne(commit);

        assertThat(commit.changes.bufferBytes()).isLessThan(VALUE_BYTES / 10);
    }

    @Test
    void norOneThatManyLongKeysHaveFilled() {
        OneCommit commit = new OneCommit();
        for (int key = 0; key < 40; key++) {
            commit.accept(
                    commit.newKey("k".repeat(VALUE_BYTES / 40) + key),
                    context -> context.state(VALUE).set(new byte[1]));
        }

        assertThat(commit.changes.drain()).hasSizeGreaterThan(VALUE_BYTES);
        assertThat(commit.changes.bufferBytes()).isLessThan(VALUE_BYTES / 10);
    }

    @Test
    void aCallThatHasEndedDoesNotKeepThePageThatItReadLast() {
        List<WeakReference<byte[]>> pages = new ArrayList<>();
        ValueSpec<Integer> length = new ValueSpec<>(VALUE.name(), new Codec<>() {
            @Override
            public byte[] encode(Integer unused) {
                throw new UnsupportedOperationException();
            }

            @Override
            public Integer decode(byte[] page, int offset, int bytes) {
                pages.add(new WeakReference<>(page));
                return bytes;
            }
        });
        StateAccess access = new StateAccess(new StateAccess.Shared(), _ -> {
            throw new AssertionError("nothing misses");
        });
        access.begin(storeOne(new OneCommit()), null, false);
        assertThat(access.state(length).get()).isEqualTo(VALUE_BYTES);

        access.dropLoaded();
        access.clear();

        System.gc();
        assertThat(pages).singleElement().matches(page -> page.refersTo(null), "collected");
        Reference.reachabilityFence(access);
    }

    private static CachedKey storeOne(OneCommit commit) {
        CachedKey key = commit.newKey("large");
        commit.accept(key, context -> context.state(VALUE).set(new byte[VALUE_BYTES]));
        assertThat(commit.changes.drain()).hasSizeGreaterThan(VALUE_BYTES);
        return key;
    }
}
