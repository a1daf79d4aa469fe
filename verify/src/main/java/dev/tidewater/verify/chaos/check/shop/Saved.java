package dev.tidewater.verify.chaos.check.shop;

import static java.util.stream.Collectors.toSet;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.tidewater.verify.chaos.check.InputRules;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;

/** An exported savepoint, and what it leaves for a job that starts from it to do. */
public final class Saved {
    /** Where a job starts that has no savepoint. */
    public static final Saved NOTHING = new Saved("nothing", List.of());

    /** Whether a line is left to write. An export does not say which range a key without cells is in, so some may be. */
    public enum Debt {
        OWED,
        PAID,
        EITHER
    }

    private record Range(String stage, int partition, long offset, long watermark) {}

    private record Holder(String stage, String key) {}

    private final String id;
    private final List<Range> ranges = new ArrayList<>();
    private final Map<Holder, Long> offsets = new HashMap<>();
    private final Map<Holder, Long> firstTimers = new HashMap<>();
    /** By the name of a state, or the domain of the ledger's timers; then by key; then by place in a map. */
    private final Map<String, Map<String, Map<String, String>>> cells = new HashMap<>();

    private int repeats;

    public Saved(String id, List<String> export) {
        this.id = id;
        ObjectMapper json = new ObjectMapper();
        for (String line : export) {
            try {
                take(json.readTree(line));
            } catch (JsonProcessingException e) {
                throw new UncheckedIOException("the export of " + id + " has a line that is not JSON: " + line, e);
            }
        }
    }

    public Debt debt(Line line) {
        if (ranges.isEmpty()) {
            return Debt.OWED;
        }
        return switch (line.topic()) {
            case "ledger" -> owedIf(line.number(0) > step(line.key()));
            case "stock" -> owedIf(line.number(1) > step(line.word(0)));
            case "reminders" ->
                owedIf(line.number(0) > step(line.key())
                        || (line.word(1).equals("fired")
                                && reminders(line.key()).containsKey(line.word(0))));
            case "late-orders", "bad-orders" -> byOffset("orders", line);
            case "late-views", "bad-views" -> byOffset("views", line);
            default -> byTime(line);
        };
    }

    /** Where a job that starts from it begins to read a partition of an input. */
    public long startOf(String input, int partition) {
        return offsetsOf(input, partition).min(Long::compare).orElse(0L);
    }

    long step(String customer) {
        return Sightings.stepOf(cells("account", customer));
    }

    Map<String, String> cells(String state, String key) {
        return cells.getOrDefault(state, Map.of()).getOrDefault(key, Map.of());
    }

    /** The time of each timer in processing time, by the step that set it. */
    Map<String, String> reminders(String customer) {
        return cells("processing_time", customer);
    }

    Set<String> keysOf(String... states) {
        return Stream.of(states)
                .flatMap(state -> cells.getOrDefault(state, Map.of()).keySet().stream())
                .collect(toSet());
    }

    /** For a customer without cells, the lowest of its partition. */
    long offsetOf(String customer, int partitions) {
        int partition = InputRules.partitionOf(customer, partitions);
        long lowest = offsetsOf("orders", partition).min(Long::compare).orElse(Long.MAX_VALUE);
        return offsets.getOrDefault(new Holder("orders", customer), lowest);
    }

    /** How many cells were listed twice. */
    int repeats() {
        return repeats;
    }

    @Override
    public String toString() {
        return "savepoint " + id;
    }

    private void take(JsonNode line) {
        String type = line.path("type").asText();
        String stage = line.path("stage").asText();
        Holder holder = new Holder(stage, line.path("key").asText());
        String at = line.path("at").asText();
        long offset = line.path("offset").asLong();
        switch (type) {
            case "range" ->
                ranges.add(new Range(
                        stage,
                        line.path("partition").asInt(),
                        offset,
                        line.path("watermark").asLong(Long.MIN_VALUE)));
            case "value", "entry" -> {
                offsets.put(holder, offset);
                if (stage.equals("orders") || stage.equals("stock")) {
                    put(
                            line.path("state").asText(),
                            holder,
                            at,
                            line.path("value").asText());
                }
            }
            case "timer" -> {
                firstTimers.merge(holder, line.path("at").asLong(), Math::min);
                // An operator puts its name before a tag.
                String tag = line.path("tag").asText().replaceFirst("^ledger\\W", "");
                String domain = line.path("domain").asText();
                if (stage.equals("orders")) {
                    put(domain, holder, domain.equals("event_time") ? at + " " + tag : tag, at);
                }
            }
            default -> {}
        }
    }

    private void put(String state, Holder holder, String at, String value) {
        Map<String, String> ofKey =
                cells.computeIfAbsent(state, _ -> new HashMap<>()).computeIfAbsent(holder.key(), _ -> new TreeMap<>());
        repeats += ofKey.put(at, value) == null ? 0 : 1;
    }

    private Debt byOffset(String stage, Line line) {
        long offset = line.number(1);
        return byRanges(offsetsOf(stage, line.number(0)).map(saved -> offset >= saved));
    }

    /** A key's timers fire in order, so its first saved one parts what it has written from what it has not. */
    private Debt byTime(Line line) {
        long millis = line.number(0);
        long firstTimer = firstTimers.getOrDefault(new Holder(line.topic(), line.key()), Long.MAX_VALUE);
        if (millis > firstTimer) {
            return Debt.OWED;
        }
        Debt debt = byRanges(ranges.stream()
                .filter(range -> range.stage().equals(line.topic()))
                .map(range -> millis > range.watermark()));
        return debt == Debt.PAID && millis == firstTimer ? Debt.EITHER : debt;
    }

    private Stream<Long> offsetsOf(String stage, long partition) {
        return ranges.stream()
                .filter(range -> range.stage().equals(stage) && range.partition() == partition)
                .map(Range::offset);
    }

    private static Debt byRanges(Stream<Boolean> owed) {
        Set<Boolean> answers = owed.collect(toSet());
        return answers.size() == 2 ? Debt.EITHER : owedIf(!answers.contains(false));
    }

    private static Debt owedIf(boolean owed) {
        return owed ? Debt.OWED : Debt.PAID;
    }
}
