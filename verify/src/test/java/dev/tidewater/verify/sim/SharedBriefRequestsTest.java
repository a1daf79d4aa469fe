package dev.tidewater.verify.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Several ranges move from one worker to another, and none of their working sets arrives. */
class SharedBriefRequestsTest extends StagedMaps {
    private static final int KEYS = 150;
    private static final int SAMPLES = 30;

    SharedBriefRequestsTest() {
        super(Sizes.transferring(100_000), 4);
    }

    @Test
    void rangesShareARequestAndEachGetsTheBriefsOfItsOwnKeys() {
        startWithColdMaps(KEYS, 700);
        // Each key's state is then unlike any other's.
        IntStream.range(0, KEYS).forEach(key -> send(key, key, 1));
        IntStream.range(0, KEYS).forEach(key -> send(key, 500, 1));
        millisUntilAnswered();
        losesWorkingSets = true;
        moveToAnotherWorker();
        IntStream.range(0, SAMPLES).forEach(key -> send(key, 500, 1));
        millisUntilAnswered();

        for (int key = SAMPLES; key < KEYS; key++) {
            send(key, 500, 1);
            runMillis(key % 4 == 0 ? 1 : 0);
        }
        millisUntilAnswered();

        assertThat(sharedRequests).isPositive();
    }
}
