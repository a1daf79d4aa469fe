package dev.tidewater.verify.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.engine.port.CoverageMark;
import dev.tidewater.engine.protocol.Response;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A new owner that has none of the old owner's working set gets the keys that its input names, before their calls start. */
class KeysAheadTest extends StagedMaps {
    private static final int KEYS = 220;
    private static final int SAMPLES = 20;

    /** The first of some events that are sent together comes in a read of its own. */
    private static final int READS = 2;

    KeysAheadTest() {
        super(Sizes.transferring(100_000));
    }

    @Test
    void aWholeReadOfKeysTakesOneRoundTripAndParksNoCall() {
        moveWithKeysInMemory(KEYS);
        long parkedBefore = count(CoverageMark.CALL_PARKED);
        long briefsBefore = count(CoverageMark.BRIEF_FETCHED);

        sendToKeys(SAMPLES, KEYS);
        millisUntilAnswered();

        assertThat(pageSenders).hasSize(READS);
        assertThat(count(CoverageMark.BRIEF_FETCHED) - briefsBefore).isEqualTo(KEYS - SAMPLES);
        assertThat(count(CoverageMark.CALL_PARKED)).isEqualTo(parkedBefore);
    }

    @Test
    void keysThatTheOldOwnerHasOnlyOnItsDiskTakeOneMoreRoundTrip() {
        moveWithKeysInMemory(0);
        long parkedBefore = count(CoverageMark.CALL_PARKED);

        sendToKeys(SAMPLES, SAMPLES + 30);
        millisUntilAnswered();

        assertThat(pageSenders).hasSize(2 * READS);
        assertThat(count(CoverageMark.CALL_PARKED)).isEqualTo(parkedBefore);
    }

    @Test
    void lateBriefsAreReadFromTheStoreInsteadAndReplaceNoWrite() {
        moveWithKeysInMemory(KEYS);
        delayMillis = answer -> answer instanceof Response.Pages ? 2_000 : 0;

        sendToKeys(SAMPLES, 2 * SAMPLES);
        assertThat(millisUntilAnswered()).isLessThan(2_000);
        runMillis(3_000);

        sendToKeys(SAMPLES, 2 * SAMPLES);
        assertThat(millisUntilAnswered()).isLessThan(2_000);
    }

    private void moveWithKeysInMemory(int keys) {
        startWithColdMaps(KEYS, 1_000);
        sendToKeys(0, keys);
        millisUntilAnswered();
        losesWorkingSets = true;
        moveToAnotherWorker();
        sendToKeys(0, SAMPLES);
        millisUntilAnswered();
        pageSenders.clear();
    }

    private void sendToKeys(int from, int until) {
        IntStream.range(from, until).forEach(key -> send(key, 500, 1));
    }

    private long count(CoverageMark mark) {
        return world.coverage().count(mark);
    }
}
