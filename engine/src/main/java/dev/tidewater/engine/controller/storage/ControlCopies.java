package dev.tidewater.engine.controller.storage;

import dev.tidewater.engine.controller.log.ControlEvent;
import dev.tidewater.engine.controller.log.ControlState;
import dev.tidewater.engine.controller.log.EpochState;
import dev.tidewater.engine.controller.log.LeaderContext;
import dev.tidewater.engine.controller.log.StopNotes;
import dev.tidewater.engine.port.ObjectStore;
import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.port.Tasks;
import dev.tidewater.engine.protocol.Stop;
import dev.tidewater.engine.storage.savepoint.OneFile;
import dev.tidewater.engine.wire.WireFormat;
import java.io.IOException;
import java.time.Duration;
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
    private static final Duration UPKEEP_INTERVAL = Duration.ofMinutes(1);

    /** The object that holds a copy. */
    record Stored(String name, long bytes) {}

    private final LeaderContext context;
    private final ControlState state;
    private boolean outOfDate = true;
    private boolean hasOldFallbacks;
    private long copiedNanos;
    private long readBackNanos;
    private Optional<Stored> stored = Optional.empty();
    private Optional<ControlEvent.Restated> uploaded = Optional.empty();

    public ControlCopies(LeaderContext context) {
        this.context = context;
        this.state = context.state();
        this.readBackNanos = context.nanos();
    }

    /**
     * Some events come all the time, and a recovery can do without the latest. But a fallback must not get much older than the job's, or its
     * range would repeat all that came since, from input that may have been deleted.
     */
    public void onEvent(ControlEvent event) {
        if (event instanceof ControlEvent.FallbackMoved) {
            hasOldFallbacks = true;
        } else {
            outOfDate |= !(event instanceof ControlEvent.Advanced || event instanceof ControlEvent.StoreMarked);
        }
    }

    /** The last copy that this leader has put in the store. A recovery finds that or a later one. */
    public Optional<ControlEvent.Restated> uploaded() {
        return uploaded;
    }

    /** What a listing that begins now must have, unless a later copy replaces it meanwhile. */
    Optional<Stored> stored() {
        return stored;
    }

    /**
     * Puts back what a recovery would need, and the store has lost or damaged.
     *
     * @param expected what was {@link #stored} before the listing began
     */
    void audit(Optional<Stored> expected, Map<String, Long> listing) {
        expected.ifPresent(copy -> {
            if (listing.getOrDefault(copy.name(), -1L) != copy.bytes()) {
                replace(copy);
            } else if (context.nanos() - readBackNanos >= UPKEEP_INTERVAL.toNanos()) {
                readBack(copy);
            }
        });
        state.stop()
                .filter(stop ->
                        stop.isFinal() && state.savingUnderWay(stop.savepoint()).isEmpty())
                .filter(_ -> !StopNotes.isAmong(listing.keySet(), state.layout().instance()))
                .ifPresent(this::noteAgain);
    }

    private void readBack(Stored copy) {
        readBackNanos = context.nanos();
        Tasks.Task<Boolean> isDamaged =
                () -> read(context.ports().store(), copy).isEmpty();
        context.ports().tasks().submit(Tasks.Kind.UPKEEP, isDamaged, result -> {
            if (result.equals(Result.ok(true))) {
                replace(copy);
            }
        });
    }

    private void replace(Stored copy) {
        if (stored.equals(Optional.of(copy))) {
            LOG.warn(
                    "The store has lost or damaged {}, the copy of the control log. Another will be made", copy.name());
            stored = Optional.empty();
            outOfDate = true;
        }
    }

    /** The next audit sees whether it worked. */
    private void noteAgain(Stop stop) {
        String instance = state.layout().instance();
        Tasks.Task<Result.Done> task = () -> {
            StopNotes.leave(context.ports().store(), instance, stop.savepoint());
            return Result.Done.DONE;
        };
        context.decisions().whenDurable(() -> context.ports().tasks().submit(Tasks.Kind.UPKEEP, task, _ -> {}));
    }

    public void start() {
        context.ports().loop().schedule(context.settings().failureTimeout(), this::copyIfDue);
    }

    public static Optional<ControlEvent.Restated> readLatest(ObjectStore store, String instance) throws IOException {
        SortedMap<String, Long> copies = store.sizes(prefixOf(instance));
        if (copies.isEmpty()) {
            return Optional.empty();
        }
        Map.Entry<String, Long> latest = copies.lastEntry();
        return read(store, new Stored(latest.getKey(), latest.getValue()));
    }

    private static Optional<ControlEvent.Restated> read(ObjectStore store, Stored copy) throws IOException {
        byte[] bytes = store.read(copy.name(), 0, Math.toIntExact(copy.bytes()));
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
        outOfDate |= hasOldFallbacks && context.nanos() - copiedNanos >= UPKEEP_INTERVAL.toNanos();
        if (!outOfDate
                || state.storeMarker().isEmpty()
                || state.savingUnderWay().isPresent()
                || !state.epochStates().stream().allMatch(EpochState::standsAlone)) {
            start();
            return;
        }
        outOfDate = false;
        hasOldFallbacks = false;
        copiedNanos = context.nanos();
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
