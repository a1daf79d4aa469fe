package dev.tidewater.verify.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.engine.port.CoverageMark;
import dev.tidewater.engine.protocol.Response;
import dev.tidewater.engine.protocol.Settings;
import dev.tidewater.verify.sim.world.Timeline;
import org.junit.jupiter.api.Test;

/** The old owner is slow, or far away, but always answers before a request times out. */
class WeakSourceTest extends StagedMaps {
    WeakSourceTest() {
        super(Settings.DEFAULTS);
    }

    @Test
    void eventsDoNotWaitForASourceThatTricklesWhileItsBulkLaneOpens() {
        int keys = 3_000;
        startWithColdMaps(keys, 10);
        sendToEveryKey(keys);
        millisUntilAnswered();
        delayMillis = answer -> switch (answer) {
            case Response.Pages _ -> 600;
            case Response.Sections _, Response.WorkingSet _, Response.Bytes _ -> 5_900;
            default -> 0;
        };
        moveToAnotherWorker();

        sendToEveryKey(keys);

        assertThat(millisUntilAnswered()).isLessThan(1_800);
        // The old owner's spans and briefs still arrive, and must change nothing.
        runMillis(20_000);
        sendToEveryKey(keys);
        assertThat(millisUntilAnswered()).isLessThan(500);
    }

    @Test
    void aShortPauseSendsNobodyToTheJournal() {
        startWithColdMaps(10, 1_000);
        sendToEveryKey(10);
        millisUntilAnswered();
        delayMillis = answer -> switch (answer) {
            case Response.Pages _ -> 120;
            case Response.Sections _, Response.WorkingSet _ -> 5_000;
            default -> 0;
        };
        long replaysBefore = world.coverage().count(CoverageMark.SPAN_READ_FROM_JOURNAL);
        moveToAnotherWorker();

        sendToEveryKey(10);

        assertThat(millisUntilAnswered()).isGreaterThan(120);
        assertThat(world.coverage().count(CoverageMark.SPAN_READ_FROM_JOURNAL)).isEqualTo(replaysBefore);
    }

    @Test
    void filesThatASourceKeepsWaitingComeFromTheStoreOnceTheMoveFallsBehind() {
        startWithColdMaps(60, 3_000);
        delayMillis = answer -> answer instanceof Response.Bytes ? 5_900 : 0;
        long storeReadsBefore = piecesFromTheStore();
        moveToAnotherWorker();
        runMillis(7_000);
        assertThat(piecesFromTheStore()).isEqualTo(storeReadsBefore);

        delayMillis = answer -> answer instanceof Response.Bytes ? 5_900 : answer instanceof Response.Pages ? 200 : 0;
        int seconds = 10;
        for (; !hasLanded(); seconds++) {
            send(seconds % 60, 100 * seconds % 3_000, 1);
            runMillis(1_000);
        }

        assertThat(seconds).isLessThan(17);
        assertThat(piecesFromTheStore()).isGreaterThan(storeReadsBefore);
        runMillis(10_000);
        sendToEveryKey(60);
        millisUntilAnswered();
    }

    @Test
    void aPromptSourceSendsEverything() {
        startWithColdMaps(60, 3_000);
        long storeReadsBefore = piecesFromTheStore();

        moveToAnotherWorker();
        world.timeline().runUntil(this::hasLanded, 60 * Timeline.SECONDS);

        assertThat(hasLanded()).isTrue();
        assertThat(piecesFromTheStore()).isEqualTo(storeReadsBefore);
    }

    private long piecesFromTheStore() {
        return world.coverage().count(CoverageMark.RUN_COPIED_FROM_STORE);
    }

    private void sendToEveryKey(int keys) {
        for (int key = 0; key < keys; key++) {
            send(key, 4, 1);
        }
    }
}
