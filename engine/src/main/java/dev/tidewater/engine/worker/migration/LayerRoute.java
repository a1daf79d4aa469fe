package dev.tidewater.engine.worker.migration;

import dev.tidewater.engine.port.Address;
import dev.tidewater.engine.protocol.Grant.Source;
import dev.tidewater.engine.protocol.Request;
import dev.tidewater.engine.protocol.Response;
import dev.tidewater.engine.storage.sst.SstFiles.Extent;
import dev.tidewater.engine.storage.sst.SstView;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** Decides whether the next piece of one layer comes from an earlier owner or from the store, and asks the earlier owners. */
final class LayerRoute {
    /** A source that keeps a piece waiting for this long is yielding to its own events, or cannot be reached. */
    private static final long OVERDUE_NANOS = Duration.ofMillis(300).toNanos();

    private record Asked(Source source, long sinceNanos, Runnable again) {}

    private final MigrationThrottle throttle;
    private final SourceRelief relief;
    private final PreviousOwners sources;
    private final SstView layer;
    private final BooleanSupplier isStoreOnly;
    private final BooleanSupplier isUrgent;

    /** The workers that have said that they lack this layer, or whose copy of its root was damaged. All of a worker's epochs share its files. */
    private final Set<Address> lacking = new HashSet<>();

    private final List<Asked> unanswered = new ArrayList<>();

    /** @param isUrgent whether most of the range's events wait for this layer */
    LayerRoute(
            MigrationContext context,
            PreviousOwners sources,
            SstView layer,
            BooleanSupplier isStoreOnly,
            BooleanSupplier isUrgent) {
        this.throttle = context.throttle();
        this.relief = throttle.relief();
        this.sources = sources;
        this.layer = layer;
        this.isStoreOnly = isStoreOnly;
        this.isUrgent = isUrgent;
    }

    /** Whether an earlier owner may have the layer, even one that is spared. */
    boolean hasHolder() {
        return sources.newest(this::mayHold).isPresent();
    }

    /** Empty if the next piece is to come from the store. */
    Optional<Source> source() {
        return sources.newest(source -> mayHold(source) && !(relief.isSpared(source.address()) && maySpare()));
    }

    /**
     * Ends in one of the last two.
     *
     * @param ended runs once no answer is on its way any more
     */
    void ask(Source source, Extent piece, boolean isAwaited, Runnable ended, Consumer<byte[]> then, Runnable again) {
        Asked asked = new Asked(source, relief.nowNanos(), again);
        unanswered.add(asked);
        Request.ReadRun request =
                new Request.ReadRun(layer, piece.position(), piece.length(), isAwaited, throttle.compressesFiles());
        sources.askInBulk(source, request, Response.Bytes.class, ended, answer -> {
            answer.flatMap(Response.Bytes::leavesInMillis).ifPresent(throttle::onSourceLeaving);
            if (!unanswered.remove(asked)) {
                return;
            }
            if (answer.isPresent() && answer.get().bytes().length == piece.length()) {
                then.accept(answer.get().bytes());
                return;
            }
            if (sources.mayAsk(source)) {
                passOver(source);
            }
            again.run();
        });
    }

    /** Gives up on the pieces that a source keeps waiting, if that costs events or the move's deadline. Their answers are then ignored. */
    void takeBackOverdue(boolean isAwaited) {
        for (Asked asked : List.copyOf(unanswered)) {
            if (relief.nowNanos() - asked.sinceNanos() >= OVERDUE_NANOS
                    && maySpare()
                    && (isAwaited || throttle.isBehindItsPace() || isUrgent.getAsBoolean())
                    && relief.spare(asked.source().address())) {
                unanswered.remove(asked);
                asked.again().run();
            }
        }
    }

    void passOver(Source source) {
        lacking.add(source.address());
    }

    /** Every earlier owner is then worth asking again. */
    void onStoreFailed() {
        lacking.clear();
        relief.onStoreFailed();
    }

    private boolean maySpare() {
        return throttle.maySpareSources() || isUrgent.getAsBoolean();
    }

    private boolean mayHold(Source source) {
        return source.range().slice().overlaps(layer.slice())
                && !lacking.contains(source.address())
                && !isStoreOnly.getAsBoolean();
    }
}
