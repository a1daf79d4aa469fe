package dev.tidewater.api.flow;

import dev.tidewater.api.Context;
import dev.tidewater.api.OnFailure;
import dev.tidewater.api.Stage;
import dev.tidewater.api.StateSpec;
import dev.tidewater.api.ValueSpec;
import dev.tidewater.api.ValueState;
import dev.tidewater.api.spi.MendRule;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** An aggregate over all of a key's records so far. */
final class RunningAggregate<K, V, A> implements Operator<K, V>, Partials.Target<K, A> {
    private final Name name;
    private final ValueSpec<A> spec;
    private final Aggregate<? super V, A> aggregate;
    private final boolean isCombined;
    private final Sink<K, A> next;

    RunningAggregate(Name name, Aggregate<? super V, A> aggregate, boolean isCombined, Sink<K, A> next) {
        this.name = name;
        this.isCombined = isCombined;
        this.spec = new ValueSpec<>(name.text(), aggregate.codec());
        this.aggregate = aggregate;
        this.next = next;
    }

    @Override
    public Map<String, MendRule<?>> mendRules() {
        return Map.of(spec.name(), MendRule.asGiven());
    }

    @Override
    public List<StateSpec> states() {
        return List.of(spec);
    }

    @Override
    public Set<Needs> needs() {
        return Set.of(Needs.STATE);
    }

    @Override
    public void standBeside(Set<String> operatorsStates, Stage<?, ?> stage) {
        if (isCombined && stage.onFailure() == OnFailure.DEAD_LETTER) {
            throw new IllegalArgumentException(
                    "operator " + name + " follows combined(), so one dead letter could stand"
                            + " for many records; leave out onFailure(DEAD_LETTER), and check records before keyBy(...)");
        }
    }

    @Override
    public Optional<Partials<K, V, ?>> partials() {
        return Optional.of(new Partials<>(name, spec.name(), aggregate, millis -> 0, this, isCombined));
    }

    @Override
    public void accept(K key, V value, Context context) {
        add(key, soFar -> aggregate.add(soFar, value), context);
    }

    @Override
    public void add(K key, Addition<A> addition, Context context) {
        ValueState<A> state = context.state(spec);
        A result = addition.to(state.get());
        state.set(result);
        next.accept(key, result, context);
    }
}
