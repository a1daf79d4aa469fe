package dev.tidewater.api;

import dev.tidewater.api.spi.Combiner;
import dev.tidewater.api.spi.Expiry;
import dev.tidewater.api.spi.KeyLayout;
import dev.tidewater.api.spi.KeyUse;
import dev.tidewater.api.spi.MendRule;
import dev.tidewater.api.spi.TableLookup;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A keyed function with its input and outputs. Its state and timers are its own.
 */
public final class Stage<K, V> {
    private final StageParts<K, V> parts;
    private final KeyedFunction<K, V> ownFunction;

    // These three see the states that have a time to live.
    private final KeyedFunction<K, V> function;
    private final @Nullable TimerFunction<K> onTimer;
    private final List<KeyedFunction<K, V>> onLate;

    Stage(StageParts<K, V> parts, KeyedFunction<K, V> ownFunction) {
        this.parts = parts;
        this.ownFunction = ownFunction;
        this.function = parts.expiry.aroundEvents(ownFunction);
        TimerFunction<K> withSweeps = parts.expiry.aroundTimers(parts.onTimer);
        this.onTimer = withSweeps == null ? null : parts.aroundTimers.apply(withSweeps);
        this.onLate = parts.onLate.stream().map(parts.expiry::aroundEvents).toList();
        if (parts.states.stream().map(StateSpec::name).distinct().count() < parts.states.size()) {
            throw new IllegalArgumentException("stage " + parts.name + " keeps two states of one name; rename one");
        }
        if (parts.onFailure == OnFailure.DEAD_LETTER && parts.deadLetterTopic == null) {
            throw new IllegalArgumentException(
                    "failures of stage " + parts.name + " go to dead letters, but it names no topic for them");
        }
        if (parts.isInternal && (parts.eventTime != null || parts.partitioner != Partitioner.MURMUR2)) {
            throw new IllegalArgumentException("stage " + parts.name
                    + " reads an internal topic, so its event time and its partitioner are not for it to choose");
        }
        if (parts.partitioner == Partitioner.NONE && (onTimer != null || parts.view != null)) {
            throw new IllegalArgumentException("stage " + parts.name
                    + " reads a topic that is not partitioned by key, so it can have no timers and answer no reads");
        }
        if (hasKeysWithSchemaIds() && (onTimer != null || parts.view != null || !parts.states.isEmpty())) {
            throw new IllegalArgumentException("the keys of stage " + parts.name
                    + " hold a schema's id, so one key may come in different bytes. Emit to an internal topic, and"
                    + " keep the state, the timers and the view in the next stage. If it has stored"
                    + " state under one named id, give it OneSchemaKeys.of(keyCodec, thatId)");
        }
    }

    /** Whether all the records of a key come to one partition in the same bytes. */
    public boolean admitsState() {
        return parts.partitioner != Partitioner.NONE && !hasKeysWithSchemaIds() && !parts.isFront;
    }

    /** Whether it would find its state by bytes that senders can write in several ways. */
    public boolean hasKeysWithSeveralSpellings() {
        return !parts.isInternal && admitsState() && parts.keyCodec.hasSeveralSpellings();
    }

    public KeyLayout keyLayout() {
        return parts.keyLayout;
    }

    /** Whether it only reads the topic of a {@linkplain KeyLayout#REKEYED re-keyed} stage. */
    public boolean isFront() {
        return parts.isFront;
    }

    /** Whether it is the front of a stage that declares state or timers. Any other may keep state too, but only its calls can tell. */
    public boolean isFrontOfState() {
        return parts.isFrontOfState;
    }

    /**
     * Whether it keeps no state, and sends a key's spellings on as one key. Ranges go by the senders' bytes, so each of its partitions
     * must be one range, or two spellings could change places.
     */
    public boolean joinsSpellings() {
        boolean isOnlyASource = parts.keyLayout == KeyLayout.CHECKED && parts.keyUse == KeyUse.NONE;
        return parts.isFront || (parts.passesKeysOn && (isOnlyASource || hasKeysWithSchemaIds()));
    }

    public KeyUse keyUse() {
        return parts.keyUse;
    }

