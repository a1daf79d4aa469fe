package dev.tidewater.verify.sim;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.Job;
import dev.tidewater.engine.KnownBug;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** Some sender of events or of prices has a wrong clock. An event's result is the price of its key. */
class BroadcastClocksTest extends StagedPrices {
    BroadcastClocksTest() {
        super(Job.reading(INPUT, Codecs.STRING, Codecs.STRING)
                .readingBroadcast(PRICES)
                .writing(COUNTS)
                .process((key, _, context) ->
                        context.emit(COUNTS, key, priceOf(context.rows(PRICES).get(key)))));
    }

    @ParameterizedTest
    @CsvSource({"PAUSE, 3000", "FAILOVER, 3000", "RESTORE, 3000", "PAUSE, 30000", "RESTART, 30000"})
    void aSlowSenderAmongSoundOnesMissesNoChangeInABacklog(Outage outage, long slowMillis) {
        pass(60);
        write(INPUT, "key", "0", slowMillis);
        use("key");
        during(outage, () -> {
            price("key", "2");
            write(INPUT, "key", "0", slowMillis);
        });

        assertHealthyWith(1L, 1L, 2L);
    }

    @ParameterizedTest
    @EnumSource
    void aTableWhoseClockWasFastInCalmCountsAsFastInTheBacklog(Outage outage) {
        write(ROWS, "key", "2", -3_000);
        pass(6);
        during(outage, () -> {
            write(ROWS, "key", "3", -3_000);
            use("key");
            write(ROWS, "key", "4", -3_000);
        });

        assertHealthyWith(3L);
    }

    @Test
    void clocksThatHaveLongBeenSoundAreBelievedAgain() {
        pass(10);
        write(ROWS, "other", "1", -3_000);
        write(INPUT, "key", "0", 3_000);
        pass(610);
        use("key");
        price("key", "2");
        during(Outage.PAUSE, () -> {
            use("key");
            price("key", "3");
        });

        assertHealthyWith(1L, 1L, 2L);
    }

    @Test
    void aSenderWhoseClockFallsBehindInTheOutageMissesNoChange() {
        during(Outage.PAUSE, () -> {
            price("key", "2");
            write(INPUT, "key", "0", 3_000);
        });

        KnownBug.expectFailure("BV6a", "[1L]", () -> assertHealthyWith(2L));
    }
}
