package dev.tidewater.api.flow;

import dev.tidewater.api.Codec;
import dev.tidewater.api.Codecs;
import dev.tidewater.api.Context;
import dev.tidewater.api.MapSpec;
import dev.tidewater.api.StateSpec;
import dev.tidewater.api.Timer;
import dev.tidewater.api.ValueSpec;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a row of a {@link ForeignKeyJoin}'s other table, with the keys that refer to it, and sends each of them a copy. On the left come keys
 * that begin or cease to refer to it, and on the right its changes.
 *
 * <p>A change is sent in pages, each in a call of its own. A page sends the row as it is then, and a change begins again at the first key. So it
 * does not matter what comes between two pages.
 */
final class Referrers<F, K, T> implements Operator<F, Either<Map.Entry<K, Boolean>, Optional<T>>> {
    /**
     * What one key is told.
     *
     * @param copy the row, or that there is none. It is itself empty once the key has ceased to refer to the row
     */
    record Notice<K, T>(K referrer, Optional<Optional<T>> copy) {}

    private final ValueSpec<T> row;
    private final MapSpec<K, Boolean> referrers;

    /** The first key of the next page, while a change is being sent. */
    private final ValueSpec<K> nextPage;

    private final LatestRows latest;
    private final String tag;
    private final Sink<F, Notice<K, T>> next;

    Referrers(Name name, Codec<K> keyCodec, Codec<T> rowCodec, LatestRows latest, Sink<F, Notice<K, T>> next) {
        this.row = new ValueSpec<>(name.state("right-row"), rowCodec);
        this.referrers = new MapSpec<>(name.state("keys"), keyCodec, Codecs.BOOLEAN);
        this.nextPage = new ValueSpec<>(name.state("next-page"), keyCodec);
        this.latest = latest;
        this.tag = name.tag("page");
        this.next = next;
    }

    @Override
    public List<StateSpec> states() {
        return List.of(row, referrers, nextPage);
    }

    @Override
    public Set<Needs> needs() {
        return Set.of(Needs.OWN_TIMERS);
    }

    @Override
    public List<String> ordersRowsFrom() {
        return latest.senders();
    }

    @Override
    public void accept(F key, Either<Map.Entry<K, Boolean>, Optional<T>> either, Context context) {
        if (either instanceof Either.Right<Map.Entry<K, Boolean>, Optional<T>> change
                && latest.admit(change.value(), context)) {
            JoinedRow.store(context.state(row), change.value());
            sendPage(key, null, context);
        } else if (either instanceof Either.Left<Map.Entry<K, Boolean>, Optional<T>> move) {
            K referrer = move.value().getKey();
            if (move.value().getValue()) {
                context.state(referrers).put(referrer, true);
                next.accept(key, new Notice<>(referrer, copy(context)), context);
            } else {
                context.state(referrers).remove(referrer);
                next.accept(key, new Notice<>(referrer, Optional.empty()), context);
            }
        }
    }

    @Override
    public void onTimer(F key, Timer timer, Context context) {
        K first = context.state(nextPage).get();
        if (first != null) {
            sendPage(key, first, context);
        }
    }

    private void sendPage(F key, @Nullable K first, Context context) {
        Optional<Optional<T>> copy = copy(context);
        Budget budget = new Budget(first != null, context);
        for (Map.Entry<K, Boolean> referrer : context.state(referrers).scan(first, null)) {
            if (!budget.take(0)) {
                context.state(nextPage).set(referrer.getKey());
                context.timers()
                        .set(Timer.inProcessingTime(context.timers().nowMillis())
                                .tagged(tag));
                return;
            }
            next.accept(key, new Notice<>(referrer.getKey(), copy), context);
        }
        if (first != null) {
            context.state(nextPage).clear();
        }
    }

    private Optional<Optional<T>> copy(Context context) {
        return Optional.of(Optional.ofNullable(context.state(row).get()));
    }
}
