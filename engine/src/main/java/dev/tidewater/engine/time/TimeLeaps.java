package dev.tidewater.engine.time;

import dev.tidewater.api.EventTime;
import dev.tidewater.api.Stage;
import dev.tidewater.engine.port.Records;
import dev.tidewater.engine.protocol.CallSite;
import dev.tidewater.engine.protocol.problem.Problem;
import dev.tidewater.engine.protocol.problem.TimeProblem;
import dev.tidewater.engine.time.BoundedLateness.Timestamps;
import dev.tidewater.engine.time.TimesAhead.Timed;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Stops a range before a <em>leap</em>, which is a record that would raise its watermark by over a minute, if the records that follow go
 * back and would be late only because of it. Either its time is wrong or they were delivered late, and only an operator can say which.
 *
 * <p>Ranges see more or less of what follows, depending on when they read. So this may make one wait, but never decides what the watermark is.
 */
public final class TimeLeaps {
    /** What the range knows of its partition. */
    public interface Surroundings extends TimesAhead.Reader {
        CallSite siteOf(long offset);

        /** Whether an operator has said that a record's time is right, or a range has gone by it already. */
        boolean isBelieved(long offset);

        /** The same times, for records that the range has not come to. One that would block the range gives none. */
        Timestamps inAdvance(Timestamps timestamps);

        long nanos();
    }

    static final long LEAP_MILLIS = EventTime.USUALLY_AHEAD_AT_MOST.toMillis();

    /** Once the records that go back outnumber the others by so many, they are no stragglers, whatever comes after them. */
    private static final int CLEAR_LEAD = 16;

    private record Question(long offset, long millis, long lateRecords) {}

    private final EventTime<?> time;
    private final boolean hasDeadLetters;
    private final Surroundings surroundings;
    private final Timestamps acceptedTimestamps;
    private final TimesAhead times;

    /** These cost a call of the job's function each, so they are read only if some record goes back. */
    private final TimesAhead acceptedTimes;

    private @Nullable Question question;
    private boolean looking;

    /** @param acceptedTimestamps gives none for a record that the function is sure to reject */
    public TimeLeaps(
            Stage<?, ?> stage, Timestamps timestamps, Timestamps acceptedTimestamps, Surroundings surroundings) {
        this.time = Objects.requireNonNull(stage.eventTime());
        this.hasDeadLetters = stage.deadLetterTopic() != null;
        this.surroundings = surroundings;
        this.acceptedTimestamps = credible(time, surroundings.inAdvance(acceptedTimestamps));
        this.times =
                new TimesAhead(credible(time, surroundings.inAdvance(timestamps)), surroundings, surroundings::nanos);
        this.acceptedTimes = new TimesAhead(this.acceptedTimestamps, surroundings, surroundings::nanos);
    }

    /** A job that limits the step or allows any time has answered already. A table's rows come in any order, and count even if they are late. */
    public static boolean areQuestionedIn(Stage<?, ?> stage) {
        EventTime<?> time = Objects.requireNonNull(stage.eventTime());
        boolean isOnlyTable = (stage.readsTable() || stage.readsVersions()) && !stage.isStreamAndTable();
        return time.maxStep() == null && !time.allowsFutureTimes() && !isOnlyTable;
    }

    /** See {@link WatermarkRule#questions}. */
    boolean holds(Watermark before, long next, Records records, int index, boolean keepsUp) {
        long offset = records.offsets()[index];
        Question earlier = question;
        question = null;
        looking = false;
        if (offset + 1 >= Math.max(records.endOffset(), records.nextOffset())
                || next <= WatermarkRule.NONE + LEAP_MILLIS
                || before.hasReached(next - LEAP_MILLIS)
                || surroundings.isBelieved(offset)) {
            return false;
        }
        Predicate<Timed> goesBack = lateOnlyAfter(before.millis(), next);
        Optional<List<Timed>> following = times.after(records, index);
        if (following.isPresent()) {
            if (following.get().stream().noneMatch(goesBack)) {
                return false;
            }
            long millis = acceptedTimestamps.of(records, index);
            if (millis == WatermarkRule.NONE) {
                return false;
            }
            following = acceptedTimes.after(records, index);
            if (following.isPresent() && contradict(following.get(), goesBack, millis, next, keepsUp)) {
                question = new Question(
                        offset,
                        millis,
                        following.get().stream().filter(goesBack).count());
            }
        }
        looking = following.isEmpty();
        question = looking ? earlier : question;
        return looking || question != null;
    }

    /** Whether it holds the range only until it has seen what follows. */
    boolean isLooking() {
        return looking;
    }

    Optional<CallSite> questioned() {
        return Optional.ofNullable(question).map(open -> surroundings.siteOf(open.offset()));
    }

    Optional<Problem> problem(String topic) {
        if (question == null) {
            return Optional.empty();
        }
        CallSite site = surroundings.siteOf(question.offset());
        String skip = site.skipCommand() + (hasDeadLetters ? " --force --dead-letter" : " --force");
        String text =
                ("event time leaps to %s at offset %d, and at least %d of the records that follow would be late only"
                                + " because of that. If that time is wrong, run '%s'. If it is right, run '%s', and add --always"
                                + " if the stage is never to ask again. To keep such records and limit what they do, upgrade"
                                + " the job with steppingAtMost(step), and add the step to its lateness")
                        .formatted(
                                Instant.ofEpochMilli(question.millis()),
                                question.offset(),
                                question.lateRecords(),
                                skip,
                                site.believeCommand());
        return Optional.of(TimeProblem.TIME_LEAP.of(topic, text).withRemedy(skip));
    }

    /** A partition's first record has nothing before it, so it is a leap only from the records that are far behind it. */
    private Predicate<Timed> lateOnlyAfter(long before, long next) {
        long limit = ProposedWatermark.orNone(before) == WatermarkRule.NONE ? next - LEAP_MILLIS : next;
        return record -> time.tooLateFrom(record.millis()) > before && time.tooLateFrom(record.millis()) <= limit;
    }

    /**
     * A range that keeps up sees only what happened to be sent together with the leap, so a few such records say nothing. Nor does
     * a lone one in a backlog, which is only one record's word against another's, unless it was sent before the leap's time had come.
     */
    private boolean contradict(
            List<Timed> following, Predicate<Timed> goesBack, long leapMillis, long next, boolean keepsUp) {
        int back = 0;
        int onTime = 0;
        for (Timed record : following) {
            back += goesBack.test(record) ? 1 : 0;
            onTime += time.tooLateFrom(record.millis()) > next ? 1 : 0;
            if (back - onTime >= CLEAR_LEAD) {
                return true;
            }
        }
        boolean isOneStraggler =
                back == 1 && following.stream().filter(goesBack).allMatch(record -> record.stampMillis() >= leapMillis);
        return !keepsUp && back > 0 && back >= onTime && !isOneStraggler;
    }

    private static Timestamps credible(EventTime<?> time, Timestamps timestamps) {
        return (records, index) -> {
            long millis = records.isOversized(index) ? WatermarkRule.NONE : timestamps.of(records, index);
            return time.isDoubtful(millis, records.timestamps()[index]) ? WatermarkRule.NONE : millis;
        };
    }
}
