package dev.tidewater.api;

import dev.tidewater.api.spi.Combiner;
import dev.tidewater.api.spi.Expiry;
import dev.tidewater.api.spi.KeyLayout;
import dev.tidewater.api.spi.KeyUse;
import dev.tidewater.api.spi.MendRule;
import dev.tidewater.api.spi.TableLookup;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * What a {@link Stage} consists of besides its function, with the defaults. A builder changes its own instance, and a stage has a
 * clone that never changes. Lists are replaced and never changed in place, so clones can share them.
 */
final class StageParts<K, V> implements Cloneable {
    final String input;
    final boolean isInternal;
    final Codec<K> keyCodec;
    final Codec<V> valueCodec;
    String name;

    Partitioner partitioner = Partitioner.MURMUR2;
    boolean takesTombstones;
    boolean readsTable;
    boolean isStreamAndTable;
    boolean showsChanges;
    boolean needsOnlyLatestRows;
    boolean acceptsCompaction;
    boolean needsWholeBacklog;
    boolean erasesFunctionsTimers;
    boolean hasOnlyOperatorsTimers;
    boolean isOfPipeline;
    boolean isFrontOfState;
    boolean readsVersions;

    @Nullable
    String tableState;

    KeyLayout keyLayout = KeyLayout.SENDERS_BYTES;
    boolean isFront;
    boolean passesKeysOn;
    KeyUse keyUse = KeyUse.STATE;

    @Nullable
    EventTime<V> eventTime;

    List<KeyedFunction<K, V>> onLate = List.of();
    List<String> startsAfter = List.of();
    List<String> takesOnlyRowsFrom = List.of();
    List<String> ordersRowsFrom = List.of();
    List<String> givesResultsAloneFor = List.of();

    /** {@link Stage} wraps the functions in this. */
    Expiry expiry = new Expiry();

    List<StateSpec> states = List.of();
    List<BroadcastTable<?, ?>> broadcastTables = List.of();

    @Nullable
    TableLookup<K, V> tableLookup;

    @Nullable
    Combiner<V, ?> combiner;

    @Nullable
    TimerFunction<K> onTimer;

    /** Goes around the timer function and the clean-up of expired state. */
    UnaryOperator<TimerFunction<K>> aroundTimers = UnaryOperator.identity();

    @Nullable
    View<K> view;

    @Nullable
    MendFunction<K> afterMend;

    /** For the states of a pipeline's steps, by their names. */
    Map<String, MendRule<?>> mendRules = Map.of();

    List<Output<?, ?>> outputs = List.of();

    @Nullable
    String deadLetterTopic;

    List<Resource> resources = List.of();

    OnFailure onFailure = OnFailure.HOLD;
    boolean warmsUp = true;

    StageParts(String input, boolean isInternal, Codec<K> keyCodec, Codec<V> valueCodec) {
        this.name = input;
        this.input = input;
        this.isInternal = isInternal;
        this.keyCodec = isInternal ? keyCodec.forKeys() : keyCodec.forKeys().forInput(input, true);
        this.valueCodec = isInternal ? valueCodec : valueCodec.forInput(input, false);
    }

    @Override
    @SuppressWarnings("unchecked") // A clone has the type of its original.
    protected StageParts<K, V> clone() {
        try {
            return (StageParts<K, V>) super.clone();
        } catch (CloneNotSupportedException e) {
            throw new AssertionError(e);
        }
    }
}
