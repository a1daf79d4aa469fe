package dev.tidewater.engine.worker.join;

import dev.tidewater.api.EventTime;
import dev.tidewater.engine.port.Ports;
import dev.tidewater.engine.port.Position;
import dev.tidewater.engine.port.Records;
import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.protocol.Feature;
import dev.tidewater.engine.protocol.JobTopology;
import dev.tidewater.engine.storage.checkpoint.AddedSource;
import dev.tidewater.engine.storage.checkpoint.Checkpoint;
import dev.tidewater.engine.storage.checkpoint.EndConfirmation;
import dev.tidewater.engine.storage.checkpoint.LeaderEpochEnd;
import dev.tidewater.engine.storage.checkpoint.SourcePosition;
import dev.tidewater.engine.time.ProgressClock;
import dev.tidewater.engine.time.RecordWindow;
import dev.tidewater.engine.time.SourceTime;
import dev.tidewater.engine.time.Stamper;
import dev.tidewater.engine.time.TimeOfDay;
import dev.tidewater.engine.time.WatermarkRule;
import dev.tidewater.engine.time.ticks.AnswerTimes;
import dev.tidewater.engine.worker.input.FollowerWatch;
import dev.tidewater.engine.worker.input.InputQueue;
import dev.tidewater.engine.worker.ticks.InputOrder;
import dev.tidewater.engine.worker.ticks.Reading;
import dev.tidewater.engine.worker.ticks.RecordWindows;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The progress of a range that reads one of the job's inputs. It has come to a time once it has reached an end of each of its sources that
 * was asked for at that time. An empty read would not do, since a deposed leader gives those while its successor takes records.
 *
 * <p>It passes a time on only once the brokers have denied, after that time, that the topic has partitions which it does not read.
 */
public final class ConfirmedEnds implements InputProgress {
    /** Less than the pause between two idle rounds. */
    private static final long STALL_MILLIS = SourceTime.SENDING_MILLIS / 2;

    /** A sample of the followers takes up to so many answers in turn, whose delay in a slow Kafka is no stall. */
    private static final int ANSWERS_PER_SAMPLE = 6;

    private record Source(InputQueue input, SteppedTime ends, Elections elections) {}

    private final List<Source> sources;
    private final InputOrder order;
    private final ProgressClock clock;
    private final TimeOfDay timeOfDay;
    private final InputOutages outages = new InputOutages();
    private final RecordWindows windows;
    private final Optional<EndConfirmation> inherited;

    /** It runs from when a round first found the last question open, so that a pause of this worker is no outage of Kafka. */
    private AnswerTimes.@Nullable Stopwatch overdue;

    /** By partition, the last end that was confirmed. */
    private final Map<Integer, Long> lastEnds = new HashMap<>();

    /** Whether one of them has been confirmed twice since the last round. */
    private boolean standsStill;

    private int openQuestions;
    private boolean isOwed;
    private long wantedMillis = WatermarkRule.NONE;

    ConfirmedEnds(
            List<InputQueue> inputs,
            InputOrder order,
            Supplier<JobTopology> layout,
            boolean needsCuts,
            TimeOfDay timeOfDay,
            Checkpoint start) {
        this.timeOfDay = timeOfDay;
        long electedMillis = start.source()
                .confirmation()
                .map(EndConfirmation::electedMillis)
                .orElse(0L);
        List<SourcePosition> starts = Stream.concat(
                        Stream.of(start.source()), start.added().stream().map(AddedSource::position))
                .toList();
        this.sources = IntStream.range(0, inputs.size())
                .mapToObj(i -> new Source(
                        inputs.get(i), new SteppedTime(), new Elections(lastEpochOf(starts.get(i)), electedMillis)))
                .toList();
        this.order = order;
        this.clock = order.clock();
        this.windows = new RecordWindows(order, layout, inputs, needsCuts, this::sentAfterMillis);
        this.inherited = start.source().confirmation();
    }

    private static int lastEpochOf(SourcePosition position) {
        return position.readEnds().stream()
                .mapToInt(LeaderEpochEnd::leaderEpoch)
                .max()
                .orElse(Records.NO_EPOCH);
    }

