package dev.tidewater.engine.storage.savepoint;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.engine.keyspace.Epoch;
import dev.tidewater.engine.keyspace.Range;
import dev.tidewater.engine.keyspace.Slice;
import dev.tidewater.engine.keyspace.Term;
import dev.tidewater.engine.port.ObjectStore;
import dev.tidewater.engine.port.memory.MemoryStore;
import dev.tidewater.engine.storage.checkpoint.Checkpoint;
import dev.tidewater.engine.storage.checkpoint.SstName;
import dev.tidewater.engine.storage.sst.ColumnFamily;
import dev.tidewater.engine.storage.sst.SstFile;
import dev.tidewater.engine.storage.sst.SstView;
import java.io.IOException;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class FilePoolTest {
    private static final SavepointId FIRST = new SavepointId("job-1");
    private static final SavepointId SECOND = new SavepointId("job-2");
    private static final int MORE_CALLS_THAN_ANY_MAKES = 30;

    private interface Action {
        void run() throws IOException;
    }

    private MemoryStore objects = new MemoryStore();
    private int callsUntilAction = -1;
    private Action action = () -> {};

    private final ObjectStore store = (ObjectStore) Proxy.newProxyInstance(
            ObjectStore.class.getClassLoader(), new Class<?>[] {ObjectStore.class}, (_, method, arguments) -> {
                if (callsUntilAction-- == 0) {
                    action.run();
                }
                try {
                    return method.invoke(objects, arguments);
                } catch (InvocationTargetException e) {
                    throw e.getCause();
                }
            });
    private final Catalog catalog = new Catalog(store);

    @Test
    void aSavepointKeepsWhatItTookOverWheneverItsBaseIsDeleted() throws IOException {
        for (int call = 0; call < 2 * MORE_CALLS_THAN_ANY_MAKES; call++) {
            objects = new MemoryStore();
            take(FIRST);
            Map<String, SstFile> pooled = new HashMap<>();
            Action join = () -> pooled.putAll(joinPersistently(SECOND));
            Action delete = () -> delete(FIRST);
            interleave(call % 2 == 0 ? join : delete, call / 2, call % 2 == 0 ? delete : join);
            publish(SECOND, pooled);
            new FilePool(store, SECOND).collect();

            assertThat(catalog.find(SECOND).orElseThrow().problem())
                    .as("at call %d", call)
                    .isEmpty();
            assertThat(store.list(FIRST.poolPrefix())).hasSize(1);
        }
    }

    @Test
    void twoDeletionsLeaveNothingHoweverTheyInterleave() throws IOException {
        for (int call = 0; call < MORE_CALLS_THAN_ANY_MAKES; call++) {
            objects = new MemoryStore();
            take(FIRST);
            take(SECOND);
            interleave(() -> delete(FIRST), call, () -> delete(SECOND));

            assertThat(store.list("savepoint.")).as("at call %d", call).isEmpty();
        }
    }

    @Test
    void aManifestThatCannotBeReadKeepsItsFiles() throws IOException {
        take(FIRST);
        take(SECOND);
        store.upload(SECOND.prefix() + "manifest", new OneFile(new byte[4]), 4);
        delete(FIRST);
        assertThat(store.list(FIRST.poolPrefix())).hasSize(1);

        delete(SECOND);
        assertThat(store.list("savepoint.")).isEmpty();
    }

    @Test
    void aSavepointThatHasFailedHoldsNothingBack() throws IOException {
        take(FIRST);
        assertThat(joinPersistently(SECOND)).hasSize(1);
        delete(FIRST);

        catalog.sweep(SECOND, true);
        new FilePool(store, SECOND).collect();

        assertThat(store.list("savepoint.")).isEmpty();
    }

    @Test
    void aJobWhoseNameBeginsWithAnothersSharesNothingWithIt() throws IOException {
        SavepointId other = new SavepointId("job-two-1");
        take(FIRST);
        take(other);
        delete(FIRST);

        assertThat(catalog.list())
                .singleElement()
                .matches(entry -> entry.problem().isEmpty());
        assertThat(store.list(FIRST.poolPrefix())).hasSize(1);
    }

    private void interleave(Action outer, int call, Action inner) throws IOException {
        action = inner;
        callsUntilAction = call;
        outer.run();
        if (callsUntilAction >= 0) {
            callsUntilAction = -1;
            inner.run();
        }
    }

    private Map<String, SstFile> joinPersistently(SavepointId id) throws IOException {
        try {
            return new FilePool(store, id).join(List.of(FIRST));
        } catch (IOException _) {
            return new FilePool(store, id).join(List.of(FIRST));
        }
    }

    private void take(SavepointId id) throws IOException {
        publish(id, joinPersistently(id));
    }

    private void publish(SavepointId id, Map<String, SstFile> pooled) throws IOException {
        SstFile file = pooled.get("original");
        if (file == null) {
            file = new SstFile("original", 1, 1, Slice.ALL, ColumnFamily.VALUES)
                    .copiedAs(new SstName(id.instanceInPool(), new Term(1), 0).toString());
            store.upload(file.name(), new OneFile(new byte[1]), 1);
        }
        Checkpoint part =
                Checkpoint.empty(new Epoch(1), Range.whole(0), 0).withLineage(List.of(SstView.of(file)), List.of());
        catalog.publish(new Savepoint(id, "job", "", 0, List.of(), List.of(), List.of(part)));
    }

    private void delete(SavepointId id) throws IOException {
        assertThat(catalog.delete(catalog.find(id).orElseThrow(), false)).isEmpty();
    }
}
