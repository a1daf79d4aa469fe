package dev.tidewater.api.flow;

import dev.tidewater.api.BadRecordException;
import dev.tidewater.api.Codec;
import dev.tidewater.api.Context;
import dev.tidewater.api.EventTime;
import dev.tidewater.api.OnFailure;
import dev.tidewater.api.Partitioner;
import dev.tidewater.api.Stage;
import dev.tidewater.api.StateSpec;
import dev.tidewater.api.Timer;
import dev.tidewater.api.TimerFunction;
import dev.tidewater.api.UnknownSchemaException;
import dev.tidewater.api.spi.Combiner;
import dev.tidewater.api.spi.KeyUse;
import dev.tidewater.api.spi.MendRule;
import dev.tidewater.api.spi.SkippedTimer;
import dev.tidewater.api.spi.TableLookup;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * One stage while it is being described. Its operators with state stand side by side and never feed each other, so the
 * order in which their timers fire at one instant does not matter.
 */
final class StagePlan<K, V> {
    private record Placed<K>(Name name, String tagStart, Operator<K, ?> operator) {
        boolean owns(Timer timer) {
            return Name.isOperators(timer)
                    ? timer.tag().startsWith(tagStart)
                    : operator.needs().contains(Operator.Needs.WHOLE_CONTEXT);
        }
    }

    private final Stage.Builder<K, V> builder;
    private final List<StagePlan<?, ?>> senders;
    private final List<StagePlan<?, ?>> awaited = new ArrayList<>();

    /** The senders that only change the table of this stage's join, and so cause none of its results. */
    private final Set<StagePlan<?, ?>> onlyRows = new HashSet<>();

    private final Branches<K, V> input = new Branches<>();
    private final List<Placed<K>> operators = new ArrayList<>();
    private final Set<String> operatorsStates = new HashSet<>();
    private boolean passesLateOn;
    private boolean hasLateFunction;
    private boolean isTable;
    private boolean makesTable;
    private boolean leadsToTable;
    private boolean givesChanges;
    private boolean keepsTables;

    /** Its operators of a lesser {@linkplain Chain depth} lead to one that takes late records in turn. */
    private int turnsDepth;

    private boolean hasChain;
    private boolean needsEveryRecord;
    private boolean keepsSourceKey;
    private boolean mergesSpellings;

    StagePlan(Stage.Builder<K, V> builder, List<StagePlan<?, ?>> senders) {
        this.builder = builder;
        this.senders = List.copyOf(senders);
    }

    Stage.Builder<K, V> builder() {
        return builder;
    }

    Branches<K, V> input() {
        return input;
    }

    /** Says that a join needs this stage's late events. */
    void passLateOn() {
        passesLateOn = true;
    }

    /** What the builder has been told so far. */
    Stage<?, ?> settings() {
        return builder.process(input::accept).stages().get(0);
    }

    /** Only once the job is whole is it known whether anything needs more than each key's latest record. */
    void acceptCompactionIfHarmless() {
        isTable = true;
    }

    /** Says that some of this stage's records become the rows of a table. */
    void makeTable() {
        makesTable = true;
        leadToTable();
    }

    private void leadToTable() {
        leadsToTable = true;
        senders.stream().filter(sender -> !onlyRows.contains(sender)).forEach(StagePlan::leadToTable);
    }

    /** Only once the job is whole is it known whether the source of a table has any other use. */
    void settleTableAmong(List<StagePlan<?, ?>> stages) {
        boolean isStream = givesChanges
                || !operators.isEmpty()
                || settings().outputs().stream().anyMatch(output -> !output.isInternal())
                || stages.stream().anyMatch(reader -> reader.takesEventsFrom(this));
        if (leadsToTable && isStream && senders.isEmpty() && !isTable) {
            if (settings().readsTable()) {
                builder.showingChanges();
            } else {
                builder.beingStreamAndTable();
            }
        }
        if (makesTable) {
            builder.readingTable();
        }
    }