    /**
     * Does nothing while the last question is open. If this one fails, the next round asks again.
     *
     * @param isWanted whether a join waits for the answer. If not, it is not passed on, and so costs no commit
     */
    public void ask(Ports ports, JobTopology layout, boolean isWanted, Runnable onAnswer) {
        isOwed |= isWanted;
        InputQueue home = sources.getFirst().input();

        if (openQuestions == 0) {
            overdue = null;
        } else if (overdue == null) {
            overdue = order.answerTimes().start();
        } else if (overdue.nanosLeft() < 0) {
            outages.onTrouble(timeOfDay.nowMillis());
        }
        if (openQuestions > 0 || home.isBlocked()) {
            return;
        }
        openQuestions = sources.size();
        Reading asked = order.asking();
        AnswerTimes.Stopwatch stopwatch = order.answerTimes().start();
        long askedMillis = asked.progressMillis();
        if (isOwed) {
            isOwed = false;
            openQuestions++;
            home.partitionCheck().whenNotGrown(() -> {
                openQuestions--;
                wantedMillis = askedMillis;
                onAnswer.run();
            });
        }
        for (Source each : sources) {
            int partition = each.input().range().partition();
            long position = each.input().position();
            ports.log().confirmPosition(layout.source(partition), answer -> {
                openQuestions--;
                if (answer instanceof Result.Ok<Position>(Position end)
                        && !each.input().hasLostItsTail(position, end.offset())) {
                    each.ends.add(end.offset(), askedMillis);
                    standsStill |= Objects.equals(lastEnds.put(partition, end.offset()), end.offset());
                    stopwatch.onAnswer();
                    windows.onConfirmed(partition, end, asked, stopwatch.waitedMillis());
                    onAnswer.run();
                } else {
                    outages.onTrouble(timeOfDay.nowMillis());
                }
            });
        }
    }

    /** Whether it has seen its input grow, and is of the first partition, so that few workers stand in for the controllers. */
    public boolean watchesAGrowth(JobTopology layout) {
        InputQueue home = sources.getFirst().input();
        return layout.has(Feature.WATCHED_WINDOWS)
                && layout.source(home.range().partition()).index() == 0
                && !home.partitionCheck().sightings().isEmpty();
    }

    /** A leader confirms its end even while its followers keep all senders waiting. That end then stands still, as a quiet partition's does. */
    public void heed(FollowerWatch followers, int partitions, long roundNanos) {
        if (standsStill) {
            followers.keepUp(partitions, 2 * roundNanos);
            standsStill = false;
        }
        if (followers.findsWaitOver(
                STALL_MILLIS + ANSWERS_PER_SAMPLE * order.answerTimes().slownessMillis())) {
            outages.onTrouble(timeOfDay.nowMillis());
        }
    }

    public RecordWindows windows() {
        return windows;
    }

    @Override
    public long deliveredMillis() {
        return Math.min(reachedMillis(), wantedMillis);
    }

    /** The same, given that the range has come to a time in every partition that it reads. The topic may have had others by then. */
    public long deliveredMillisIfPast(long millis) {
        return Math.min(Math.max(reachedMillis(), millis), wantedMillis);
    }

    /** What one of its sources has yet to read was acknowledged after this time. */
    public long unreadAfterMillis(InputQueue input) {
        for (Source each : sources) {
            if (each.input == input) {
                return each.ends.at(input.readOffset());
            }
        }
        throw new IllegalArgumentException(input.range() + " is no source of this range");
    }

    Stamper stamperOf(Records records, int index) {
        return stamperOf(records, index, timeOfDayAt(sentAfterMillis()), timeOfDay.nowMillis(), WatermarkRule.NONE);
    }

