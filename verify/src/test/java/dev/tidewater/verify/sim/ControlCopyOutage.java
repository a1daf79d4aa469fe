package dev.tidewater.verify.sim;

import dev.tidewater.engine.controller.storage.ControlCopies;
import dev.tidewater.engine.port.Disk;
import dev.tidewater.engine.port.ObjectStore;
import dev.tidewater.verify.sim.cluster.Cluster;
import java.io.IOException;
import java.util.SortedMap;

/** While it lasts, the store takes no copy of the control state from a node that has started since this was made. */
final class ControlCopyOutage {
    private boolean lasts;

    ControlCopyOutage(Cluster cluster) {
        cluster.tap((_, ports) -> ports.withStore(new Refusing(ports.store())));
    }

    void begin() {
        lasts = true;
    }

    void end() {
        lasts = false;
    }

    private final class Refusing implements ObjectStore {
        private final ObjectStore store;

        Refusing(ObjectStore store) {
            this.store = store;
        }

        @Override
        public void upload(String name, Disk disk, long size) throws IOException {
            if (lasts && ControlCopies.isCopy(name)) {
                throw new IOException("the store does not take " + name);
            }
            store.upload(name, disk, size);
        }

        @Override
        public byte[] read(String name, long position, int length) throws IOException {
            return store.read(name, position, length);
        }

        @Override
        public void delete(String name) throws IOException {
            store.delete(name);
        }

        @Override
        public SortedMap<String, Long> sizes(String prefix) throws IOException {
            return store.sizes(prefix);
        }

        @Override
        public String location() {
            return store.location();
        }
    }
}