    /** What it becomes under a layout, senders first. */
    List<Stage<?, ?>> laidOut(KeyLayout layout) {
        return layout == KeyLayout.REKEYED
                ? new Rekeying<>(parts, ownFunction).stages()
                : List.of(changed(copy -> copy.keyLayout = layout));
    }

    Stage<K, V> afterFrontsOf(List<String> rekeyed) {
        TableLookup<K, V> lookup = parts.tableLookup;
        return lookup == null ? this : changed(copy -> copy.tableLookup = Rekeying.afterFronts(lookup, rekeyed));
    }

    private boolean hasKeysWithSchemaIds() {
        return !parts.isInternal && parts.keyCodec.readsSeveralSchemas();
    }

    public String name() {
        return parts.name;
    }

    /** A Kafka topic, or the name of an {@linkplain Output#internal internal} one. */
    public String input() {
        return parts.input;
    }

    public boolean isInternal() {
        return parts.isInternal;
    }

    public Codec<K> keyCodec() {
        return parts.keyCodec;
    }

    public Codec<V> valueCodec() {
        return parts.valueCodec;
    }

    public Partitioner partitioner() {
        return parts.partitioner;
    }

    /** Whether the function is given records with no value, as null. */
    public boolean takesTombstones() {
        return parts.takesTombstones;
    }

    /** Whether its Kafka topic holds the rows of a table, which a new job loads whole even if the topic has gained partitions. */
    public boolean readsTable() {
        return !parts.isInternal && (parts.readsTable || parts.takesTombstones);
    }

    /** Whether its Kafka topic is read as a stream, and a table is made from it too, perhaps through other stages. */
    public boolean isStreamAndTable() {
        return parts.isStreamAndTable;
    }

    /** Whether it is a table whose changes the job also takes as events, or those of a join of it with another table. */
    public boolean showsChanges() {
        return parts.showsChanges;
    }

    /** Whether it is a table for plain joins alone, which never see a row that was deleted before the job began. */
    public boolean needsOnlyLatestRows() {
        return parts.needsOnlyLatestRows;
    }

    /** Whether its input feeds the table of a join as of event time. The last of its {@link #onLate} functions then passes late rows on. */
    public boolean readsVersions() {
        return parts.readsVersions;
    }

    /** Whether a sender only changes the table of this stage's join, and so gives none of its results their time. */
    public boolean takesOnlyRowsFrom(Stage<?, ?> sender) {
        return parts.takesOnlyRowsFrom.contains(sender.name());
    }

    /** The senders whose changes of a table its operator puts in Kafka's order, by {@link dev.tidewater.api.spi.RowChange}. */
    public List<String> ordersRowsFrom() {
        return parts.ordersRowsFrom;
    }

    /** Whether a sender's records are known to give results here, even if the stage's other senders send nothing. */
    public boolean givesResultsAloneFor(Stage<?, ?> sender) {
        return parts.givesResultsAloneFor.contains(sender.name());
    }

    /** If it keeps the tables of all its senders, and so needs all that their sources hold, the name of a state that has rows. */
    public Optional<String> tableState() {
        return Optional.ofNullable(parts.tableState);
    }

    /** Whether it goes on past records that compaction removed before they were read. */
    public boolean acceptsCompaction() {
        return parts.acceptsCompaction;
    }

    public @Nullable EventTime<V> eventTime() {
        return parts.eventTime;
    }

    public List<StateSpec> states() {
        return parts.states;
    }

    public List<BroadcastTable<?, ?>> broadcastTables() {
        return parts.broadcastTables;
    }

    public List<Output<?, ?>> outputs() {
        return parts.outputs;
    }

    /** Where bad records go. Without such a topic, a bad record blocks its range. */
    public @Nullable String deadLetterTopic() {
        return parts.deadLetterTopic;
    }

    public OnFailure onFailure() {
        return parts.onFailure;
    }

    public @Nullable View<K> view() {
        return parts.view;
    }

    public @Nullable MendFunction<K> afterMend() {
        return parts.afterMend;
    }

    /** Null for a state of the job's own, which a mend may change in any way. */
    public @Nullable MendRule<?> mendRuleOf(StateSpec state) {
        return parts.mendRules.get(state.name());
    }

