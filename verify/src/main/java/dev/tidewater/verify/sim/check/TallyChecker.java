package dev.tidewater.verify.sim.check;

import dev.tidewater.engine.controller.log.ControlEvent;
import dev.tidewater.engine.port.OutputRecords.Entry;
import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.port.TopicId;
import dev.tidewater.engine.protocol.AppliedRemedy;
import dev.tidewater.engine.protocol.InputState;
import dev.tidewater.verify.sim.jobs.Tallies;
import dev.tidewater.verify.sim.ports.SimPartition;
import dev.tidewater.verify.sim.world.Coverage;
import dev.tidewater.verify.sim.world.InputSituation;
import dev.tidewater.verify.sim.world.Violation;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/**
 * Whatever becomes of the input, each event is counted once, in order and on top of all earlier state, and no window closes
 * without it. The only excuses are the very offsets that an operator was told would be given up, and those that expired before a
 * new job had consumed anything from their partition.
 */
public final class TallyChecker implements SimPartition.Observer {
    private static final Pattern NEVER = Pattern.compile("-(\\d+): offsets (\\d+) to (\\d+) are never processed");
    private static final Pattern DELETED =
            Pattern.compile("-(\\d+): whatever the deleted topic had from offset (\\d+) on");
    private static final Pattern SKIPPED = Pattern.compile("-(\\d+): .* so its offsets (\\d+) to (\\d+) are skipped");

    /** An event, and where it is now. */
    public record Sent(int id, String key, long millis, TopicId topic, int partition, long offset) {}

    private static final class History {
        final Deque<Integer> due = new ArrayDeque<>();
        final Map<Long, Long> openWindows = new TreeMap<>();
        long events;
        long results;
    }

    private final Tallies.Shape shape;
    private final Coverage coverage;
    private final List<Sent> sent = new ArrayList<>();
    private final Map<String, History> histories = new TreeMap<>();
    private final BitSet counted = new BitSet();
    private final BitSet excused = new BitSet();

    /** Those that expired before the job began, which no key of their partition may have seen. */
    private final BitSet beforeTheStart = new BitSet();

    private TopicId topic = TopicId.UNKNOWN;
    private String consequence = "";

    public TallyChecker(Tallies.Shape shape, Coverage coverage) {
        this.shape = shape;
        this.coverage = coverage;
    }

    /** By id. */
    public List<Sent> sent() {
        return sent;
    }

    public void onSent(Sent event) {
        sent.add(event);
        histories.computeIfAbsent(event.key(), _ -> new History()).due.add(event.id());
    }

    public void onDecision(ControlEvent event) {
        switch (event) {
            case ControlEvent.Created created -> {
                topic = created.layout().inputs().getFirst().state().topicId();
                for (int partition = 0;
                        partition < created.layout().inputs().getFirst().partitions();
                        partition++) {
                    startAt(partition, created.startOffsets().get(partition));
                }
            }
            case ControlEvent.RemedyApplied(AppliedRemedy applied) -> consequence = applied.consequence();
            case ControlEvent.InputChanged(int stage, InputState input)
            when stage == 0 -> {
                excuse(NEVER, topic);
                excuse(DELETED, topic);
                excuse(SKIPPED, input.topicId());
                consequence = "";
                topic = input.topicId();
                input.unread().forEach(start -> startAt(start.partition(), start.offset()));
                if (input.resets().stream()
                        .anyMatch(reset ->
                                input.unread().contains(new InputState.Position(reset.partition(), reset.to())))) {
                    coverage.reached(InputSituation.NEW_JOB_OVERTAKEN_BY_RETENTION);
                }
            }
            default -> {}
        }
    }

    private void startAt(int partition, long offset) {
        within(topic, partition, 0, offset - 1).forEach(id -> {
            excused.set(id);
            beforeTheStart.set(id);
        });
        if (beforeTheStart.intersects(counted)) {
            throw new Violation(
                    "P1",
                    "the start of partition " + partition + " moved to " + offset
                            + " after the job had consumed from it");
        }
    }

