package dev.tidewater.verify.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.engine.protocol.Response;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Several ranges move from one worker to another, and none of their working sets arrives. */
class SharedBriefRequestsTest extends StagedMaps {
    private static final int KEYS = 150;
    private static final int SAMPLES = 30;

    SharedBriefRequestsTest() {
        super(Sizes.transferring(100_000), 3);
    }

    @Test
    void rangesShareARequestAndEachGetsTheBriefsOfItsOwnKeys() {
        startWithColdMaps(KEYS, 700);
        // Each key's state is then unlike any other's.
        IntStream.range(0, KEYS).forEach(key -> send(key, 500, 1 + key));
        millisUntilAnswered();
        losesWorkingSets = true;
        moveToAnotherWorker();
        IntStream.range(0, SAMPLES).forEach(key -> send(key, 500, 1));
        millisUntilAnswered();
        List<Integer> keysByAnswer = new ArrayList<>();
        delayMillis = answer -> {
            if (answer instanceof Response.Pages pages) {
                keysByAnswer.add(pages.packedKeys().size());
            }
            return 0;
        };

        IntStream.range(SAMPLES, KEYS).forEach(key -> send(key, 500, 1));
        millisUntilAnswered();

        assertThat(keysByAnswer).as("more keys than one range has").anyMatch(keys -> keys > (KEYS - SAMPLES) / 2);
    }
}
