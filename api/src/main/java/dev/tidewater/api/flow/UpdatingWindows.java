package dev.tidewater.api.flow;

import dev.tidewater.api.Codec;
import dev.tidewater.api.Codecs;
import dev.tidewater.api.Context;
import dev.tidewater.api.KeyState;
import dev.tidewater.api.MapSpec;
import dev.tidewater.api.MapState;
import dev.tidewater.api.StateSpec;
import dev.tidewater.api.Timer;
import dev.tidewater.api.spi.MendRule;
import dev.tidewater.api.spi.SkippedTimer;
import dev.tidewater.api.spi.SourceMark;
import dev.tidewater.api.spi.StoredFormats;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * One cell for each window, which may give several results. A window's timers have its number in their tags.
 *
 * <p>Only its timer closes a window, even if its first record is late: a timer that is due when it is set fires before the key's next
 * record. So a record is a correction exactly if the window's cell says that it has closed.
 */
final class UpdatingWindows<K, V, A> implements Operator<K, V>, Partials.Target<K, A> {
    static final long NEVER = -1;
    static final long AT_ONCE = 0;

    /** If the cell has noted such a timer, its tag ends with a slash and the number of results that the window had given. */
    private static final char REPORT = 'e';

    /** If the window's first record was late for it, the tag ends with an at sign and the turn of the result. */
    private static final char CLOSE = 'c';

    private static final char DELETE = 'd';
    private static final char HELD = 'h';

    /**
     * @param reported the last result's value, if the window has changed since
     * @param isReported whether the last result had this value
     * @param revision the last result's, with its bits inverted if the timer of the next is known to be set. Exports name these
     *     components, and an import wants exactly those, so there can be no other
     */
    record Cell<A>(A value, @Nullable A reported, boolean isReported, boolean isClosed, long revision) {
        Cell<A> withoutResult(WindowUpdate.Kind skipped) {
            return new Cell<>(value, reported, isReported, skipped != WindowUpdate.Kind.EARLY, results());
        }

        long results() {
            return hasTimer() ? ~revision : revision;
        }

        boolean hasTimer() {
            return revision < 0;
        }

        Cell<A> withTimer() {
            return new Cell<>(value, reported, isReported, isClosed, ~results());
        }
    }

    private interface Reporter<A> {
        void report(long window, Cell<A> cell, WindowUpdate.Kind kind);
    }

    private final Name name;
    private final MapSpec<Long, Cell<A>> byNumber;
    private final String tagStart;
    private final Tiling tiling;
    private final long earlyMillis;
    private final long latenessMillis;
    private final CorrectionRule rule;
    private final HeldCorrections<V, A> held;
    private final Aggregate<? super V, A> aggregate;
    private final Sink<K, WindowUpdate<K, A>> next;

    UpdatingWindows(
            Name name,
            Tiling tiling,
            long earlyMillis,
            long latenessMillis,
            CorrectionRule rule,
            @Nullable Codec<V> recordCodec,
            Aggregate<? super V, A> aggregate,
            Sink<K, WindowUpdate<K, A>> next) {
        // With a longer lateness, a record could meet a window that has been deleted, and would correct it to less.
        String state = name.state("updates-" + tiling.label() + "-late-" + latenessMillis);
        this.byNumber = new MapSpec<>(state, Codecs.LONG, new CellCodec<>(aggregate.codec()));
        this.name = name;
        this.tagStart = name.tag("u");
        this.tiling = tiling;
        this.earlyMillis = earlyMillis;
        this.latenessMillis = latenessMillis;
        this.rule = rule;
        this.held = new HeldCorrections<>(byNumber, tagStart + HELD, aggregate, rule, recordCodec);
        this.aggregate = aggregate;
        this.next = next;
    }

    @Override
    public Map<String, MendRule<?>> mendRules() {
        return Map.of(byNumber.name(), (MendRule<Cell<A>>) this::mended);
    }

    @Override
    public List<StateSpec> states() {
        return List.of(byNumber);
    }

    @Override
    public Set<Needs> needs() {
        return Set.of(Needs.EVENT_TIME);
    }

    @Override
    public boolean takesLateRecords() {
        return true;
    }

    @Override
    public void accept(K key, V value, Context context) {
        tiling.windowsOf(context.timestampMillis()).forEach(window -> addOrHold(key, window, value, context));
    }

    /** Only records that are on time are combined, and they give no result unless each is to give one. */
    @Override
    public Optional<Partials<K, V, ?>> partials() {
        boolean isEnabled = aggregate.merge().isPresent() && earlyMillis != AT_ONCE;
        return tiling.isTumbling()
                ? Optional.of(new Partials<>(name, byNumber.name(), aggregate, this::windowOf, this, isEnabled))
                : Optional.empty();
    }

    @Override
    public void admit(Context context) {
        Route.requireOnTime(name, context.timestampMillis(), latenessMillis, context);
    }

    @Override
    public void add(K key, Addition<A> addition, Context context) {
        addAtOnce(key, windowOf(context.timestampMillis()), addition, context);
    }