    /** Whether spare workers may run it on samples of the input. */
    public boolean warmsUp() {
        return parts.warmsUp;
    }

    public KeyedFunction<K, V> function() {
        return function;
    }

    public @Nullable TimerFunction<K> onTimer() {
        return onTimer;
    }

    /** Each is given the events that go to the late topic. */
    public List<KeyedFunction<K, V>> onLate() {
        return onLate;
    }

    /** The stages that must have caught up before this one does anything in a new job. */
    public List<String> startsAfter() {
        return parts.startsAfter;
    }

    /** The join with a table that it begins with, unless that goes by event time. */
    public @Nullable TableLookup<K, V> tableLookup() {
        return parts.tableLookup;
    }

    /** How the records for its window or aggregate may be combined before they are sent. */
    public @Nullable Combiner<V, ?> combiner() {
        return parts.combiner;
    }

    /** Gives its {@link #combiner} a partial aggregate, in a context like that of its function. */
    public void merge(K key, byte[] partial, Context context) throws Exception {
        Combiner<V, ?> combiner = Objects.requireNonNull(parts.combiner);
        parts.expiry.<K, byte[]>aroundEvents(combiner::merge).process(key, partial, context);
    }

    /** Whether even what compaction removed from a new job's backlog is a loss. */
    public boolean needsWholeBacklog() {
        return parts.needsWholeBacklog;
    }

    /** Whether a function of the job may set timers in it. Those in processing time wait for the input; see {@link Timers}. */
    public boolean hasJobsTimers() {
        return parts.onTimer != null && !parts.hasOnlyOperatorsTimers;
    }

    /** Whether an erasure must cancel timers that run a function of the job. A window's find no state, and do nothing. */
    public boolean erasesFunctionsTimers() {
        return parts.erasesFunctionsTimers;
    }

    /** Where late events go instead of to the function, if anywhere. */
    public @Nullable String lateTopic() {
        return parts.eventTime == null ? null : parts.eventTime.lateTopic();
    }

    public boolean sendsTo(String internalTopic) {
        return parts.outputs.stream()
                .anyMatch(output -> output.isInternal() && output.topic().equals(internalTopic));
    }

    List<Resource> resources() {
        return parts.resources;
    }

    Stage<K, V> withResources(List<Resource> resources) {
        return changed(copy -> copy.resources = resources);
    }

    /** A copy that answers reads with another view. */
    public Stage<K, V> withView(View<K> view) {
        return changed(copy -> copy.view = view);
    }

    /** A copy whose timer function, if it has one, is wrapped. */
    public Stage<K, V> aroundTimers(UnaryOperator<TimerFunction<K>> wrapper) {
        return onTimer == null
                ? this
                : changed(copy -> copy.aroundTimers = inner -> wrapper.apply(parts.aroundTimers.apply(inner)));
    }

    /** A stage that keeps expired state for calls that are up to this far behind its watermark. */
    Stage<K, V> allowingLateness(long millis) {
        Expiry later = parts.expiry.allowingLateness(millis);
        return later.equals(parts.expiry) ? this : changed(copy -> copy.expiry = later);
    }

    /**
     * A copy that a spare can run on a sample again and again. It waits for no other stage, whatever it throws goes to the dead
     * letters, and its events have the times of their Kafka records.
     */
    public Stage<K, V> forWarmUp(String deadLetterTopic) {
        EventTime<V> time = parts.eventTime;
        return changed(copy -> {
            copy.eventTime = time == null ? null : time.forWarmUp();
            copy.deadLetterTopic = deadLetterTopic;
            copy.onFailure = OnFailure.DEAD_LETTER;
            copy.startsAfter = List.of();
            copy.needsWholeBacklog = false;
            copy.readsVersions = false;
        });
    }

    private Stage<K, V> changed(Consumer<StageParts<K, V>> change) {
        StageParts<K, V> copy = parts.clone();
        change.accept(copy);
        return new Stage<>(copy, ownFunction);
    }

    @Override
    public String toString() {
        return "stage " + parts.name;
    }

    /** Collects the parts of a stage; {@link #process} finishes it. */
    public static final class Builder<K, V> {
        private final StageParts<K, V> parts;
        private @Nullable KeyUse operatorsUse;