    private boolean takesEventsFrom(StagePlan<?, ?> other) {
        return senders.contains(other) && !onlyRows.contains(other) && !keepsTables;
    }

    /**
     * Says that this stage's records reach an erasure or a window with updates, which places a late one by the watermark that it met.
     *
     * @param depth that operator's, or the highest number if it is in a later stage
     */
    void leadToTurnsAt(int depth) {
        turnsDepth = Math.max(turnsDepth, depth);
        senders.stream()
                .filter(sender -> !onlyRows.contains(sender))
                .forEach(sender -> sender.leadToTurnsAt(Integer.MAX_VALUE));
    }

    boolean leadsToTurnsFrom(int depth) {
        return depth < turnsDepth;
    }

    /** Says that the operator for which this stage was made keeps the tables of all its senders. */
    void keepTables() {
        keepsTables = true;
        builder.keepingTablesIn(operators.get(0).operator().states().get(0).name());
    }

    void need(Table.History history) {
        needsEveryRecord = true;
        if (history == Table.History.CHANGES) {
            builder.showingChanges();
        }
    }

    /** The same for a table that is made of this stage's records. */
    void needOfItsRecords(Table.History history) {
        givesChanges |= history == Table.History.CHANGES;
        needWholeBacklog();
    }

    void needWholeBacklog() {
        senders.forEach(StagePlan::needWholeBacklog);
        builder.needingWholeBacklog();
    }

    /** How far behind the watermark the records of this stage may be. */
    long allowedLatenessMillis() {
        EventTime<?> time = settings().eventTime();
        return time != null
                ? time.allowedLateness().toMillis()
                : senders.stream()
                        .mapToLong(StagePlan::allowedLatenessMillis)
                        .max()
                        .orElse(0);
    }

    /** How many internal topics lie on the longest way here. */
    int depth() {
        return senders.stream().mapToInt(sender -> sender.depth() + 1).max().orElse(0);
    }

    /** Says how the records that cause this stage's results reach it. */
    void takeRecordsFrom(Route<?, ?> route) {
        keepsSourceKey = route.keepsSourceKey();
        mergesSpellings = route.mergesSpellings();
        if (mergesSpellings) {
            route.feeds().forEach(feed -> feed.stage().builder.passingKeysOn());
        }
    }

    /** See {@link Route#mergesSpellings}. */
    boolean mergesSpellings() {
        Codec<?> keys = settings().keyCodec();
        return senders.isEmpty() ? keys.hasSeveralSpellings() || keys.readsSeveralSchemas() : mergesSpellings;
    }

    /** See {@link Route#keepsSourceKey}. */
    boolean keepsSourceKey() {
        return senders.isEmpty() ? settings().partitioner() != Partitioner.NONE : keepsSourceKey;
    }

    /** Says that this stage begins with a join with a table, and which of its records are the stream. */
    void joinsStreamFrom(Route<?, ?> stream) {
        takeRecordsFrom(stream);
        senders.stream()
                .filter(sender ->
                        stream.feeds().stream().noneMatch(feed -> feed.stage().equals(sender)))
                .forEach(onlyRows::add);
    }

    /**
     * Has the sources of this stage's results wait for another stage, except one that the other needs.
     *
     * @param waiting gains their names
     */
    void startAfter(StagePlan<?, ?> other, List<String> waiting) {
        senders.stream()
                .filter(sender -> !onlyRows.contains(sender))
                .forEach(sender -> sender.startAfter(other, waiting));
        if (senders.isEmpty() && !other.needs(this)) {
            awaited.add(other);
            waiting.add(settings().name());
            builder.startingAfter(other.settings().name());
        }
    }

    @SuppressWarnings("unchecked") // The stage was made for this join, and reads its values.
    void lookUp(TableLookup<K, ?> lookup) {
        builder.lookingUp((TableLookup<K, V>) lookup);
    }

    @SuppressWarnings("unchecked") // The stage was made for this operator, and reads its values.
    void combineWith(Combiner<?, ?> combiner) {
        builder.combiningWith((Combiner<V, ?>) combiner);
    }