    @Override
    public void onTimer(K key, Timer timer, Context context) {
        if (held.owns(timer)) {
            Ticket ticket = held.ticketOf(timer);
            if (ticket.redeem(timer, context)) {
                addHeld(key, ticket, context);
            }
            return;
        }
        int sign = timer.tag().indexOf('@');
        Optional<Long> turn = sign < 0
                ? Optional.empty()
                : Optional.of(Long.parseLong(timer.tag().substring(sign + 1)));
        fire(timer, (window, cell, kind) -> report(key, window, cell, kind, turn, context), context);
    }

    @Override
    public void onSkipped(K key, SkippedTimer skip, Context context) {
        if (held.owns(skip.original())) {
            held.skip(held.ticketOf(skip.original()), context).ifPresent(total -> addUnreported(total, context));
        } else {
            Operator.super.onSkipped(key, skip, context);
        }
    }

    @Override
    public Optional<Timer> successorOf(Timer skipped) {
        return Optional.of(SkippedTimer.inPlaceOf(skipped).toTimer());
    }

    /** The window's next result follows the last that was given, in its revision and its previous value. */
    @Override
    public void carryOnWithout(Timer skipped, Context context) {
        fire(skipped, (window, cell, kind) -> context.state(byNumber).put(window, cell.withoutResult(kind)), context);
    }

    private void fire(Timer timer, Reporter<A> reporter, Context context) {
        if (!timer.tag().startsWith(tagStart)) {
            // It was set by another kind of operator with this name, which an upgrade has removed.
            return;
        }
        char purpose = timer.tag().charAt(tagStart.length());
        String[] numbers =
                timer.tag().substring(tagStart.length() + 1).split("@", -1)[0].split("/", -1);
        long window = Long.parseLong(numbers[0]);
        Cell<A> cell = context.state(byNumber).get(window);
        if (cell == null || (numbers.length > 1 && Long.parseLong(numbers[1]) != cell.results())) {
            return;
        }
        if (purpose == REPORT) {
            if (!cell.isReported() && !cell.isClosed()) {
                reporter.report(window, cell, WindowUpdate.Kind.EARLY);
            }
        } else if (timer.atMillis() < dueMillis(purpose, window)) {
            // The time zone's rules have changed since the timer was set.
            await(purpose, window, context);
        } else if (purpose == DELETE) {
            context.state(byNumber).remove(window);
        } else if (!cell.isClosed()) {
            close(window, cell, reporter, context);
        }
    }

    private void addOrHold(K key, long window, V value, Context context) {
        SourceMark mark = SourceMark.of(context).orElse(null);
        if (mark != null && rule.canHold(context)) {
            OptionalLong awaited = rule.awaitedBy(mark, dueMillis(CLOSE, window), context);
            if (awaited.isPresent()) {
                held.hold(window, value, mark, awaited.getAsLong(), context);
                return;
            }
            addOvertaken(key, window, mark, OptionalLong.empty(), context);
        }
        addAtOnce(key, window, soFar -> aggregate.add(soFar, value), context);
    }

    private long windowOf(long millis) {
        return tiling.windowsOf(millis).findFirst().orElseThrow();
    }

    private void addAtOnce(K key, long window, Addition<A> addition, Context context) {
        if (latenessMillis > 0) {
            held.onPassed(window, addition, context);
        }
        add(key, window, addition, OptionalLong.empty(), context);
    }

    private void addHeld(K key, Ticket ticket, Context context) {
        OptionalLong awaited = OptionalLong.of(ticket.dueMillis());
        Optional<Long> window = held.windowOf(ticket, context);
        window.ifPresent(number -> addOvertaken(key, number, ticket.mark(), awaited, context));
        held.take(ticket, context).ifPresent(addition -> add(key, window.orElseThrow(), addition, awaited, context));
    }

    /** This waits for the record's own turn. Earlier, it would put corrections into the closing result. */
    private void addOvertaken(K key, long window, SourceMark mark, OptionalLong awaited, Context context) {
        held.takeOvertaken(window, mark, addition -> add(key, window, addition, awaited, context), context);
    }

    /** Changes a window whose correction has been skipped. It has closed, so it has a cell unless that was its first record. */
    private void addUnreported(HeldCorrections.Correction<A> correction, Context context) {
        Cell<A> before = context.state(byNumber).get(correction.window());
        if (before == null) {
            await(DELETE, correction.window(), context);
        }
        context.state(byNumber)
                .put(
                        correction.window(),
                        changed(before, correction.addition()).withoutResult(WindowUpdate.Kind.CORRECTION));
    }

    /** Only the value is taken. The window's next result shows it, and follows the last in its revision and its previous value. */
    private Cell<A> mended(Cell<A> before, Cell<A> given, KeyState state) {
        if (held.holdsAny(state)) {
            throw new IllegalArgumentException("late records of this key are waiting for their turns, and what they"
                    + " will make of its windows rests on the present values; try again soon, with another id");
        }
        return changed(before, soFar -> given.value());
    }

    private Cell<A> changed(@Nullable Cell<A> before, Addition<A> addition) {
        if (before == null) {
            return new Cell<>(addition.to(null), null, false, false, 0);
        }
        // The aggregate's function may change the value that it is given.
        A reported = before.isReported() ? aggregate.copyOf(before.value()) : before.reported();
        return new Cell<>(addition.to(before.value()), reported, false, before.isClosed(), before.revision());
    }

