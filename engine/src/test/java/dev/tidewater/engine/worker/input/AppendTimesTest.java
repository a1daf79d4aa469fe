package dev.tidewater.engine.worker.input;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.engine.keyspace.Epoch;
import dev.tidewater.engine.keyspace.Range;
import dev.tidewater.engine.keyspace.Slice;
import dev.tidewater.engine.port.TopicId;
import dev.tidewater.engine.protocol.InputState;
import dev.tidewater.engine.storage.checkpoint.Checkpoint;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The table of a job that f82a90be created, which logged only where the backlog ends. */
class AppendTimesTest {
    private static final long BACKLOG_END = 100;
    private static final long END = 120;
    private static final long EARLIER_MILLIS = 5_000;
    private static final long NOW_MILLIS = 9_000;

    @Test
    void aNewRangeLooksForDeletedRowsUpToThePresentEnd() {
        AppendTimes times = begin(at(0));

        assertThat(times.loadEnd()).isEqualTo(END);
        assertThat(times.since(0)).isEqualTo(NOW_MILLIS);
    }

    @Test
    void aLoadThatMayHaveTakenDeletedRowsTrustsNoGap() {
        AppendTimes times = begin(at(50).withUnreadSince(EARLIER_MILLIS, 0));

        assertThat(times.loadEnd()).isEqualTo(BACKLOG_END);
        assertThat(times.since(50)).isOne();
    }

    @Test
    void aLoadThatTookNoDeletedRowsKeepsItsTime() {
        assertThat(begin(at(50).withUnreadSince(EARLIER_MILLIS, END)).since(50)).isEqualTo(EARLIER_MILLIS);
    }

    @Test
    void aRangeThatHasLoadedKeepsItsTimeAndScansNothing() {
        AppendTimes times = begin(at(BACKLOG_END).withUnreadSince(EARLIER_MILLIS, 0));

        assertThat(times.loadEnd()).isZero();
        assertThat(times.since(BACKLOG_END)).isEqualTo(EARLIER_MILLIS);
    }

    private static Checkpoint at(long offset) {
        return new Checkpoint(new Epoch(1), new Range(0, Slice.ALL), offset, 0, List.of(), List.of(), List.of());
    }

    private static AppendTimes begin(Checkpoint start) {
        AppendTimes times = new AppendTimes(start);
        InputState input =
                InputState.of(TopicId.UNKNOWN).withBacklogEnds(List.of(new InputState.Position(0, BACKLOG_END)));
        times.beginIfNew(input, 0, END, NOW_MILLIS);
        return times;
    }
}
