package dev.tidewater.engine.controller.autoscale;

import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.ZoneId;
import java.time.zone.ZoneOffsetTransition;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * The same sizes each day, by the clocks of one time zone. It keeps no state, so any controller finds the same changes at the
 * same instants. A time that the clocks skip happens as they jump, and one that they repeat happens the first time.
 */
public final class Schedule {
    private static final Pattern ENTRY =
            Pattern.compile("([01]?[0-9]|2[0-3]):([0-5][0-9])(?::([0-5][0-9]))?=([1-9][0-9]{0,5})");

    /** A zone can skip a whole day, as Samoa's did. */
    private static final int DAYS_AROUND = 2;

    private final NavigableMap<LocalTime, Integer> sizes;
    private final ZoneId zone;
    private final Duration lead;

    /** One day's instance of an entry. */
    public record Change(long atMillis, int workers) {}

    private Schedule(NavigableMap<LocalTime, Integer> sizes, ZoneId zone, Duration lead) {
        this.sizes = sizes;
        this.zone = zone;
        this.lead = lead;
    }

    /**
     * @param entries such as {@code 17:00=320}
     * @param lead how long before a change its machines are asked for
     * @throws IllegalArgumentException if they make no sense
     */
    public static Schedule parse(List<String> entries, ZoneId zone, Duration lead) {
        NavigableMap<LocalTime, Integer> sizes = new TreeMap<>();
        for (String entry : entries) {
            Matcher parts = ENTRY.matcher(entry.strip());
            if (!parts.matches()) {
                throw new IllegalArgumentException(
                        "'" + entry + "' is not a time and a number of workers, as in 17:00=320");
            }
            LocalTime time = LocalTime.of(
                    Integer.parseInt(parts.group(1)),
                    Integer.parseInt(parts.group(2)),
                    parts.group(3) == null ? 0 : Integer.parseInt(parts.group(3)));
            if (sizes.put(time, Integer.parseInt(parts.group(4))) != null) {
                throw new IllegalArgumentException(time + " is given twice");
            }
        }
        if (sizes.isEmpty()) {
            throw new IllegalArgumentException("a schedule needs an entry, such as 17:00=320");
        }
        return new Schedule(sizes, zone, lead);
    }

    /** The change that is in force. */
    public Change latest(long nowMillis) {
        return around(nowMillis).stream()
                .filter(change -> change.atMillis() <= nowMillis)
                .toList()
                .getLast();
    }

    public Change next(long nowMillis) {
        return latest(around(nowMillis).stream()
                .mapToLong(Change::atMillis)
                .filter(atMillis -> atMillis > nowMillis)
                .min()
                .orElseThrow());
    }

    /** The most workers that a change within the lead time will need, or 0 if none is that near. */
    public int soonNeeded(long nowMillis) {
        return around(nowMillis).stream()
                .filter(change -> change.atMillis() > nowMillis && change.atMillis() - nowMillis <= lead.toMillis())
                .mapToInt(Change::workers)
                .max()
                .orElse(0);
    }

    int mostWorkers() {
        return Collections.max(sizes.values());
    }

    /** In order. Of those that a jump of the clocks puts at one instant, the last counts. */
    private List<Change> around(long nowMillis) {
        LocalDate today = LocalDate.ofInstant(Instant.ofEpochMilli(nowMillis), zone);
        List<Change> changes = new ArrayList<>();
        for (int days = -DAYS_AROUND; days <= DAYS_AROUND; days++) {
            LocalDate date = today.plusDays(days);
            sizes.forEach((time, workers) ->
                    changes.add(new Change(instantOf(date.atTime(time)).toEpochMilli(), workers)));
        }
        return changes;
    }

    private Instant instantOf(LocalDateTime time) {
        ZoneOffsetTransition jump = zone.getRules().getTransition(time);
        return jump != null && jump.isGap()
                ? jump.getInstant()
                : time.atZone(zone).toInstant();
    }

    @Override
    public String toString() {
        return sizes.entrySet().stream().map(String::valueOf).collect(Collectors.joining(",", "", " " + zone));
    }
}
