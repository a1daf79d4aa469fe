package dev.tidewater.api.flow;

import dev.tidewater.api.BadRecordException;
import dev.tidewater.api.Codec;
import dev.tidewater.api.Context;
import dev.tidewater.api.Job;
import dev.tidewater.api.Output;
import dev.tidewater.api.Partitioner;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * How records reach an operator with state. No topic exists until the operator does, so that it can have the operator's
 * name, and so that re-keying both sides of a join is one hop and not two.
 *
 * @param home where the records are, if the operator can run there
 */
record Route<K, V>(
        Pipeline pipeline,
        List<Feed<K, V>> feeds,
        @Nullable Place<K> home,
        Codec<K> keyCodec,
        @Nullable Codec<V> valueCodec) {

    Codec<V> requireValueCodec() {
        if (valueCodec == null) {
            throw new IllegalArgumentException("the values from stage "
                    + feeds.get(0).stage().settings().name()
                    + " have to be stored or sent, but an operator has changed them; give their codec to byKey(...)");
        }
        return valueCodec;
    }

    <R> Route<K, R> map(Function<V, R> function, Codec<R> codec) {
        return new Route<>(
                pipeline, feeds.stream().map(feed -> feed.map(function)).toList(), home, keyCodec, codec);
    }

    Route<K, V> filter(BiPredicate<V, Context> keep) {
        return new Route<>(
                pipeline, feeds.stream().map(feed -> feed.filter(keep)).toList(), home, keyCodec, valueCodec);
    }

    long allowedLatenessMillis() {
        return feeds.stream()
                .mapToLong(feed -> feed.stage().allowedLatenessMillis())
                .max()
                .orElse(0);
    }

    Arrival arrival() {
        boolean merges = feeds.size() > 1 || !feeds.get(0).keepsKey();
        return feeds.stream().map(Feed::arrival).reduce(merges ? Arrival.MERGED : Arrival.IN_TURN, Arrival::orWorse);
    }

    static IllegalArgumentException refusingLateRecords(String operator) {
        return new IllegalArgumentException(
                "operator " + operator + " could not take the late records that its source lets"
                        + " through with allowingLateness(...). Of the operators in event time, only joinAsOf and windows withUpdates() can");
    }

    /** For an operator that must have a stage of its own. */
    Route<K, V> apart() {
        return new Route<>(pipeline, feeds, null, keyCodec, valueCodec);
    }

    Route<K, V> withLate() {
        return new Route<>(pipeline, feeds.stream().map(Feed::withLate).toList(), home, keyCodec, valueCodec);
    }

    /** Both sides go through one topic, which fixes one order between them for every replay, and one watermark. */
    <W> Route<K, Either<V, W>> union(Route<K, W> other) {
        if (pipeline != other.pipeline) {
            throw new IllegalArgumentException("two flows can meet only if they come from one pipeline");
        }
        List<Feed<K, Either<V, W>>> both = new ArrayList<>();
        feeds.forEach(feed -> both.add(feed.map(Either.Left::new)));
        other.feeds.forEach(feed -> both.add(feed.map(Either.Right::new)));
        // Schemas keep this text, so it must not change.
        String sides = senders() + " with " + other.senders();
        return new Route<>(
                pipeline, both, null, keyCodec, Packing.either(requireValueCodec(), other.requireValueCodec(), sides));
    }

    /** Whether all of a key's records, of both routes, come from that same key of one stage. */
    boolean sharesKeyOrderWith(Route<?, ?> other) {
        StagePlan<?, ?> stage = feeds.get(0).stage();
        return stage.settings().partitioner() != Partitioner.NONE
                && Stream.concat(feeds.stream(), other.feeds.stream())
                        .allMatch(feed -> feed.keepsKey() && feed.stage().equals(stage));
    }

    /** Whether all of a key's records come from that same key of one input. */
    boolean keepsSourceKey() {
        return feeds.size() == 1
                && feeds.get(0).keepsKey()
                && feeds.get(0).stage().keepsSourceKey();
    }

    /** Whether they come from that same key of one input, whose senders can write it in different bytes, and so to several partitions. */
    boolean mergesSpellings() {
        return feeds.size() == 1
                && feeds.get(0).keepsKey()
                && feeds.get(0).stage().mergesSpellings();
    }

    /** Whether no state lies between the inputs and here. Behind state a row's changes build on each other, so the last to arrive is the row. */
    boolean isAsSent() {
        return feeds.stream().allMatch(feed -> feed.late().getHere());
    }

    List<String> senders() {
        return feeds.stream().map(feed -> feed.stage().settings().name()).toList();
    }

    /** See {@link Chain}. */
    int depth() {
        return home == null ? 0 : home.depth();
    }

    /** Connects an operator, and returns the stage that it is in. */
    StagePlan<K, ?> leadTo(Name name, Operator<K, V> operator) {
        boolean isTimed = operator.needs().contains(Operator.Needs.EVENT_TIME);
        long latenessMillis = allowedLatenessMillis();
        if (isTimed && latenessMillis > 0 && !operator.takesLateRecords()) {
            throw refusingLateRecords(name.text());
        }
        Sink<K, V> entry = isTimed ? onTime(name, latenessMillis, operator) : operator;
        StagePlan<K, ?> stage = home == null ? hopTo(name, entry) : home.stage();
        stage.add(name, operator, depth());
        if (home != null) {
            feeds.forEach(feed -> feed.attach().accept(LateCall.checkedBy(stage.entering(entry, depth()))));
        } else {
            operator.partials().ifPresent(stage::combineWith);
        }
        return stage;
    }

    private StagePlan<K, V> hopTo(Name name, Sink<K, V> entry) {
        Output<K, V> topic = Output.internal(name.text(), keyCodec, requireValueCodec());
        List<StagePlan<?, ?>> senders = new ArrayList<>();
        for (Feed<K, V> feed : feeds) {
            feed.stage().builder().writing(topic);
            feed.attach().accept((key, value, context) -> {
                if (key == null) {
                    throw new BadRecordException("it has no key for operator " + name);
                }
                context.emit(topic, key, value);
            });
            senders.add(feed.stage());
        }
        StagePlan<K, V> stage = pipeline.addStage(Job.reading(topic), senders);
        stage.takeRecordsFrom(this);
        stage.input().add(stage.entering(entry, 0));
        return stage;
    }

    private static <K, V> Sink<K, V> onTime(Name name, long latenessMillis, Operator<K, V> operator) {
        return (key, value, context) -> {
            requireOnTime(name, operator.timeOf(value, context), latenessMillis, context);
            operator.accept(key, value, context);
        };
    }

    /** Sources send late events elsewhere. Only a timer that is set in the past, or a remedy that repeats results, can still make one. */
    static void requireOnTime(Name name, long millis, long latenessMillis, Context context) {
        if (!Spans.isInRange(millis)) {
            throw new BadRecordException("the timestamp " + millis + " is out of range for operator " + name);
        }
        if (context.timers().isLate(millis + latenessMillis)) {
            throw new BadRecordException("a record for the time " + millis + " is late at operator " + name
                    + "; either an operator's remedy has repeated it, and a skip with --all-late passes all such records,"
                    + " or an earlier function has emitted it from a timer that was set in the past");
        }
    }
}
