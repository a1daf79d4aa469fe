package dev.tidewater.api;

import dev.tidewater.api.spi.Expiry;
import dev.tidewater.api.spi.ForwardingContext;
import dev.tidewater.api.spi.KeyLayout;
import dev.tidewater.api.spi.LateAtSource;
import dev.tidewater.api.spi.SentRecord;
import dev.tidewater.api.spi.TableLookup;
import dev.tidewater.api.spi.TrialCall;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * Splits a stage in two, so that all spellings of a key meet in one place. The front has all that belongs to the Kafka topic: its
 * partitioner, its watermark, and its load as a table. The back has the name, the state and the job's code, which is shown each record
 * as its sender wrote it. See journal/decisions/spellings-of-a-key.md.
 */
final class Rekeying<K, V> {
    private final StageParts<K, V> whole;
    private final KeyedFunction<K, V> function;
    private final Output<K, SentRecord> topic;

    Rekeying(StageParts<K, V> whole, KeyedFunction<K, V> function) {
        this.whole = whole;
        this.function = function;
        this.topic = Output.internal(KeyLayout.topicOf(whole.name), whole.keyCodec, SentRecord.CODEC);
    }

    List<Stage<?, ?>> stages() {
        return List.of(front(), back());
    }

    /** The same join, where its stream may now wait for the table in a front. */
    static <K, V> TableLookup<K, V> afterFronts(TableLookup<K, V> lookup, List<String> rekeyed) {
        TableLookup.Sides was = lookup.sides();
        List<String> waiting = was.waiting().stream()
                .map(source -> rekeyed.contains(source) ? KeyLayout.frontOf(source) : source)
                .toList();
        return lookup.withSides(new TableLookup.Sides(was.stream(), was.table(), waiting, was.sharesKeyOrder()));
    }

    private Stage<K, V> front() {
        StageParts<K, V> front = whole.clone();
        front.name = KeyLayout.frontOf(whole.name);
        front.isFront = true;
        front.isFrontOfState = !whole.states.isEmpty() || whole.onTimer != null;
        front.states = List.of();
        front.expiry = new Expiry();
        front.onTimer = null;
        front.view = null;
        front.resources = List.of();
        front.erasesFunctionsTimers = false;
        front.outputs = List.of(topic);
        front.broadcastTables = triesRecords() ? whole.broadcastTables : List.of();
        List<KeyedFunction<K, V>> onLate = new ArrayList<>();
        for (int i = 0; i < whole.onLate.size(); i++) {
            int call = i;
            onLate.add((key, value, context) -> pass(whole.onLate.get(call), key, value, context, call));
        }
        front.onLate = List.copyOf(onLate);
        return new Stage<>(front, (key, value, context) -> pass(function, key, value, context, SentRecord.ON_TIME));
    }

    /** A record that the function refuses by itself must not move the watermark, which only the front can see to. */
    private boolean triesRecords() {
        return whole.eventTime != null && whole.deadLetterTopic != null;
    }

    private void pass(KeyedFunction<K, V> receiver, K key, V value, Context context, int call) throws Exception {
        if (triesRecords()) {
            TrialCall trial = new TrialCall(context);
            trial.check(() -> receiver.process(key, value, trial));
        }
        if (context instanceof SentRecord.Source source) {
            SentRecord sent = source.sentRecord(call == SentRecord.ON_TIME && isLate(context) ? SentRecord.LATE : call);
            // A function that was tried may have changed the key.
            context.emit(
                    topic, triesRecords() ? whole.keyCodec.decodeInput(sent.key(), 0, sent.key().length) : key, sent);
        }
    }

    private boolean hasLateTopic() {
        return whole.eventTime != null && whole.eventTime.lateTopic() != null;
    }

    private boolean isLate(Context context) {
        return whole.eventTime != null
                && (!hasLateTopic() || !whole.eventTime.allowedLateness().isZero())
                && context.isLateEvent();
    }

    private Stage<K, SentRecord> back() {
        StageParts<K, SentRecord> back = new StageParts<>(topic.topic(), true, whole.keyCodec, SentRecord.CODEC);
        back.name = whole.name;
        back.keyLayout = KeyLayout.REKEYED;
        back.states = whole.states;
        back.expiry = whole.expiry;
        back.onTimer = whole.onTimer;
        back.hasOnlyOperatorsTimers = whole.hasOnlyOperatorsTimers;
        back.aroundTimers = whole.aroundTimers;
        back.view = whole.view;
        back.afterMend = whole.afterMend;
        back.mendRules = whole.mendRules;
        back.resources = whole.resources;
        back.erasesFunctionsTimers = whole.erasesFunctionsTimers;
        back.outputs = whole.outputs;
        back.broadcastTables = whole.broadcastTables;
        back.deadLetterTopic = whole.deadLetterTopic;
        back.onFailure = whole.onFailure;
        back.warmsUp = whole.warmsUp;
        return new Stage<>(back, this::receive);
    }

    @SuppressWarnings("NullAway") // The front passes on a tombstone only if the stage takes them.
    private void receive(K key, SentRecord sent, Context context) throws Exception {
        if (sent.call() >= whole.onLate.size()) {
            // An upgrade has removed that function since the record was passed on.
            return;
        }
        byte[] bytes = sent.value();
        V value = bytes == null ? null : whole.valueCodec.decodeInput(bytes, 0, bytes.length);
        KeyedFunction<K, V> receiver = sent.call() < 0 ? function : whole.onLate.get(sent.call());
        receiver.process(key, value, new AsSent(context, whole.input, sent, whole.isOfPipeline && hasLateTopic()));
    }

    private static final class AsSent extends ForwardingContext {
        private final String input;
        private final SentRecord sent;

        /** Whether it is given to operators that may take late events. A job's function among them has a context of its own. */
        private final boolean isForOperators;

        AsSent(Context plain, String input, SentRecord sent, boolean isForOperators) {
            super(plain);
            this.isForOperators = isForOperators;
            this.input = input;
            this.sent = sent;
        }

        @Override
        protected KeyState holderOf(StateSpec spec) {
            return plain;
        }

        @Override
        public boolean isLateEvent() {
            return sent.call() != SentRecord.ON_TIME;
        }

        @Override
        public boolean wasLateAtSource() {
            return sent.call() == SentRecord.LATE;
        }

        @Override
        public Timers timers() {
            return isForOperators ? plain.timers() : LateAtSource.around(plain.timers(), this);
        }

        @Override
        public Optional<InputRecord> inputRecord() {
            List<Header> headers =
                    sent.headers().orElseThrow(() -> new BadRecordException("its headers are malformed, or too many"));
            return Optional.of(
                    new InputRecord(input, sent.partition(), sent.offset(), sent.timestampMillis(), headers));
        }
    }
}
