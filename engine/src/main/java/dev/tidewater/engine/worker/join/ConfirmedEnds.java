package dev.tidewater.engine.worker.join;

import dev.tidewater.engine.port.Log;
import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.port.Ports;
import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.protocol.JobTopology;
import dev.tidewater.engine.time.ProgressClock;
import dev.tidewater.engine.time.WatermarkRule;
import dev.tidewater.engine.worker.input.InputQueue;
import java.util.List;

/**
 * The progress of a range that reads one of the job's inputs. It has come to a time once it has reached an end of each of its sources that
 * was asked for at that time. An empty read would not do, since a deposed leader gives those while its successor takes records.
 *
 * <p>It passes a time on only once the brokers have denied, after that time, that the topic has partitions which it does not read.
 */
public final class ConfirmedEnds implements InputProgress {
    private record Source(InputQueue input, Staircase ends) {}

    private final List<Source> sources;
    private final ProgressClock clock;
    private int openQuestions;
    private boolean isOwed;
    private long wantedMillis = WatermarkRule.NONE;

    ConfirmedEnds(List<InputQueue> inputs, ProgressClock clock) {
        this.sources =
                inputs.stream().map(input -> new Source(input, new Staircase())).toList();
        this.clock = clock;
    }

    /**
     * Does nothing while the last question is open. If this one fails, the next round asks again.
     *
     * @param isWanted whether a join waits for the answer. If not, it is not passed on, and so costs no commit
     */
    public void ask(Ports ports, JobTopology layout, boolean isWanted, Runnable onAnswer) {
        isOwed |= isWanted;
        InputQueue home = sources.getFirst().input();
        if (openQuestions > 0 || home.isBlocked()) {
            return;
        }
        openQuestions = sources.size();
        long askedMillis = clock.passedEverywhereMillis();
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
            Partition source = layout.source(each.input().range().partition());
            ports.log().extent(source, answer -> {
                openQuestions--;
                if (answer instanceof Result.Ok<Log.Extent>(Log.Extent extent)) {
                    each.ends.add(extent.end(), askedMillis);
                    onAnswer.run();
                }
            });
        }
    }

    @Override
    public long deliveredMillis() {
        return Math.min(reachedMillis(), wantedMillis);
    }

    /** The records that it has yet to process were sent after this time. */
    long reachedMillis() {
        long lowest = Long.MAX_VALUE;
        for (Source each : sources) {
            lowest = Math.min(lowest, each.ends.advanceTo(each.input.position()));
        }
        return lowest;
    }
}