        Builder(String input, boolean isInternal, Codec<K> keyCodec, Codec<V> valueCodec) {
            parts = new StageParts<>(input, isInternal, keyCodec, valueCodec);
        }

        /** Without this, a stage has the name of its input. */
        public Builder<K, V> named(String name) {
            parts.name = name;
            return this;
        }

        public Builder<K, V> partitionedBy(Partitioner partitioner) {
            String name = partitioner.name();
            boolean isTaken = Stream.of(ClientHash.values())
                    .anyMatch(known -> known.name().equals(name));
            if (!(partitioner instanceof ClientHash) && (isTaken || !name.matches("\\w+"))) {
                throw new IllegalArgumentException("a partitioner cannot be called '" + name
                        + "'; give it a name of letters, digits and underscores that no constant of Partitioner has");
            }
            parts.partitioner = partitioner;
            return this;
        }

        // Lets a function see deletions. Off by default, since most functions do not expect null. Turn it on for an
        // input in which a record with no value deletes its key. No gain was measured. See
        // journal/bugs/bug-A3-table-loses-a-row.md.
        /** Gives the function null for a record with no value, which is otherwise a bad record. */
        public Builder<K, V> takingTombstones() {
            parts.takesTombstones = true;
            return this;
        }

        // Loads a topic that has gained partitions. Off by default, since in other inputs a misplaced record is a
        // mistake. Turn it on for a stage of your own that keeps a table. No gain was measured. See
        // journal/decisions/grown-tables.md.
        /**
         * Says that the input holds the rows of a table. A new job then also loads the records that lie where their keys belonged before the
         * topic gained partitions. A stage that is {@link #takingTombstones}, and the source of {@code asTable()}, need not say so.
         */
        public Builder<K, V> readingTable() {
            parts.readsTable = true;
            return this;
        }

        /** Not for jobs. See {@link Stage#joinsSpellings}. */
        public Builder<K, V> passingKeysOn() {
            parts.passesKeysOn = true;
            return this;
        }

        /** Not for jobs. See {@link Stage#isStreamAndTable}. */
        public Builder<K, V> beingStreamAndTable() {
            parts.isStreamAndTable = true;
            return this;
        }

        /** Not for jobs. See {@link Stage#showsChanges}. */
        public Builder<K, V> showingChanges() {
            parts.showsChanges = true;
            return this;
        }

        /** Not for jobs. See {@link Stage#needsOnlyLatestRows}. */
        public Builder<K, V> needingOnlyLatestRows() {
            parts.needsOnlyLatestRows = true;
            return this;
        }

        /** Not for jobs. See {@link Stage#readsVersions}. */
        public Builder<K, V> readingVersions() {
            parts.readsVersions = true;
            return this;
        }

        /** Not for jobs. See {@link Stage#tableState}. */
        public Builder<K, V> keepingTablesIn(String state) {
            parts.tableState = state;
            return this;
        }

        /** Not for jobs. A join names the stages that send it only its table's rows. */
        public Builder<K, V> takingOnlyRowsFrom(List<String> senders) {
            parts.takesOnlyRowsFrom = List.copyOf(senders);
            return this;
        }

        /** Not for jobs. See {@link Stage#ordersRowsFrom}. */
        public Builder<K, V> orderingRowsFrom(List<String> senders) {
            parts.ordersRowsFrom = List.copyOf(senders);
            return this;
        }

        /** Not for jobs. An operator names the stages whose records give results without a partner. */
        public Builder<K, V> givingResultsAloneFor(List<String> senders) {
            parts.givesResultsAloneFor = Stream.concat(parts.givesResultsAloneFor.stream(), senders.stream())
                    .toList();
            return this;
        }

        // Keeps a stage going behind the cleaner. Off by default, since a stage that counts would lose events in
        // silence. Turn it on when only each key's latest record matters. No gain was measured. See
        // journal/bugs/bug-K14-compacted-input.md.
        /**
         * Says that each key's latest record is enough. Without this, a stage is blocked where compaction has removed a record
         * that it had yet to read, unless that record is from before the job was created.
         */
        public Builder<K, V> acceptingCompaction() {
            parts.acceptsCompaction = true;
            return this;
        }

