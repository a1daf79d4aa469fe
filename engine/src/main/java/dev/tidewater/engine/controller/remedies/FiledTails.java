package dev.tidewater.engine.controller.remedies;

import dev.tidewater.engine.controller.log.ControlEvent;
import dev.tidewater.engine.controller.log.LateEnds;
import dev.tidewater.engine.controller.log.LateFile;
import dev.tidewater.engine.controller.log.LeaderContext;
import dev.tidewater.engine.controller.log.LoggedTails;
import dev.tidewater.engine.journal.output.ExcessSearches;
import dev.tidewater.engine.journal.output.StampLifetimes;
import dev.tidewater.engine.keyspace.Term;
import dev.tidewater.engine.port.ObjectStore;
import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.port.Tasks;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.ObjIntConsumer;
import java.util.stream.Collectors;

/**
 * Looks for late batches of the terms in {@link LateFile}s. It has one file in memory at a time, and asks each partition for all of that
 * file's terms together.
 */
final class FiledTails {
    /** One file, as far as this leader has checked it. */
    private static final class Watch {
        /** When each partition that a batch may yet reach last had none. It is empty until the file has been read. */
        Optional<Map<Partition, Long>> answeredMillis = Optional.empty();

        boolean isUnreadable;
    }

    /** The searches of one partition. They end with the first that has no answer. */
    private static final class Round {
        int left;
    }

    private final LeaderContext context;
    private final StampLifetimes lifetimes;
    private final ExcessSearches searches;
    private final ObjIntConsumer<LoggedTails.Unchecked> onExcess;
    private final Map<String, Watch> watches = new LinkedHashMap<>();
    private final Deque<String> waiting = new ArrayDeque<>();

    /** The read of a file, and the rounds that follow from it. */
    private int running;

    FiledTails(LeaderContext context, StampLifetimes lifetimes, ObjIntConsumer<LoggedTails.Unchecked> onExcess) {
        this.context = context;
        this.lifetimes = lifetimes;
        this.searches = new ExcessSearches(context.ports());
        this.onExcess = onExcess;
    }

    /** Goes through the files that are due, unless it is doing so already. */
    void check() {
        List<LateFile> files = tails().files();
        watches.keySet().removeIf(name -> tails().findFile(name).isEmpty());
        files.stream().flatMap(file -> file.topics().stream()).distinct().forEach(lifetimes::refresh);
        if (running == 0) {
            files.forEach(file -> waiting.add(file.name()));
            readNext();
        }
    }

    /** The files that the store has lost or damaged. */
    List<String> unreadable() {
        return watches.entrySet().stream()
                .filter(watch -> watch.getValue().isUnreadable
                        && tails().findFile(watch.getKey()).isPresent())
                .map(Map.Entry::getKey)
                .toList();
    }

    private void readNext() {
        while (running == 0 && !waiting.isEmpty()) {
            tails().findFile(waiting.removeFirst()).ifPresent(file -> {
                Watch watch = watches.computeIfAbsent(file.name(), _ -> new Watch());
                if (file.terms().isEmpty()
                        || watch.answeredMillis.filter(Map::isEmpty).isPresent()) {
                    context.decisions().decide(new ControlEvent.FileChecked(file.name()));
                } else if (isDue(file, watch)) {
                    read(file, watch);
                }
            });
        }
    }

    private boolean isDue(LateFile file, Watch watch) {
        return watch.answeredMillis
                .map(open -> open.entrySet().stream()
                        .map(partition -> checkOf(file, partition.getKey().topic(), partition.getValue())))
                .orElseGet(() -> file.topics().stream().map(topic -> checkOf(file, topic, file.firstMillis())))
                .anyMatch(Optional::isPresent);
    }

    private Optional<LateCheck> checkOf(LateFile file, String topic, long answeredMillis) {
        return LateCheck.ifDue(
                lifetimes,
                topic,
                file.lastMillis(),
                answeredMillis,
                context.ports().log().nowMillis());
    }

    private void read(LateFile file, Watch watch) {
        running++;
        ObjectStore store = context.ports().store();
        context.ports().tasks().submit(Tasks.Kind.UPKEEP, () -> readEnds(store, file), result -> {
            if (result instanceof Result.Ok<Optional<Map<Partition, List<LoggedTails.Unchecked>>>>(var ends)) {
                watch.isUnreadable = ends.isEmpty();
                ends.ifPresent(byPartition -> askThoseDue(file, watch, byPartition));
            }
            onOneEnded();
        });
    }

    private static Optional<Map<Partition, List<LoggedTails.Unchecked>>> readEnds(ObjectStore store, LateFile file)
            throws IOException {
        byte[] bytes = new byte[0];
        OptionalLong size = store.size(file.name());
        if (size.orElse(0) > 0) {
            bytes = store.readInBulk(file.name(), 0, Math.toIntExact(size.getAsLong()));
        }
        Set<Term> watched = Set.copyOf(file.terms());
        return LateFile.Content.FORMAT
                .decodeIfOurs(bytes, 0, bytes.length)
                .map(content -> content.ends().stream()
                        .filter(ends -> watched.contains(ends.shared().term()))
                        .flatMap(LateEnds::unpack)
                        .collect(Collectors.groupingBy(
                                late -> late.end().partition(), LinkedHashMap::new, Collectors.toList())));
    }

    private void askThoseDue(LateFile file, Watch watch, Map<Partition, List<LoggedTails.Unchecked>> byPartition) {
        Map<Partition, Long> open = watch.answeredMillis.orElseGet(() -> byPartition.keySet().stream()
                .collect(Collectors.toMap(partition -> partition, _ -> file.firstMillis())));
        watch.answeredMillis = Optional.of(open);
        open.keySet().retainAll(byPartition.keySet());
        byPartition.forEach((partition, ends) -> Optional.ofNullable(open.get(partition))
                .flatMap(answeredMillis -> checkOf(file, partition.topic(), answeredMillis))
                .ifPresent(check -> ask(file.name(), ends, check, open)));
    }

    private void ask(String file, List<LoggedTails.Unchecked> ends, LateCheck check, Map<Partition, Long> open) {
        Partition partition = ends.getFirst().end().partition();
        long askedMillis = context.ports().log().nowMillis();
        Round round = new Round();
        round.left = ends.size();
        running++;
        for (LoggedTails.Unchecked late : ends) {
            searches.add(late.end(), check.readsRecords(), () -> round.left > 0, result -> {
                if (result instanceof Result.Ok<Integer>(Integer records) && records > 0 && isWatched(late, file)) {
                    onExcess.accept(late, records);
                }
                if (round.left == 0 || (result instanceof Result.Ok && --round.left > 0)) {
                    return;
                }
                round.left = 0;
                switch (result) {
                    case Result.Ok<Integer> _ when check.isLast() -> open.remove(partition);
                    case Result.Ok<Integer> _ -> open.put(partition, askedMillis);
                    // The topic is gone, and whatever it would have shown.
                    case Result.Failed<Integer> failed
                    when failed.fault() == Result.Fault.REFUSED -> open.remove(partition);
                    case Result.Failed<Integer> _ -> {}
                }
                onOneEnded();
            });
        }
    }

    private boolean isWatched(LoggedTails.Unchecked late, String file) {
        return tails().findFile(file)
                .filter(it -> it.terms().contains(late.term()))
                .isPresent();
    }

    private void onOneEnded() {
        running--;
        readNext();
    }

    private LoggedTails tails() {
        return context.state().tails();
    }
}