    private void excuse(Pattern statement, TopicId of) {
        for (Matcher found = statement.matcher(consequence); found.find(); ) {
            long last = found.groupCount() == 3 ? Long.parseLong(found.group(3)) : Long.MAX_VALUE;
            within(of, Integer.parseInt(found.group(1)), Long.parseLong(found.group(2)), last)
                    .forEach(excused::set);
        }
    }

    private IntStream within(TopicId of, int partition, long first, long last) {
        return sent.stream()
                .filter(event -> event.topic().equals(of)
                        && event.partition() == partition
                        && event.offset() >= first
                        && event.offset() <= last)
                .mapToInt(Sent::id);
    }

    @Override
    public void onReplicated(Partition partition, long offset, Entry entry) {
        if (!partition.topic().equals(Tallies.RESULTS) && !partition.topic().equals(Tallies.REJECTS)) {
            return;
        }
        String key = new String(Objects.requireNonNull(entry.key()), StandardCharsets.UTF_8);
        String result = new String(Objects.requireNonNull(entry.value()), StandardCharsets.UTF_8);
        String what = key + " has '" + result + "' in " + partition;
        if (partition.topic().equals(Tallies.REJECTS)) {
            throw new Violation("P1", what + ", but no event was late or misplaced when it was sent");
        }
        History history = Objects.requireNonNull(histories.get(key));
        String[] words = result.split(" ", -1);
        if (words[0].equals("event")) {
            checkEvent(history, sent.get(Integer.parseInt(words[1])), words[2], what);
        } else {
            checkWindow(history, Long.parseLong(words[1]), words[2], what);
        }
        if (shape.twoStages() && Long.parseLong(words[3]) != ++history.results) {
            throw new Violation("P1", what + ", but that is its result number " + history.results);
        }
    }

    private void checkEvent(History history, Sent event, String count, String what) {
        requireNoneMissed(history, earlier -> earlier.id() < event.id(), what);
        if (!Integer.valueOf(event.id()).equals(history.due.poll()) || beforeTheStart.get(event.id())) {
            throw new Violation("P1", what + " twice, out of order, or from before the start of its partition");
        }
        if (Long.parseLong(count) != ++history.events) {
            throw new Violation("P1", what + ", but that is its event number " + history.events);
        }
        counted.set(event.id());
        if (shape.isTimed()) {
            history.openWindows.merge(shape.windowEnd(event.millis()), 1L, Long::sum);
        }
    }

    private void checkWindow(History history, long end, String count, String what) {
        requireNoneMissed(history, event -> event.millis() <= end, what);
        Long expected = history.openWindows.remove(end);
        if (expected == null || !count.equals(expected.toString())) {
            throw new Violation("P1", what + ", but its count should be " + expected);
        }
    }

    private void requireNoneMissed(History history, Predicate<Sent> comesFirst, String what) {
        while (!history.due.isEmpty() && comesFirst.test(sent.get(history.due.element()))) {
            Sent missed = sent.get(history.due.remove());
            if (!excused.get(missed.id())) {
                throw new Violation("P1", what + " without " + missed);
            }
        }
    }

    public boolean hasExcusedAnyFrom(int id) {
        return excused.nextSetBit(id) >= 0;
    }

    public Optional<String> missingEvent() {
        return sent.stream()
                .filter(event -> !counted.get(event.id()) && !excused.get(event.id()))
                .findFirst()
                .map(event -> "no result for " + event);
    }

    /** Every key must have had an event after this time. */
    public Optional<String> missingWindow(long millis) {
        return histories.entrySet().stream()
                .filter(key -> key.getValue().openWindows.keySet().stream().anyMatch(end -> end < millis))
                .findFirst()
                .map(key -> key.getKey() + " still has the windows " + key.getValue().openWindows);
    }
}
