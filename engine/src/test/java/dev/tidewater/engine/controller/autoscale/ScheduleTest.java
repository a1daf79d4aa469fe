package dev.tidewater.engine.controller.autoscale;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.time.Duration;
import java.time.Instant;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ScheduleTest {
    @Test
    void keepsToTheLocalClockWhenThatChanges() {
        assertThat(changes(inLondon("17:00=320,23:00=200"), "2027-03-27T12:00:00Z", 4))
                .containsExactly(
                        "2027-03-27T17:00:00Z 320",
                        "2027-03-27T23:00:00Z 200",
                        "2027-03-28T16:00:00Z 320",
                        "2027-03-28T22:00:00Z 200");
    }

    @Test
    void aSkippedTimeHappensAtTheJumpAndNeverAfterALaterEntry() {
        assertThat(changes(inLondon("01:10=3,01:50=4,02:15=5"), "2027-03-27T12:00:00Z", 2))
                .containsExactly("2027-03-28T01:00:00Z 4", "2027-03-28T01:15:00Z 5");
    }

    @Test
    void aRepeatedTimeHappensOnce() {
        Schedule schedule = inLondon("01:15=3,01:45=4");

        assertThat(changes(schedule, "2027-10-30T12:00:00Z", 3))
                .containsExactly("2027-10-31T00:15:00Z 3", "2027-10-31T00:45:00Z 4", "2027-11-01T01:15:00Z 3");
        assertThat(schedule.latest(at("2027-10-31T01:20:00Z")).workers()).isEqualTo(4);
    }

    @Test
    void yesterdaysLastEntryHoldsInTheMorning() {
        assertThat(inLondon("17:00=320,23:00=200").latest(at("2027-01-05T08:00:00Z")))
                .isEqualTo(new Schedule.Change(at("2027-01-04T23:00:00Z"), 200));
    }

    @Test
    void asksForMachinesAheadEvenAcrossMidnight() {
        Schedule schedule = inLondon("00:05=320,06:00=200");

        assertThat(schedule.soonNeeded(at("2027-01-04T23:54:59Z"))).isZero();
        assertThat(schedule.soonNeeded(at("2027-01-04T23:55:00Z"))).isEqualTo(320);
    }

    @ParameterizedTest
    @ValueSource(strings = {"24:00=3", "17:00", "17:00=0", "5pm=3", "17:00=3,17:00=4", ""})
    void refusesNonsense(String text) {
        assertThatIllegalArgumentException().isThrownBy(() -> inLondon(text));
    }

    private static List<String> changes(Schedule schedule, String from, int count) {
        List<String> changes = new ArrayList<>();
        long millis = at(from);
        while (changes.size() < count) {
            Schedule.Change next = schedule.next(millis);
            millis = next.atMillis();
            assertThat(schedule.latest(millis)).isEqualTo(next);
            changes.add(Instant.ofEpochMilli(millis) + " " + next.workers());
        }
        return changes;
    }

    private static Schedule inLondon(String entries) {
        return Schedule.parse(List.of(entries.split(",")), ZoneId.of("Europe/London"), Duration.ofMinutes(10));
    }

    private static long at(String instant) {
        return Instant.parse(instant).toEpochMilli();
    }
}