    private boolean needs(StagePlan<?, ?> other) {
        return equals(other)
                || Stream.concat(senders.stream(), awaited.stream()).anyMatch(stage -> stage.needs(other));
    }

    /** Whether the stage has a {@link Chain} is known only once it is whole. */
    <T> Sink<K, T> entering(Sink<K, T> operator, int depth) {
        return (key, value, context) ->
                operator.accept(key, value, hasChain ? Chain.forRecord(context, depth) : context);
    }

    void add(Name name, Operator<K, ?> operator, int depth) {
        if (depth > 0 && !operator.needs().equals(Set.of(Operator.Needs.STATE))) {
            if (settings().tableLookup() != null) {
                throw new IllegalArgumentException(
                        "operator " + name + " may use timers, so it cannot be chained to the join "
                                + settings().name() + "; use byKey()");
            }
            hasChain = true;
        }
        if (operator.needs().contains(Operator.Needs.WHOLE_CONTEXT)) {
            first(Operator.Needs.WHOLE_CONTEXT).ifPresent(other -> {
                throw new IllegalArgumentException("the functions " + other.name() + " and " + name
                        + " would share state and timers in stage " + settings().name()
                        + "; make them one function, or give one a stage of its own with keyBy(...)");
            });
        }
        operators.add(new Placed<>(name, name.tag(""), operator));
    }

    Stage<?, ?> build() {
        builder.usingKeysFor(keyUse());
        if (passesLateOn && !hasLateFunction) {
            hasLateFunction = true;
            builder.onLate((key, value, context) -> input.accept(key, value, new LateCall(context)));
        }
        builder.takingOnlyRowsFrom(onlyRows.stream()
                .map(sender -> sender.settings().name())
                .sorted()
                .toList());
        builder.orderingRowsFrom(operators.stream()
                .flatMap(placed -> placed.operator().ordersRowsFrom().stream())
                .toList());
        if (isTable && !needsEveryRecord) {
            builder.acceptingCompaction().needingOnlyLatestRows();
        }
        operators.forEach(placed -> declareStatesOf(placed.operator()));
        if (hasChain && operatorsStates.add(Chain.REACHED.name())) {
            builder.keeping(Chain.REACHED);
        }
        Map<String, MendRule<?>> mendRules = new HashMap<>();
        operatorsStates.forEach(state -> mendRules.put(state, MendRule.never()));
        operators.forEach(placed -> mendRules.putAll(placed.operator().mendRules()));
        builder.mendingBy(mendRules);
        operators.forEach(placed -> placed.operator().standBeside(Set.copyOf(operatorsStates), settings()));
        Optional<Placed<K>> timed = first(Operator.Needs.EVENT_TIME);
        timed.map(Placed::name).ifPresent(this::requireEventTime);
        timed.map(Placed::name).ifPresent(this::requireNoTimerIsDropped);
        if (timed.isPresent()
                || first(Operator.Needs.OWN_TIMERS).isPresent()
                || first(Operator.Needs.WHOLE_CONTEXT).isPresent()) {
            builder.onTimer(new TimerFunction<>() {
                @Override
                public void onTimer(K key, Timer timer, Context context) {
                    // An upgrade may have removed the chain and left its operators' timers.
                    if (!hasChain && !Name.isOperators(Chain.asSet(timer))) {
                        dispatch(key, timer, context);
                    } else if (!hasChain) {
                        dispatch(key, Chain.asSet(timer), context);
                    } else if (!Chain.fireIfOwn(timer, context)) {
                        dispatch(key, Chain.asSet(timer), Chain.forTimer(context, SkippedTimer.originalOf(timer)));
                    }
                }

                @Override
                public Optional<Timer> successorOf(Timer skipped) {
                    return hasChain
                            ? successorAmongOperators(Chain.asSet(skipped))
                                    .map(next -> Chain.asStored(next, Chain.depthOf(skipped)))
                            : successorAmongOperators(skipped);
                }
            });
            if (first(Operator.Needs.JOBS_TIMERS).isEmpty()) {
                builder.havingOnlyOperatorsTimers();
            }
        }
        return settings();
    }