        // Keeps a new job from using a row whose later version is gone. Off by default, since the job could then not
        // start on a topic that has been compacted, and joinAsOf asks for it by itself. Turn it on for a stage of your
        // own that needs every version. No gain was measured. See journal/bugs/bug-TE1-as-table-in-a-backlog.md.
        /** Blocks even where compaction has removed a record from before the job was created, unless it is {@link #acceptingCompaction}. */
        public Builder<K, V> needingWholeBacklog() {
            parts.needsWholeBacklog = true;
            return this;
        }

        /** A pipeline says this by itself. See {@link Stage#erasesFunctionsTimers}. */
        public Builder<K, V> erasingFunctionsTimers() {
            parts.erasesFunctionsTimers = true;
            return this;
        }

        // Makes windows and event-time timers possible. Off by default, since only the job knows where its times are
        // and how late they come. Turn it on when results depend on when events happened. No gain was measured. See
        // journal/decisions/watermarks.md.
        /** Gives the input a watermark, which event-time timers need, in this stage and in those that it sends to. */
        public Builder<K, V> eventTime(EventTime<V> eventTime) {
            parts.eventTime = eventTime;
            return this;
        }

        /**
         * Declares the stage's state. What is declared is checked at an upgrade, and is decoded for reads by name and for
         * exports; any other state is only bytes to them.
         */
        public Builder<K, V> keeping(StateSpec... states) {
            parts.states = Stream.concat(parts.states.stream(), List.of(states).stream())
                    .distinct()
                    .toList();
            return this;
        }

        /** Lets the stage's calls look at these tables, through {@link Context#rows}. */
        public Builder<K, V> readingBroadcast(BroadcastTable<?, ?>... tables) {
            parts.broadcastTables = Stream.concat(parts.broadcastTables.stream(), List.of(tables).stream())
                    .distinct()
                    .toList();
            return this;
        }

        public Builder<K, V> writing(Output<?, ?>... outputs) {
            parts.outputs = Stream.concat(parts.outputs.stream(), List.of(outputs).stream())
                    .toList();
            return this;
        }

        // Keeps a bad record from blocking its range. Off by default, since it needs a topic, and somebody who reads
        // it. Turn it on for any input that others write. No gain was measured. See
        // journal/bugs/bug-A2-rejected-record-moves-watermark.md.
        /** Sends bad records to a topic unchanged, with the headers {@code reason}, {@code partition} and {@code offset}. */
        public Builder<K, V> deadLetters(String topic) {
            parts.deadLetterTopic = topic;
            return this;
        }

        // DEAD_LETTER keeps a range going when the function throws. Off by default, since a bug in the job would then
        // set sound events aside, where HOLD keeps them for the mended code. Turn it on when going on matters more
        // than counting every event. No gain was measured. See journal/bugs/bug-A2-rejected-record-moves-watermark.md.
        public Builder<K, V> onFailure(OnFailure onFailure) {
            parts.onFailure = onFailure;
            return this;
        }

        public Builder<K, V> answering(View<K> view) {
            parts.view = view;
            return this;
        }

        /** Without this, an output shows a change that {@code tidewater mend} has made only with the key's next result. */
        public Builder<K, V> afterMend(MendFunction<K> afterMend) {
            parts.afterMend = afterMend;
            return this;
        }

        /** Not for jobs. A pipeline names the states of its steps. */
        public Builder<K, V> mendingBy(Map<String, MendRule<?>> rules) {
            parts.mendRules = Map.copyOf(rules);
            return this;
        }

        // Keeps a stage with effects of its own from repeating them on old records. Off by default, since no job from
        // a jar is warmed up unless its provider allows it. Turn it on for such a stage in a job whose provider does.
        // No gain was measured. See journal/bugs/bug-K41-spares-repeat-effects.md.
        /**
         * Keeps spare workers from running the job, all its stages, on samples of its input, even if its provider
         * {@linkplain JobProvider#allowsWarmUp allows that}.
         */
        public Builder<K, V> withoutWarmUp() {
            parts.warmsUp = false;
            return this;
        }

