package dev.tidewater.api;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A keyed function with its input and outputs. Its state and timers are its own.
 *
 * @param input a Kafka topic, or the name of an {@linkplain Output#internal internal} one
 * @param takesTombstones whether the function is given records with no value, as null
 * @param acceptsCompaction whether it goes on past records that compaction removed before they were read
 * @param deadLetterTopic where bad records go; without one, a bad record holds its range
 * @param warmsUp whether spare workers may run it on samples of the input
 * @param onLate each is given the events that go to the late topic
 * @param startsAfter the stages that must have caught up before this one does anything in a new job
 * @param needsWholeBacklog whether even what compaction removed from a new job's backlog is a loss
 */
public record Stage<K, V>(
        String name,
        String input,
        boolean isInternal,
        Codec<K> keyCodec,
        Codec<V> valueCodec,
        Partitioner partitioner,
        boolean takesTombstones,
        boolean acceptsCompaction,
        @Nullable EventTime<V> eventTime,
        List<StateSpec> states,
        List<Output<?, ?>> outputs,
        @Nullable String deadLetterTopic,
        OnFailure onFailure,
        @Nullable View<K> view,
        boolean warmsUp,
        KeyedFunction<K, V> function,
        @Nullable TimerFunction<K> onTimer,
        List<KeyedFunction<K, V>> onLate,
        List<String> startsAfter,
        boolean needsWholeBacklog) {

    public Stage {
        startsAfter = List.copyOf(startsAfter);
        states = List.copyOf(states);
        outputs = List.copyOf(outputs);
        if (states.stream().map(StateSpec::name).distinct().count() < states.size()) {
            throw new IllegalArgumentException("stage " + name + " keeps two states of one name; rename one");
        }
        if (onFailure == OnFailure.DEAD_LETTER && deadLetterTopic == null) {
            throw new IllegalArgumentException(
                    "failures of stage " + name + " go to dead letters, but it names no topic for them");
        }
        if (isInternal && (eventTime != null || partitioner != Partitioner.MURMUR2)) {
            throw new IllegalArgumentException("stage " + name
                    + " reads an internal topic, so its event time and its partitioner are not for it to choose");
        }
        if (partitioner == Partitioner.NONE && (onTimer != null || view != null)) {
            throw new IllegalArgumentException("stage " + name
                    + " reads a topic that is not partitioned by key, so it can have no timers and answer no reads");
        }
    }

    /** Where late events go instead of to the function, if anywhere. */
    public @Nullable String lateTopic() {
        return eventTime == null ? null : eventTime.lateTopic();
    }

    public boolean sendsTo(String internalTopic) {
        return outputs.stream()
                .anyMatch(output -> output.isInternal() && output.topic().equals(internalTopic));
    }

    /** Collects the parts of a stage; {@link #process} finishes it. */
    public static final class Builder<K, V> {
        private final String input;
        private final boolean isInternal;
        private final Codec<K> keyCodec;
        private final Codec<V> valueCodec;
        private final Set<StateSpec> states = new LinkedHashSet<>();
        private final List<Output<?, ?>> outputs = new ArrayList<>();
        private final Set<String> startsAfter = new LinkedHashSet<>();
        private final Expiry expiry = new Expiry();
        private String name;
        private Partitioner partitioner = Partitioner.MURMUR2;
        private boolean takesTombstones;
        private boolean acceptsCompaction;
        private boolean needsWholeBacklog;
        private OnFailure onFailure = OnFailure.HOLD;
        private @Nullable EventTime<V> eventTime;
        private @Nullable String deadLetterTopic;
        private @Nullable View<K> view;
        private boolean warmsUp = true;
        private @Nullable TimerFunction<K> onTimer;
        private final List<KeyedFunction<K, V>> onLate = new ArrayList<>();

        Builder(String input, boolean isInternal, Codec<K> keyCodec, Codec<V> valueCodec) {
            this.name = input;
            this.input = input;
            this.isInternal = isInternal;
            this.keyCodec = keyCodec;
            this.valueCodec = valueCodec;
        }

        /** Without this, a stage has the name of its input. */
        public Builder<K, V> named(String name) {
            this.name = name;
            return this;
        }

        public Builder<K, V> partitionedBy(Partitioner partitioner) {
            this.partitioner = partitioner;
            return this;
        }

        // Lets a function see deletions. Off by default, since most functions do not expect null. Turn it on for an
        // input in which a record with no value deletes its key. No gain was measured. See
        // journal/bug-A3-table-loses-a-row.md.
        /** Gives the function null for a record with no value, which is otherwise a bad record. */
        public Builder<K, V> takingTombstones() {
            this.takesTombstones = true;
            return this;
        }

        // Keeps a stage going behind the cleaner. Off by default, since a stage that counts would lose events in
        // silence. Turn it on when only each key's latest record matters. No gain was measured. See
        // journal/bug-K14-compacted-input.md.
        /**
         * Says that each key's latest record is enough. Without this, a stage is blocked where compaction has removed a record
         * that it had yet to read, unless that record is from before the job was created.
         */
        public Builder<K, V> acceptingCompaction() {
            this.acceptsCompaction = true;
            return this;
        }

        // Keeps a new job from using a row whose later version is gone. Off by default, since the job could then not
        // start on a topic that has been compacted, and joinAsOf asks for it by itself. Turn it on for a stage of your
        // own that needs every version. No gain was measured. See journal/bug-TE1-as-table-in-a-backlog.md.
        /** Blocks even where compaction has removed a record from before the job was created, unless it is {@link #acceptingCompaction}. */
        public Builder<K, V> needingWholeBacklog() {
            this.needsWholeBacklog = true;
            return this;
        }

        // Makes windows and event-time timers possible. Off by default, since only the job knows where its times are
        // and how late they come. Turn it on when results depend on when events happened. No gain was measured. See
        // journal/watermarks.md.
        /** Gives the input a watermark, which event-time timers need, in this stage and in those that it sends to. */
        public Builder<K, V> eventTime(EventTime<V> eventTime) {
            this.eventTime = eventTime;
            return this;
        }

        /**
         * Declares the stage's state. What is declared is checked at an upgrade, and is decoded for reads by name and for
         * exports; any other state is only bytes to them.
         */
        public Builder<K, V> keeping(StateSpec... states) {
            this.states.addAll(List.of(states));
            return this;
        }

        public Builder<K, V> writing(Output<?, ?>... outputs) {
            this.outputs.addAll(List.of(outputs));
            return this;
        }

        // Keeps a bad record from blocking its range. Off by default, since it needs a topic, and somebody who reads
        // it. Turn it on for any input that others write. No gain was measured. See
        // journal/bug-A2-rejected-record-moves-watermark.md.
        /** Sends bad records to a topic unchanged, with the headers {@code reason}, {@code partition} and {@code offset}. */
        public Builder<K, V> deadLetters(String topic) {
            this.deadLetterTopic = topic;
            return this;
        }

        // DEAD_LETTER keeps a range going when the function throws. Off by default, since a bug in the job would then
        // set sound events aside, where HOLD keeps them for the mended code. Turn it on when going on matters more
        // than counting every event. No gain was measured. See journal/bug-A2-rejected-record-moves-watermark.md.
        public Builder<K, V> onFailure(OnFailure onFailure) {
            this.onFailure = onFailure;
            return this;
        }

        public Builder<K, V> answering(View<K> view) {
            this.view = view;
            return this;
        }

        // Keeps a stage with effects of its own from repeating them on old records. Off by default, since no job from
        // a jar is warmed up unless its provider allows it. Turn it on for such a stage in a job whose provider does.
        // No gain was measured. See journal/bug-K41-spares-repeat-effects.md.
        /**
         * Keeps spare workers from running the job, all its stages, on samples of its input, even if its provider
         * {@linkplain JobProvider#allowsWarmUp allows that}.
         */
        public Builder<K, V> withoutWarmUp() {
            this.warmsUp = false;
            return this;
        }

        /** Says what to do when one of the stage's {@linkplain Context#timers timers} falls due. */
        public Builder<K, V> onTimer(TimerFunction<K> onTimer) {
            this.onTimer = onTimer;
            return this;
        }

        /**
         * Is given each event that goes to the {@linkplain EventTime#lateTo late topic}, with the earliest timestamp that is not
         * late. This is how a table's late changes reach its joins. If there are several such functions, each is called in turn, with objects of its own.
         */
        public Builder<K, V> onLate(KeyedFunction<K, V> onLate) {
            this.onLate.add(onLate);
            return this;
        }

        // Keeps a backlog from being joined with a table that is still empty. Off by default, since it delays the
        // first results, and join asks for it by itself. Turn it on for a stage of your own that looks up what
        // another has loaded. No gain was measured. See journal/bug-K39-join-before-its-table.md.
        /**
         * In a new job, keeps this stage's first records waiting until another stage, and all that send to that one, have processed
         * what their topics hold by then. This is how a join waits for its table. Only a stage that reads a Kafka topic can wait.
         */
        public Builder<K, V> startingAfter(String stage) {
            startsAfter.add(stage);
            return this;
        }

        // A time to live, here and in the next two methods, bounds the state of keys that fall silent. Off by
        // default, since it deletes state, and costs a timer for each key and state. Turn it on when old entries are
        // of no use. No gain was measured. See journal/windows-and-joins.md.
        /**
         * Declares a value with a time to live, which each write renews. An upgrade may change the lifetime, but not add
         * or remove it: such a state is stored differently, under its name and {@code .ttl}.
         */
        public Builder<K, V> expiring(ValueSpec<?> state, Ttl ttl) {
            expiry.add(state, ttl);
            return this;
        }

        /** Gives each entry of a map a time to live. A write then reads its entry first. */
        public Builder<K, V> expiring(MapSpec<?, ?> state, Ttl ttl) {
            expiry.add(state, ttl);
            return this;
        }

        /** Gives each element of a list a time to live. Asking for the size then reads the list. */
        public Builder<K, V> expiring(ListSpec<?> state, Ttl ttl) {
            expiry.add(state, ttl);
            return this;
        }

        /** Returns a job of this one stage. */
        public Job process(KeyedFunction<K, V> function) {
            return new Job(List.of(new Stage<>(
                    name,
                    input,
                    isInternal,
                    keyCodec,
                    valueCodec,
                    partitioner,
                    takesTombstones,
                    acceptsCompaction,
                    eventTime,
                    expiry.asStored(states),
                    outputs,
                    deadLetterTopic,
                    onFailure,
                    expiry.aroundReads(view),
                    warmsUp,
                    expiry.aroundEvents(function),
                    expiry.aroundTimers(onTimer),
                    onLate.stream().map(expiry::aroundEvents).toList(),
                    List.copyOf(startsAfter),
                    needsWholeBacklog)));
        }
    }
}