    private KeyUse keyUse() {
        if (operators.stream()
                .anyMatch(placed -> placed.operator() instanceof Processing<K, ?, ?> own && own.handlesTimers())) {
            return KeyUse.TIMERS_AMONG_EVENTS;
        }
        Stage<?, ?> own = settings();
        boolean hasOwnLateFunction = own.onLate().size() > (hasLateFunction ? 1 : 0);
        return operators.isEmpty() && own.states().isEmpty() && !hasOwnLateFunction ? KeyUse.NONE : KeyUse.STATE;
    }

    /** This waits until the stage is whole, since until then what its author has declared cannot be told from the operators'. */
    private void declareStatesOf(Operator<K, ?> operator) {
        for (StateSpec state : operator.states()) {
            if (operatorsStates.add(state.name()) && settings().states().contains(state)) {
                first(Operator.Needs.WHOLE_CONTEXT).ifPresent(function -> {
                    throw Processing.sharing(function.name(), state.name());
                });
            }
            builder.keeping(state);
        }
    }

    /** A call that only gives something up fails if a codec cannot read the state, and then nothing can follow it. */
    private Optional<Timer> successorAmongOperators(Timer skipped) {
        Optional<SkippedTimer> earlier = SkippedTimer.of(skipped);
        if (earlier.isPresent()) {
            return earlier.filter(step -> !step.isFound())
                    .map(step -> step.found().toTimer());
        }
        return operators.stream()
                .filter(placed -> placed.owns(skipped))
                .flatMap(placed -> placed.operator().successorOf(skipped).stream())
                .findFirst();
    }

    /** A timer that matches no operator was left by one that an upgrade removed. */
    private void dispatch(K key, Timer timer, Context context) {
        Optional<SkippedTimer> skip = SkippedTimer.of(timer);
        for (Placed<K> placed : operators) {
            if (placed.owns(skip.isPresent() ? skip.get().original() : timer)) {
                fire(placed, key, timer, skip, context);
            }
        }
    }

    /** To drop the timer of a window or a join would lose many records, and the timers that it was to set. */
    private void fire(Placed<K> placed, K key, Timer timer, Optional<SkippedTimer> skip, Context context) {
        try {
            if (skip.isPresent()) {
                placed.operator().onSkipped(key, skip.get(), context);
            } else {
                placed.operator().onTimer(key, timer, context);
            }
        } catch (BadRecordException e) {
            if (e instanceof UnknownSchemaException
                    || !placed.operator().needs().contains(Operator.Needs.EVENT_TIME)) {
                throw e;
            }
            throw new IllegalStateException(
                    "what operator " + placed.name() + " had held back was refused (" + e.getMessage()
                            + "), and is too late to be a dead letter; check records before that operator",
                    e);
        }
    }

    private void requireNoTimerIsDropped(Name operator) {
        if (settings().onFailure() == OnFailure.DEAD_LETTER) {
            throw new IllegalArgumentException(
                    "operator " + operator + " would lose records if a failure of its timers went"
                            + " to the dead letters; throw BadRecordException before it, or give it a stage of its own with keyBy(...)");
        }
    }

    private void requireEventTime(Name operator) {
        senders.forEach(sender -> sender.requireEventTime(operator));
        if (senders.isEmpty() && settings().lateTopic() == null) {
            throw new IllegalArgumentException("operator " + operator + " goes by event time, so the topic "
                    + settings().input() + " needs a watermark and a place for its late events;"
                    + " read it with eventTime(EventTime.of(...).lateTo(\"a-topic\"))");
        }
    }

    private Optional<Placed<K>> first(Operator.Needs need) {
        return operators.stream()
                .filter(placed -> placed.operator().needs().contains(need))
                .findFirst();
    }
}