        /** Says what to do when one of the stage's {@linkplain Context#timers timers} falls due. */
        public Builder<K, V> onTimer(TimerFunction<K> onTimer) {
            parts.onTimer = onTimer;
            return this;
        }

        /** A pipeline says this by itself. See {@link Stage#hasJobsTimers}. */
        public Builder<K, V> havingOnlyOperatorsTimers() {
            parts.hasOnlyOperatorsTimers = true;
            return this;
        }

        /**
         * Is given each event that goes to the {@linkplain EventTime#lateTo late topic}, with the earliest timestamp that is neither
         * behind the watermark nor before its own. This is how a table's late changes reach its joins. If there are several such functions, each is called in turn, with objects of its own.
         */
        public Builder<K, V> onLate(KeyedFunction<K, V> onLate) {
            parts.onLate =
                    Stream.concat(parts.onLate.stream(), Stream.of(onLate)).toList();
            return this;
        }

        // Keeps a backlog from being joined with a table that is still empty. Off by default, since it delays the
        // first results, and join asks for it by itself. Turn it on for a stage of your own that looks up what
        // another has loaded. No gain was measured. See journal/bugs/bug-K39-join-before-its-table.md.
        /**
         * In a new job, keeps this stage's first records waiting until another stage, and all that send to that one, have processed
         * what their topics hold by then. This is how a join waits for its table. Only a stage that reads a Kafka topic can wait.
         */
        public Builder<K, V> startingAfter(String stage) {
            parts.startsAfter = Stream.concat(parts.startsAfter.stream(), Stream.of(stage))
                    .distinct()
                    .toList();
            return this;
        }

        /** Not for jobs. This is how {@code KeyedFlow.join} tells the engine which records of its stage are the table's. */
        public Builder<K, V> lookingUp(TableLookup<K, V> lookup) {
            parts.tableLookup = lookup;
            return this;
        }

        /** Not for jobs. A pipeline says what its operators do with a key, and that the stage has no other timers. */
        public Builder<K, V> usingKeysFor(KeyUse use) {
            operatorsUse = use;
            return this;
        }

        /** Not for jobs. See {@link Stage#combiner}. */
        public Builder<K, V> combiningWith(Combiner<V, ?> combiner) {
            parts.combiner = combiner;
            return this;
        }

        // A time to live, here and in the next two methods, bounds the state of keys that fall silent. Off by
        // default, since it deletes state, and costs a timer for each key and state. Turn it on when old entries are
        // of no use. No gain was measured. See journal/decisions/windows-and-joins.md.
        /**
         * Declares a value with a time to live, which each write renews. An upgrade may change the lifetime, but not add
         * or remove it: such a state is stored differently, under its name and {@code .ttl}.
         */
        public Builder<K, V> expiring(ValueSpec<?> state, Ttl ttl) {
            parts.expiry.add(state, ttl);
            return this;
        }

        /** Gives each entry of a map a time to live. A write then reads its entry first. */
        public Builder<K, V> expiring(MapSpec<?, ?> state, Ttl ttl) {
            parts.expiry.add(state, ttl);
            return this;
        }

        /** Gives each element of a list a time to live. Asking for the size then reads the list. */
        public Builder<K, V> expiring(ListSpec<?> state, Ttl ttl) {
            parts.expiry.add(state, ttl);
            return this;
        }

        /** Not for jobs. See {@link Expiry#keepReadableWhileLate}. */
        public Builder<K, V> keepingReadableWhileLate(StateSpec state) {
            parts.expiry.keepReadableWhileLate(state.name());
            return this;
        }

        /** Returns a job of this one stage. */
        public Job process(KeyedFunction<K, V> function) {
            StageParts<K, V> built = parts.clone();
            built.isOfPipeline = operatorsUse != null;
            built.keyUse = operatorsUse != null
                    ? operatorsUse
                    : parts.onTimer == null ? KeyUse.STATE : KeyUse.TIMERS_AMONG_EVENTS;
            built.states = List.copyOf(parts.expiry.asStored(parts.states));
            built.view = parts.expiry.aroundReads(parts.view);
            return new Job(List.of(new Stage<>(built, function)));
        }
    }
}
