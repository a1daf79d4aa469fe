package dev.tidewater.api.flow;

import dev.tidewater.api.Codec;
import dev.tidewater.api.EventTime;
import dev.tidewater.api.Job;
import dev.tidewater.api.Stage;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** Where a job of operators is described: start flows with {@link #from}, and finish with {@link #job}. */
public final class Pipeline {
    private final List<StagePlan<?, ?>> stages = new ArrayList<>();
    private final Set<Name> names = new HashSet<>();
    private final List<Runnable> optionalWaits = new ArrayList<>();

    /**
     * The records of a topic. To use them twice, attach two operators to the one flow.
     *
     * @param source {@link Job#reading} with any of its options, such as event time and dead letters
     */
    public <K, V> Flow<K, V> from(Stage.Builder<K, V> source) {
        StagePlan<K, V> stage = addStage(source, List.of());
        if (stage.settings().takesTombstones()) {
            throw new IllegalArgumentException("a flow holds no nulls, so it cannot take the tombstones of "
                    + stage.settings().input() + "; read that with table(...)");
        }
        return start(stage, stage.input());
    }

    /**
     * A topic as each key's latest value. A tombstone deletes its key. A late change goes to the late topic, and still counts.
     * It reads on where compaction has removed unread versions of rows, unless a join as of event time or {@link Table#changes} needs them.
     */
    public <K, V> Table<K, V> table(Stage.Builder<K, V> source) {
        StagePlan<K, V> stage = addStage(source.takingTombstones(), List.of());
        return tableOf(stage, Optional::ofNullable, valueCodecOf(stage), timeFieldOf(stage));
    }

    /**
     * As {@link #table}, for a topic of change events, such as Debezium's. Joins keep only the rows.
     *
     * @param rowOf gives the row after a change, or nothing for a delete, as {@link ChangeEvent#row} does. A tombstone deletes too
     */
    public <K, E, V> Table<K, V> changeTable(
            Stage.Builder<K, E> source, Function<? super E, Optional<V>> rowOf, Codec<V> rowCodec) {
        StagePlan<K, E> stage = addStage(source.takingTombstones(), List.of());
        if (timeFieldOf(stage) != null) {
            throw new IllegalArgumentException(
                    "the change events of " + stage.settings().input()
                            + " cannot take their time from a field, which their tombstones lack; use EventTime.ofRecords(...)");
        }
        return tableOf(stage, change -> Optional.ofNullable(change).flatMap(rowOf), rowCodec, null);
    }

    /** @param rowOf is given null for a tombstone */
    private <K, E, V> Table<K, V> tableOf(
            StagePlan<K, E> stage,
            Function<E, Optional<V>> rowOf,
            Codec<V> rowCodec,
            @Nullable ToLongFunction<V> timeField) {
        stage.acceptCompactionIfHarmless();
        Branches<K, E> all = new Branches<>();
        stage.input().add(all);
        Codec<Optional<V>> codec = Packing.optional(rowCodec);
        return new Table<>(
                start(stage, stage.input()).map(rowOf).byKey(codec),
                start(stage, all).map(rowOf).byKey(codec).withLate(),
                new Table.Timing<>(timeField, true, false),
                stage::need);
    }

    /**
     * Compiles what has been described. The order of the stages follows from their names and their connections, and not
     * from the order of the code.
     *
     * @throws IllegalArgumentException if an operator goes by event time and a topic before it does not provide for that
     */
    public Job job() {
        optionalWaits.forEach(Runnable::run);
        optionalWaits.clear();
        stages.forEach(stage -> stage.settleTableAmong(stages));
        return new Job(stages.stream()
                        .sorted(Comparator.<StagePlan<?, ?>>comparingInt(StagePlan::depth)
                                .thenComparing(stage -> stage.settings().name()))
                        .<Stage<?, ?>>map(StagePlan::build)
                        .toList())
                .requireWhole();
    }

    <K, V> StagePlan<K, V> addStage(Stage.Builder<K, V> builder, List<StagePlan<?, ?>> senders) {
        StagePlan<K, V> stage = new StagePlan<>(builder, senders);
        stages.add(stage);
        return stage;
    }

    /** Of two sources that would wait for each other, the first to ask does. So a wait that only saves work asks last. */
    void addOptionalWait(Runnable wait) {
        optionalWaits.add(wait);
    }

    Name claim(String text) {
        Name name = new Name(text);
        if (!names.add(name)) {
            throw new IllegalArgumentException("two operators are called " + name + "; rename one");
        }
        return name;
    }

    @SuppressWarnings("unchecked") // The stage was made by a builder of these types.
    private <K, V> Flow<K, V> start(StagePlan<K, V> stage, Branches<K, V> records) {
        Stage<K, V> settings = (Stage<K, V>) stage.settings();
        ToLongFunction<V> timeField = timeFieldOf(stage);
        LateRecords<V> late = new LateRecords<>(true, timeField != null, timeField);
        return new Flow<>(
                new Place<>(this, stage, settings.keyCodec(), settings.admitsState(), 0, Arrival.IN_TURN),
                records,
                late,
                settings.valueCodec());
    }

    @SuppressWarnings("unchecked") // As above.
    private static <V> Codec<V> valueCodecOf(StagePlan<?, V> stage) {
        return (Codec<V>) stage.settings().valueCodec();
    }

    @SuppressWarnings("unchecked") // As above.
    private static <V> @Nullable ToLongFunction<V> timeFieldOf(StagePlan<?, V> stage) {
        EventTime<V> time = (EventTime<V>) stage.settings().eventTime();
        return time == null ? null : time.timestamp();
    }
}
