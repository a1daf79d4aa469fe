package dev.tidewater.engine.controller.storage;

import dev.tidewater.engine.controller.log.ControlEvent;
import dev.tidewater.engine.controller.log.ControlState;
import dev.tidewater.engine.controller.log.EpochState;
import dev.tidewater.engine.controller.log.LeaderContext;
import dev.tidewater.engine.port.ObjectStore;
import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.port.Tasks;
import dev.tidewater.engine.storage.savepoint.OneFile;
import dev.tidewater.engine.wire.WireFormat;
import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a recent copy of the control state in the store, for {@link ControlRecovery}. No decision waits for it. It is made only
 * while no range is on its way to a new owner and no savepoint is under way, so that the journal shows whatever has happened since.
 */
public final class ControlCopies {
    private static final Logger LOG = LoggerFactory.getLogger(ControlCopies.class);
    private static final WireFormat<ControlEvent.Restated> FORMAT =
            WireFormat.leveled(ControlEvent.Restated.class, 1, Map.of());

    /** The object that holds a copy. */
    record Stored(String name, long bytes) {}

    private final LeaderContext context;
    private final ControlState state;
    private boolean outOfDate = true;
    private Optional<Stored> stored = Optional.empty();
    private Optional<ControlEvent.Restated> uploaded = Optional.empty();

    public ControlCopies(LeaderContext context) {
        this.context = context;
        this.state = context.state();
    }

    /** Some events come all the time, and a recovery can do without them. */
    public void onEvent(ControlEvent event) {
        outOfDate |= !(event instanceof ControlEvent.Advanced
                || event instanceof ControlEvent.StoreMarked
                || event instanceof ControlEvent.FallbackMoved);
    }

    /** The last copy that this leader has put in the store. A recovery finds that or a later one. */
    public Optional<ControlEvent.Restated> uploaded() {
        return uploaded;
    }

    /** What a listing that begins now must have, unless a later copy replaces it meanwhile. */
    Optional<Stored> stored() {
        return stored;
    }

    /** @param expected what was {@link #stored} before the listing began */
    void replaceIfLost(Stored expected, Map<String, Long> listing) {
        if (stored.equals(Optional.of(expected)) && listing.getOrDefault(expected.name(), -1L) != expected.bytes()) {
            LOG.warn("The store has lost {}, the copy of the control log. Another will be made", expected.name());
            stored = Optional.empty();
            outOfDate = true;
        }
    }

    public void start() {
        context.ports().loop().schedule(context.settings().failureTimeout(), this::copyIfDue);
    }

    static Optional<ControlEvent.Restated> readLatest(ObjectStore store, String instance) throws IOException {
        SortedMap<String, Long> copies = store.sizes(prefixOf(instance));
        if (copies.isEmpty()) {
            return Optional.empty();
        }
        Map.Entry<String, Long> latest = copies.lastEntry();
        byte[] bytes = store.read(latest.getKey(), 0, Math.toIntExact(latest.getValue()));
        return FORMAT.decodeIfOurs(bytes, 0, bytes.length);
    }

    public static boolean isCopy(String name) {
        return name.contains(prefixOf(""));
    }

    /** Of one job's objects. An upload that timed out can land after its successor has deleted the older copies. */
    public static Stream<String> outdatedAmong(Set<String> names) {
        return names.stream()
                .filter(ControlCopies::isCopy)
                .sorted(Comparator.reverseOrder())
                .skip(1);
    }

    private static String prefixOf(String instance) {
        return instance + ".control.";
    }

    private void copyIfDue() {
        if (!outOfDate
                || state.storeMarker().isEmpty()
                || state.savingUnderWay().isPresent()
                || !state.tenures().stream().allMatch(EpochState::standsAlone)) {
            start();
            return;
        }
        outOfDate = false;
        stored = Optional.empty();
        ControlEvent.Restated restated = state.restate();
        String prefix = prefixOf(state.layout().instance());
        String name = prefix + "%019d".formatted(restated.version());
        ObjectStore store = context.ports().store();
        Tasks.Task<Stored> task = () -> {
            byte[] bytes = FORMAT.encodeAt(restated.requiredLevel(), restated);
            store.upload(name, new OneFile(bytes), bytes.length);
            store.deleteAll(List.copyOf(store.sizes(prefix).headMap(name).keySet()));
            return new Stored(name, bytes.length);
        };
        context.decisions()
                .whenConfirmed(() -> context.ports().tasks().submit(Tasks.Kind.UPKEEP, task, result -> {
                    if (result instanceof Result.Ok<Stored>(Stored object)) {
                        uploaded = Optional.of(restated);
                        stored = Optional.of(object);
                    } else {
                        outOfDate = true;
                    }
                    start();
                }));
    }
}
