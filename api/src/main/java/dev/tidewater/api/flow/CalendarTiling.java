package dev.tidewater.api.flow;

import java.time.DayOfWeek;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneId;
import java.time.temporal.ChronoUnit;
import java.util.Locale;
import java.util.stream.LongStream;

/** The arithmetic of {@link Windows.Calendar}. A window's number is its first day, which stays the same if the zone's rules change. */
record CalendarTiling(ChronoUnit unit, ZoneId zone) implements Tiling {
    @Override
    public LongStream windowsOf(long millis) {
        LocalDate day = LocalDate.ofInstant(Instant.ofEpochMilli(millis), zone);
        LocalDate first = switch (unit) {
            case WEEKS -> day.with(DayOfWeek.MONDAY);
            case MONTHS -> day.withDayOfMonth(1);
            default -> day;
        };
        // A clock that is set back across midnight shows the old date once more, after the new day has begun.
        return LongStream.of(millis < endOf(first.toEpochDay()) ? first.toEpochDay() : after(first.toEpochDay()));
    }

    @Override
    public boolean isTumbling() {
        return true;
    }

    @Override
    public long startOf(long window) {
        return LocalDate.ofEpochDay(window).atStartOfDay(zone).toInstant().toEpochMilli();
    }

    @Override
    public long endOf(long window) {
        return startOf(after(window));
    }

    @Override
    public String label() {
        return unit.name().toLowerCase(Locale.ROOT) + "-" + zone.getId().replace('/', '-');
    }

    private long after(long window) {
        return LocalDate.ofEpochDay(window).plus(1, unit).toEpochDay();
    }
}