    /** The times of a record that is on its way to a join. It is empty until the job records windows. */
    Optional<SourceTime> sourceOf(Records records, int index) {
        RecordWindow window = windows.find(records, index);
        if (window == null) {
            return Optional.empty();
        }
        long readMillis = clock.nowMillis();
        long ownMillis = sentAfterMillis();
        boolean keepsUp = readMillis <= ownMillis + SourceTime.PROMPT_MILLIS;
        long byMillis = keepsUp ? readMillis : Math.min(window.byMillis(), readMillis);
        long afterMillis = Math.min(byMillis, Math.max(ownMillis, window.afterMillis()));
        long stampMillis = records.timestamps()[index];
        long afterOfDay = timeOfDayAt(afterMillis);
        long byOfDay = timeOfDay.nowMillis() - (readMillis - byMillis);
        boolean isEarly = SourceTime.isEarly(stampMillis, afterOfDay);
        // What the range's own confirmations show to be stamped early stays a question, whatever the controllers have
        // missed.
        boolean mayBeExplained = isEarly
                && window.troubleMillis() != WatermarkRule.NONE
                && !SourceTime.isEarly(stampMillis, timeOfDayAt(ownMillis));
        long troubleMillis =
                mayBeExplained ? byOfDay - (window.byMillis() - window.troubleMillis()) : WatermarkRule.NONE;
        return Optional.of(new SourceTime(
                Math.max(stampMillis, EventTime.NO_TIMESTAMP),
                afterMillis,
                readMillis,
                /* isLoaded= */ false,
                stamperOf(records, index, afterOfDay, byOfDay, troubleMillis),
                byMillis,
                isEarly ? SourceTime.Dating.BY_WINDOW_AFTER_STAMP : SourceTime.Dating.BY_WINDOW));
    }

    /** The record's window and the controllers' last trouble are given in times of day. */
    private Stamper stamperOf(Records records, int index, long afterMillis, long byMillis, long troubleMillis) {
        if (records.areStampedByBroker()) {
            return Stamper.BROKER;
        }
        SourceTime record = new SourceTime(records.timestamps()[index], afterMillis, byMillis, Stamper.SENDER);
        long offset = records.offsets()[index];
        int sender = records.senders().at(offset);
        Elections elections = sourceWith(records).elections;
        elections.onLeaderEpoch(records.leaderEpoch(), byMillis);
        if (record.isPrompt() && !record.isStampedEarly()) {
            elections.onTimely(sender, offset, records.leaderEpoch(), record.stampMillis());
        }
        return outages.stamperOf(record, troubleMillis, elections.excusedUntil(sender, offset));
    }

    private Source sourceWith(Records records) {
        for (int i = sources.size() - 1; i > 0; i--) {
            if (sources.get(i).input.hasQueued(records)) {
                return sources.get(i);
            }
        }
        return sources.getFirst();
    }

    private long timeOfDayAt(long millis) {
        return clock.timeOfDayAt(millis, timeOfDay);
    }

    /** Empty until this owner has reached an end. */
    Optional<EndConfirmation> confirmation() {
        long millis = reachedMillis();
        if (millis == WatermarkRule.NONE) {
            return Optional.empty();
        }
        long ofDay = timeOfDayAt(millis);
        long electedMillis = sources.stream()
                .mapToLong(each -> each.elections.lastMillis())
                .filter(last -> last + InputOutages.RECONNECT_MILLIS + SourceTime.LONGEST_DELIVERY.toMillis() >= ofDay)
                .max()
                .orElse(0);
        return Optional.of(new EndConfirmation(millis, ofDay, electedMillis));
    }

    /** The records that it has yet to process were sent after this time, as this owner or an earlier one has confirmed. */
    long sentAfterMillis() {
        long own = reachedMillis();
        if (own != WatermarkRule.NONE || inherited.isEmpty()) {
            return own;
        }
        long ageMillis = timeOfDay.lowestMillis() - inherited.get().timeOfDayMillis();
        return ageMillis < 0 ? own : Math.min(inherited.get().progressMillis(), clock.earliestMillis() - ageMillis);
    }

    /** The same by this owner's word alone. */
    long reachedMillis() {
        long lowest = Long.MAX_VALUE;
        for (Source each : sources) {
            lowest = Math.min(lowest, each.ends.advanceTo(each.input.position()));
        }
        return lowest;
    }
}
