package dev.tidewater.verify.sim.check;

import dev.tidewater.api.Output;
import dev.tidewater.engine.port.OutputRecords.Entry;
import dev.tidewater.engine.port.Partition;
import dev.tidewater.verify.sim.jobs.AlarmOracle;
import dev.tidewater.verify.sim.jobs.Alarms;
import dev.tidewater.verify.sim.jobs.Lookups;
import dev.tidewater.verify.sim.ports.SimPartition;
import dev.tidewater.verify.sim.world.Violation;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * P9: a timer fires exactly once, in order, and between the right two events; an event is late by its log alone; and a
 * later stage gets each record once, in its sender's order and ahead of the watermark.
 */
public final class AlarmChecker implements SimPartition.Observer {
    private final Alarms.Timing timing;
    private final Set<Long> late = new HashSet<>();
    private final Map<String, Map<String, List<String>>> byTopic = new HashMap<>();

    public AlarmChecker(Alarms.Timing timing) {
        this.timing = timing;
        Stream.of(Alarms.DIARY, Alarms.REMINDERS, Alarms.WINDOWS, Alarms.TOTALS)
                .forEach(output -> byTopic.put(output.topic(), new TreeMap<>()));
    }

    @Override
    public void onReplicated(Partition partition, long offset, Entry entry) {
        String topic = partition.topic();
        if (topic.equals(Alarms.COMPLAINTS.topic())) {
            throw new Violation("P9", "at key '" + text(entry.key()) + "', " + text(entry.value()));
        }
        if (topic.equals(Alarms.LATE_CALLS) || topic.equals(Alarms.LATE_TIPS)) {
            byte[] value = Objects.requireNonNull(entry.value());
            if (!late.add(Alarms.Call.CODEC.decode(value, 0, value.length).id())) {
                throw new Violation("P9", text(value) + " was called late twice");
            }
        } else if (byTopic.containsKey(topic)) {
            List<String> lines = published(topic).computeIfAbsent(text(entry.key()), _ -> new ArrayList<>());
            lines.add(
                    topic.equals(Alarms.DIARY.topic())
                            ? unnumbered(text(entry.value()), lines.size() + 1)
                            : text(entry.value()));
        }
    }

    /** Whether enough has been published to be worth comparing, or else what has not. */
    public Optional<String> missing(List<Alarms.Sent> log) {
        AlarmOracle oracle = new AlarmOracle(timing, log, late);
        return Stream.of(
                        Map.entry(Alarms.DIARY, oracle.diaries()),
                        Map.entry(Alarms.REMINDERS, oracle.reminders()),
                        Map.entry(Alarms.WINDOWS, oracle.windows()),
                        Map.entry(Alarms.TOTALS, oracle.totals()))
                .filter(due -> count(published(due.getKey().topic())) < count(due.getValue()))
                .map(due -> "the rest of " + due.getKey().topic())
                .findFirst()
                .or(() -> late.size() < oracle.late().size() ? Optional.of("late events") : Optional.empty());
    }

    /** Calls and late events wait for no watermark. */
    public void requireEveryCall(List<Alarms.Sent> log) {
        AlarmOracle oracle = new AlarmOracle(timing, log, late);
        if (callsIn(published(Alarms.DIARY.topic())) < callsIn(oracle.diaries())
                || late.size() < oracle.late().size()) {
            throw new Violation("P5", "some calls are neither in a diary nor late");
        }
    }

    private static long callsIn(Map<String, List<String>> diaries) {
        return diaries.values().stream()
                .flatMap(List::stream)
                .filter(line -> line.startsWith("call "))
                .count();
    }

    public void audit(List<Alarms.Sent> log) {
        AlarmOracle oracle = new AlarmOracle(timing, log, late);
        if (!late.equals(oracle.late())) {
            throw new Violation(
                    "P9", "the late events are " + new TreeSet<>(oracle.late()) + ", not " + new TreeSet<>(late));
        }
        require(Alarms.DIARY, oracle.diaries(), timing.idleMillis() == 0);
        require(Alarms.REMINDERS, oracle.reminders(), false);
        require(Alarms.WINDOWS, oracle.windows(), true);
        require(Alarms.TOTALS, oracle.totals(), true);
    }

    /** Whether a request's call has the line that it expected. Those of tips and reminders have none. */
    public boolean isInTheDiary(Lookups.Request request) {
        List<String> diary = published(Alarms.DIARY.topic()).getOrDefault(request.key(), List.of());
        int line = (int) request.state();
        return line == 0 || (line <= diary.size() && request.call().equals(line + ": " + diary.get(line - 1)));
    }

    private void require(Output<?, ?> output, Map<String, List<String>> due, boolean inOrder) {
        Map<String, List<String>> found = published(output.topic());
        Set<String> keys = new TreeSet<>(due.keySet());
        keys.addAll(found.keySet());
        for (String key : keys) {
            List<String> wanted = due.getOrDefault(key, List.of());
            List<String> got = found.getOrDefault(key, List.of());
            if (!(inOrder ? wanted.equals(got) : sorted(wanted).equals(sorted(got)))) {
                throw new Violation("P9", output.topic() + " of '" + key + "' is " + got + "\nbut should be " + wanted);
            }
        }
    }

    private Map<String, List<String>> published(String topic) {
        return Objects.requireNonNull(byTopic.get(topic));
    }

    private static String unnumbered(String line, int number) {
        String start = number + ": ";
        if (!line.startsWith(start)) {
            throw new Violation("P9", "line " + number + " of a diary is '" + line + "'");
        }
        return line.substring(start.length());
    }

    private static List<String> sorted(List<String> lines) {
        return lines.stream().sorted().toList();
    }

    private static int count(Map<String, List<String>> lines) {
        return lines.values().stream().mapToInt(List::size).sum();
    }

    private static String text(byte @Nullable [] bytes) {
        return new String(Objects.requireNonNull(bytes), StandardCharsets.UTF_8);
    }
}
