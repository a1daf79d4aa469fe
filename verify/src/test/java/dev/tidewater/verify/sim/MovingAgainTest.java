package dev.tidewater.verify.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.engine.keyspace.Range;
import dev.tidewater.engine.port.CoverageMark;
import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.protocol.Command;
import dev.tidewater.engine.protocol.Message;
import dev.tidewater.engine.protocol.Request;
import dev.tidewater.engine.protocol.Response;
import dev.tidewater.engine.protocol.Verdict;
import dev.tidewater.verify.sim.world.Timeline;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Orders that come while the last one's state is still on its way. */
class MovingAgainTest extends StagedJob {
    private final List<CoverageMark> seen = new ArrayList<>();
    private boolean bulkIsLost;
    private boolean workingSetsPass;
    private int fetches;
    private int keysSent;
    private Map<Range, String> atFirst = Map.of();

    @BeforeEach
    void startAndKeepMovesFromLanding() {
        cluster.witness((_, mark) -> seen.add(mark));
        cluster.tap((_, ports) -> NetworkTap.around(ports, this::passes));
        startAndServeEveryKey();
        atFirst = owners();
        bulkIsLost = true;
    }

    @Test
    void aGrowThatIsTakenBackLeavesEveryKeyAtHomeWithItsCache() {
        rescale(8, 6, 7, 5);
        fetches = 0;
        serveEveryKey();

        assertThat(owners()).isEqualTo(atFirst);
        assertThat(fetches).isZero();
    }

    @Test
    void aWorkingSetIsSentOnceHoweverOftenItsRangeGoesBackAndForth() {
        workingSetsPass = true;
        rescale(8);
        int sentOnce = keysSent;
        assertThat(sentOnce).isPositive();

        rescale(5, 8, 5, 8);
        fetches = 0;
        serveEveryKey();

        assertThat(keysSent).isEqualTo(sentOnce);
        assertThat(fetches).isZero();
    }

    @Test
    void aShrinkThatIsTakenBackCallsBackTheWorkersThatHaveTheBytes() {
        rescale(2, 4, 3, 5);
        serveEveryKey();

        assertThat(owners()).isEqualTo(atFirst);
    }

    @Test
    void theSameOrderTwiceBeginsNoEpoch() {
        rescale(8);
        serveEveryKey();

        assertThat(order(8).movedRanges()).isZero();
    }

    @Test
    void aRangeThatComesHomeSeesWhatWasWrittenMeanwhile() {
        rescale(8);
        serveEveryKey();
        rescale(5);
        serveEveryKey();

        assertThat(seen).contains(CoverageMark.RANGE_CAME_HOME);
    }

    @Test
    void aRangeThatComesHomeSeesWhatTheOwnerBeforeTheLastWrote() {
        rescale(3);
        serveEveryKey();
        rescale(1, 5);
        serveEveryKey();

        assertThat(seen).contains(CoverageMark.RANGE_CAME_HOME);
    }

    @Test
    void workersThatAnOvertakingOrderReleasesStayAWhileForTheNext() {
        rescale(8);
        Map<Range, String> grown = owners();
        bulkIsLost = false;
        rescale(5);
        world.timeline().runFor(8 * Timeline.SECONDS);

        assertThat(order(8).missingWorkers()).isZero();
        assertThat(owners()).isEqualTo(grown);
        serveEveryKey();
    }

    private boolean passes(Message message) {
        if (message instanceof Message.Call call) {
            fetches += call.request() instanceof Request.Fetch ? 1 : 0;
            return !bulkIsLost
                    || !((call.request() instanceof Request.ReadWorkingSet && !workingSetsPass)
                            || call.request() instanceof Request.ReadSpan);
        }
        if (message instanceof Message.Reply(long _, Response.WorkingSet piece)) {
            keysSent += piece.packedKeys().size();
        }
        return true;
    }

    private void rescale(int... sizes) {
        for (int size : sizes) {
            var _ = order(size);
            world.timeline().runFor(200 * Timeline.MILLIS);
        }
    }

    private Verdict.Planned order(int size) {
        List<Verdict> verdicts = new ArrayList<>();
        operator.client()
                .command(new Command.Rescale(size), answer -> verdicts.add(((Result.Ok<Verdict>) answer).value()));
        world.timeline().runUntil(() -> !verdicts.isEmpty(), 10 * Timeline.SECONDS);
        return (Verdict.Planned) verdicts.getFirst();
    }
}
