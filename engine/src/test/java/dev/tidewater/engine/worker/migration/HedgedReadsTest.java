package dev.tidewater.engine.worker.migration;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.engine.protocol.Request;
import dev.tidewater.engine.storage.cell.CellNames;
import dev.tidewater.engine.storage.cell.PageQuery;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class HedgedReadsTest {
    private static final long MILLIS = 1_000_000;

    private final ManualLoop loop = new ManualLoop();
    private final FetchQueue unsent = new FetchQueue();
    private final HedgedReads hedges = new HedgedReads(loop, _ -> {}, unsent);
    private int reads;

    @BeforeEach
    void missOften() {
        PageQuery query = new PageQuery(new byte[1], CellNames.FIRST, CellNames.LAST, 1);
        for (int hash = 0; hash < 1_000; hash++) {
            hedges.watch(new RemoteMiss(new Request.Touch(query, false), hash, false, (_, _, _) -> reads++, _ -> {}));
        }
    }

    @Test
    void theLongerASourceIsSilentTheMoreIsReadFromTheRuns() {
        loop.runFor(50 * MILLIS);
        assertThat(reads).isZero();
        loop.runFor(20 * MILLIS);
        assertThat(reads).isEqualTo(4);
        loop.runFor(500 * MILLIS);
        assertThat(reads).isEqualTo(128);
    }

    @Test
    void aMissThatWaitsToBeSentIsReadOnlyOnceItsSourceFallsSilent() {
        PageQuery query = new PageQuery(new byte[1], CellNames.FIRST, CellNames.LAST, 1);
        RemoteMiss held = new RemoteMiss(new Request.Touch(query, false), 0, false, (_, _, _) -> reads++, _ -> {});
        unsent.add(held);
        hedges.onHeldBack();
        for (int answers = 0; answers < 50; answers++) {
            loop.runFor(20 * MILLIS);
            hedges.onAnsweredAfter(10 * MILLIS);
        }
        assertThat(held.isHedged).isFalse();

        loop.runFor(80 * MILLIS);
        assertThat(held.isHedged).isTrue();
    }

    @Test
    void aSourceThatIsOnlyBusyCausesFewReads() {
        for (int answers = 0; answers < 50; answers++) {
            loop.runFor(20 * MILLIS);
            hedges.onAnsweredAfter(400 * MILLIS);
        }

        assertThat(reads).isBetween(1, 8);
    }
}
