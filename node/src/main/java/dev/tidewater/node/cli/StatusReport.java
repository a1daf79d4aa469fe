package dev.tidewater.node.cli;

import dev.tidewater.engine.controller.autoscale.Scaling;
import dev.tidewater.engine.protocol.CallSite;
import dev.tidewater.engine.protocol.JobStatus;
import dev.tidewater.engine.protocol.RangeStatus.Phase;
import dev.tidewater.engine.protocol.Readiness;
import dev.tidewater.engine.protocol.problem.Problem;
import dev.tidewater.node.document.Capacity;
import dev.tidewater.node.document.Features;
import dev.tidewater.node.document.StageProgress;
import dev.tidewater.node.document.Status;
import java.time.Instant;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import java.util.TreeMap;
import java.util.stream.Stream;

/** A job's status for people: the verdict first, then the reasons, then the figures. */
final class StatusReport {
    /** With Kafka away, every range has one. */
    private static final int MAX_PROBLEMS = 20;

    private static final int MAX_HOT_KEYS = 3;

    private StatusReport() {}

    static String of(Status status, boolean withRanges) {
        List<String> problems = status.health().reasons();
        StringBuilder text = new StringBuilder("%s is %s: %s, %s, %s.\n"
                .formatted(
                        status.job(),
                        problems.isEmpty() ? "healthy" : "NOT healthy",
                        Words.count(status.activeWorkers(), "worker"),
                        Words.count(status.spares().size(), "spare"),
                        Words.count(
                                status.partitions()
                                        + status.stages().stream()
                                                .mapToInt(stage ->
                                                        stage.addedPartitions().orElse(0))
                                                .sum(),
                                "partition")));
        status.stages()
                .forEach(stage -> stage.readFactor()
                        .ifPresent(factor -> text.append(
                                "Since topic %s has grown, its records are fetched up to %d times as often.\n"
                                        .formatted(stage.topic(), factor))));
        status.stages().stream()
                .filter(stage -> stage.allowsOldCounts().isPresent())
                .forEach(stage -> text.append(
                        "Events of topic %s wait for their keys' old partitions. Once every producer has the new number, and all that it sent before is acknowledged, run 'tidewater follow-input --stage %s --all-producers-use %d --yes'.\n"
                                .formatted(
                                        stage.topic(),
                                        CallSite.quoted(stage.name()),
                                        stage.partitions()
                                                + stage.addedPartitions().orElse(0))));
        status.ending()
                .ifPresent(ending -> text.append(EndProgress.describe(ending)).append('\n'));
        problems.stream().limit(MAX_PROBLEMS).forEach(problem -> text.append("  ! " + problem + "\n"));
        status.problems().stream()
                .filter(note -> !problems.contains(note))
                .limit(MAX_PROBLEMS)
                .forEach(note -> text.append("  - " + note + "\n"));
        if (problems.size() > MAX_PROBLEMS) {
            text.append("  ! and %d more, which --json lists\n".formatted(problems.size() - MAX_PROBLEMS));
        }
        List<String> codes = status.codedProblems().orElse(List.of()).stream()
                .map(Problem::code)
                .distinct()
                .toList();
        if (!codes.isEmpty()) {
            text.append("Problem codes, which docs/runbook.md explains: " + String.join(", ", codes) + "\n");
        }
        if (status.plan().number() > 0) {
            text.append(progress(status.plan())).append('\n');
        }
        text.append(workingSets(status));
        if (!status.capacity().policy().equals(Scaling.MANUAL.describe())) {
            text.append(sizing(status.capacity()));
        }
        status.hotKeys().orElse(List.of()).stream()
                .limit(MAX_HOT_KEYS)
                .map(StatusReport::hotKey)
                .forEach(text::append);
        status.gaps().orElse(List.of()).forEach(gap -> text.append("Gap: " + gap.describe() + "\n"));
        status.features().ifPresent(features -> text.append(levels(features)));
        text.append("Kafka %s, HTTP %s, controller %s\n\n"
                .formatted(status.bootstrap(), status.http(), status.controller()));
        text.append(workers(status));
        if (hasStagesToShow(status)) {
            text.append('\n').append(stages(status));
        }
        return withRanges ? text.append('\n').append(ranges(status)).toString() : text.toString();
    }

    private static String progress(JobStatus.Plan plan) {
        String state = plan.finished()
                ? "finished"
                : Words.count(plan.movingRanges(), "range") + " moving, " + Words.bytes(plan.bytesLeft()) + " left of "
                        + Words.bytes(plan.bytesLeft() + plan.bytesLanded());
        return "Plan %d (%s): %s.".formatted(plan.number(), plan.reason(), state);
    }

    private static String workingSets(Status status) {
        long ranges = status.workers().stream()
                .mapToLong(worker -> worker.counters().rangesLackingWorkingSet().orElse(0L))
                .sum();
        return ranges == 0
                ? ""
                : "A failover would be slow for now: the saved working set is missing or incomplete for %s.\n"
                        .formatted(Words.count(ranges, "range"));
    }

    /** Senders choose the keys, and must not be able to steer a terminal with them. */
    private static String hotKey(Status.HotKey hot) {
        return "Key '%s' is hot, with %d events/s in range %s.\n"
                .formatted(hot.key().replaceAll("\\p{C}", "?"), hot.eventsPerSecond(), hot.range());
    }

    private static String sizing(Capacity capacity) {
        return "Sized by %s. It wants %s and %s%s.\n"
                .formatted(
                        capacity.policy(),
                        Words.count(capacity.wantedWorkers(), "worker"),
                        Words.count(capacity.wantedMachines(), "machine"),
                        capacity.next()
                                .map(next -> "; " + next.workers() + " from " + next.at())
                                .orElse(""));
    }