    private void add(K key, long window, Addition<A> addition, OptionalLong awaited, Context context) {
        MapState<Long, Cell<A>> cells = context.state(byNumber);
        Cell<A> before = cells.get(window);
        if (before == null) {
            awaitClose(window, awaited, context);
        }
        Cell<A> after = changed(before, addition);
        if (after.isClosed() || earlyMillis == AT_ONCE) {
            report(
                    key,
                    window,
                    after,
                    after.isClosed() ? WindowUpdate.Kind.CORRECTION : WindowUpdate.Kind.EARLY,
                    after.isClosed() ? rule.turnOf(awaited, context) : Optional.empty(),
                    context);
            return;
        }
        boolean isFirstChange = before == null || before.isReported();
        boolean needsTimer = earlyMillis != NEVER && !after.hasTimer();
        cells.put(window, needsTimer ? awaitReport(window, after, isFirstChange, context) : after);
    }

    /** An earlier change has set no timer if the code had no early results then, and a skip may have deleted the one that it set. */
    private Cell<A> awaitReport(long window, Cell<A> cell, boolean isFirstChange, Context context) {
        boolean isNoted = StoredFormats.notesEarlyTimers(context);
        if (isNoted || isFirstChange) {
            String tag = tagStart + REPORT + window + (isNoted ? "/" + cell.results() : "");
            long dueMillis = context.timers().nowMillis() + earlyMillis;
            context.timers().set(Timer.inProcessingTime(dueMillis).tagged(tag));
        }
        return isNoted ? cell.withTimer() : cell;
    }

    private void close(long window, Cell<A> cell, Reporter<A> reporter, Context context) {
        reporter.report(window, cell, WindowUpdate.Kind.CLOSED);
        if (latenessMillis == 0) {
            context.state(byNumber).remove(window);
        } else {
            await(DELETE, window, context);
        }
    }

    private void report(
            K key, long window, Cell<A> cell, WindowUpdate.Kind kind, Optional<Long> turn, Context context) {
        long revision = cell.results() + 1;
        Optional<A> previous =
                Optional.ofNullable(cell.isReported() ? aggregate.copyOf(cell.value()) : cell.reported());
        // Later operators may change what they are given.
        A value = aggregate.copyOf(cell.value());
        context.state(byNumber)
                .put(window, new Cell<>(cell.value(), null, true, kind != WindowUpdate.Kind.EARLY, revision));
        Optional<SourceMark> mark = SourceMark.of(context);
        SourceMark.set(context, turn.map(SourceMark::ofTurn));
        next.accept(
                key,
                new WindowUpdate<>(key, tiling.startOf(window), tiling.endOf(window), kind, revision, value, previous),
                context);
        SourceMark.set(context, mark);
    }

    private void await(char purpose, long window, Context context) {
        context.timers().set(timerOf(purpose, window));
    }

    private void awaitClose(long window, OptionalLong awaited, Context context) {
        Timer timer = timerOf(CLOSE, window);
        Optional<Long> turn = latenessMillis > 0 && context.timers().isLate(timer.atMillis())
                ? rule.turnOf(awaited, context)
                : Optional.empty();
        context.timers()
                .set(turn.map(millis -> timer.tagged(timer.tag() + "@" + millis))
                        .orElse(timer));
    }

    private Timer timerOf(char purpose, long window) {
        return Timer.inEventTime(dueMillis(purpose, window)).tagged(tagStart + purpose + window);
    }

    private long dueMillis(char purpose, long window) {
        return tiling.endOf(window) - 1 + (purpose == DELETE ? latenessMillis : 0);
    }

    /** Two flags and the revision, and then the value, with the reported one if there is any. */
    private record CellCodec<A>(Codec<A> codec) implements Wrapper<Cell<A>> {
        private static final int HEAD_BYTES = 2 + Long.BYTES;

        @Override
        public String layout() {
            return "updating-window/1";
        }

        @Override
        public List<Codec<?>> parts() {
            return List.of(codec);
        }

        @Override
        public byte[] encode(Cell<A> cell) {
            A reported = cell.reported();
            byte[] values = Packing.list(codec)
                    .encode(reported == null ? List.of(cell.value()) : List.of(cell.value(), reported));
            return ByteBuffer.allocate(HEAD_BYTES + values.length)
                    .put((byte) (cell.isReported() ? 1 : 0))
                    .put((byte) (cell.isClosed() ? 1 : 0))
                    .putLong(cell.revision())
                    .put(values)
                    .array();
        }

        @Override
        public Cell<A> decode(byte[] bytes, int offset, int length) {
            ByteBuffer in = ByteBuffer.wrap(bytes, offset, length);
            List<A> values = Packing.list(codec).decode(bytes, offset + HEAD_BYTES, length - HEAD_BYTES);
            return new Cell<>(
                    values.get(0),
                    values.size() > 1 ? values.get(1) : null,
                    in.get() != 0,
                    in.get() != 0,
                    in.getLong());
        }
    }
}
