package dev.tidewater.verify.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.verify.sim.cluster.Machine;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Where the misses of a range go until it has landed. */
class MissRoutingTest extends StagedMaps {
    private static final int KEYS = 200;

    private Machine source;

    MissRoutingTest() {
        super(Sizes.transferring(50_000));
    }

    @BeforeEach
    void move() {
        startWithColdMaps(KEYS, 1_000);
        source = moveToAnotherWorker();
    }

    @Test
    void aMissIsAnsweredFromTheStoreLongBeforeItsFetchTimesOut() {
        var _ = mute();

        send(0, 500, 1);

        assertThat(millisUntilAnswered()).isLessThan(400);
    }

    @Test
    void aSourceThatComesBackIsAskedAgainAtOnce() {
        Runnable mend = mute();
        send(0, 500, 1);
        runMillis(1_000);
        mend.run();
        runMillis(900);
        pageSenders.clear();

        send(1, 500, 1);
        millisUntilAnswered();

        assertThat(pageSenders).contains(source.host());
    }

    @Test
    void oneThatStaysMuteIsNotTriedAgainWithEvents() {
        var _ = mute();
        send(0, 500, 1);
        runMillis(1_000);
        pageSenders.clear();

        for (int key = 1; key < 60; key++) {
            send(key, 500, 1);
            runMillis(100);
        }

        assertThat(millisUntilAnswered()).isLessThan(400);
        assertThat(pageSenders).isEmpty();
    }

    @Test
    void afterFurtherMovesAMissGoesStraightToWhoeverHasTheBytes() {
        send(0, 500, 1);
        millisUntilAnswered();
        Machine writer = moveToAnotherWorker();
        moveToAnotherWorker();
        pageSenders.clear();

        send(1, 500, 1);
        millisUntilAnswered();
        assertThat(pageSenders).containsOnly(source.host());

        send(0, 400, 200);
        millisUntilAnswered();
        assertThat(pageSenders).containsOnly(source.host(), writer.host());
    }

    private Runnable mute() {
        return world.weather().cut(Set.of(source.host()), Set.of(owner().host()));
    }
}