    private static String levels(Features features) {
        Map<String, List<String>> bySupport = new TreeMap<>();
        Stream.concat(features.controllers().stream(), features.workers().stream())
                .forEach(node -> bySupport
                        .computeIfAbsent(
                                node.supported().map(String::valueOf).orElse("no answer"), _ -> new ArrayList<>())
                        .add(node.name()));
        StringBuilder text = new StringBuilder("Feature level " + features.level());
        features.waiting().ifPresent(why -> text.append(": " + why));
        if (bySupport.size() == 1) {
            return text + ". Every node supports "
                    + bySupport.keySet().iterator().next() + ".\n";
        }
        text.append(".\n");
        bySupport.forEach((levels, nodes) -> text.append("  " + levels + ": " + String.join(", ", nodes) + "\n"));
        return text.toString();
    }

    private static Table workers(Status status) {
        Table table = new Table(2, "WORKER", "ROLE", "PID", "TERM", "RANGES", "MOVING", "EVENTS/S", "LAG", "STATE");
        for (Status.Worker worker : status.workersAndSpares()) {
            List<Status.Range> ranges = worker.ranges();
            table.add(
                    worker.id(),
                    worker.role() + (worker.is(Readiness.WARM) ? "" : ", " + worker.stance()),
                    worker.pid(),
                    worker.term(),
                    ranges.size(),
                    ranges.stream().filter(range -> !range.is(Phase.SETTLED)).count(),
                    ranges.stream().mapToLong(Status.Range::eventsPerSecond).sum(),
                    lagOf(ranges),
                    Words.bytes(ranges.stream().mapToLong(Status.Range::bytes).sum()));
        }
        if (!status.unowned().isEmpty()) {
            table.add("(no owner)", "-", "-", "-", status.unowned().size(), "-", 0, lagOf(status.unowned()), "-");
        }
        return table;
    }

    private static String lagOf(List<Status.Range> ranges) {
        long known =
                ranges.stream().mapToLong(range -> Math.max(0, range.lag())).sum();
        return figure(known == 0 && ranges.stream().anyMatch(range -> range.lag() < 0) ? -1 : known);
    }

    private static String figure(long value) {
        return value < 0 ? "unknown" : Long.toString(value);
    }

    private static boolean hasStagesToShow(Status status) {
        return status.stages().size() > 1
                || status.stages().getFirst().waitsFor().isPresent();
    }

    /** For example {@code p0-p3,p9}. */
    private static String partitionsOf(StageProgress stage, Status status) {
        BitSet ids = new BitSet();
        Stream.concat(
                        status.workersAndSpares().stream().flatMap(worker -> worker.ranges().stream()),
                        status.unowned().stream())
                .filter(range -> range.stage().equals(stage.name()))
                .forEach(range -> ids.set(range.partition()));
        StringJoiner text = new StringJoiner(",");
        for (int first = ids.nextSetBit(0); first >= 0; first = ids.nextSetBit(ids.nextClearBit(first))) {
            int last = ids.nextClearBit(first) - 1;
            text.add("p" + first + (last == first ? "" : "-p" + last));
        }
        return text.toString();
    }

    private static Table stages(Status status) {
        Table table =
                new Table(5, "STAGE", "TOPIC", "RANGES", "WATERMARK", "WAITS FOR", "BEHIND", "LATE", "EVENTS/S", "LAG");
        for (StageProgress stage : status.stages()) {

            table.add(
                    stage.name(),
                    stage.topic(),
                    partitionsOf(stage, status),
                    stage.waitsFor().isEmpty()
                            ? "-"
                            : stage.watermark().map(StatusReport::time).orElse("none yet"),
                    stage.waitsFor()
                            .map(it -> "%s (partition %d of %s)".formatted(it.range(), it.partition(), it.topic()))
                            .orElse("-"),
                    stage.watermarkLagMillis()
                            .map(millis -> Words.seconds(millis / 1000))
                            .orElse("-"),
                    stage.lateEvents(),
                    stage.eventsPerSecond(),
                    figure(stage.lag()));
        }
        return table;
    }

    private static String time(long millis) {
        return Instant.ofEpochMilli(millis).toString();
    }

    private static Table ranges(Status status) {
        List<Object> headings = new ArrayList<>(
                List.of("RANGE", "WORKER", "PHASE", "EPOCH", "OFFSET", "EVENTS/S", "LAG", "STATE", "TO LAND"));
        boolean withStages = hasStagesToShow(status);
        if (withStages) {
            headings.addAll(List.of("STAGE", "PARTITION", "WATERMARK"));
        }
        Table table = new Table(3, headings.toArray());
        Map<String, List<Status.Range>> byOwner = new LinkedHashMap<>();
        status.workers().forEach(worker -> byOwner.put(worker.id(), worker.ranges()));
        byOwner.put("(no owner)", status.unowned());
        for (Map.Entry<String, List<Status.Range>> owner : byOwner.entrySet()) {
            for (Status.Range range : owner.getValue()) {
                List<Object> cells = new ArrayList<>(List.of(
                        range.range(),
                        owner.getKey(),
                        range.phase(),
                        range.epoch(),
                        figure(range.offset()),
                        range.eventsPerSecond(),
                        figure(range.lag()),
                        Words.bytes(range.bytes()),
                        Words.bytes(range.bytesLeft())));
                if (withStages) {
                    cells.addAll(List.of(
                            range.stage(),
                            range.topicPartition(),
                            range.watermark().map(StatusReport::time).orElse("-")));
                }
                table.add(cells.toArray());
            }
        }
        return table;
    }
}
