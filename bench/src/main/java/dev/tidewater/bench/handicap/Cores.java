package dev.tidewater.bench.handicap;

import dev.tidewater.bench.engine.BenchException;
import dev.tidewater.bench.engine.Processes;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Gives each worker cores of its own, with {@code taskset}, and keeps all other processes to the cores that are left. */
final class Cores {
    private static final int ATTEMPTS = 5;

    /** The last one first. */
    private final List<Integer> all = new ArrayList<>();

    /** Each is for one worker. */
    private final List<List<Integer>> seats = new ArrayList<>();

    private final Map<ProcessHandle, List<Integer>> given = new HashMap<>();

    /** Shares out those on which this process may run. */
    Cores(int workers, int coresEach) throws InterruptedException {
        String allowed = Processes.run(
                List.of("taskset", "-cp", Long.toString(ProcessHandle.current().pid())));
        for (String span : allowed.substring(allowed.lastIndexOf(' ') + 1).split(",", -1)) {
            String[] ends = span.split("-", -1);
            IntStream.rangeClosed(Integer.parseInt(ends[0]), Integer.parseInt(ends[ends.length - 1]))
                    .forEach(all::addFirst);
        }
        for (int first = 0; seats.size() < workers && first < all.size(); first += coresEach) {
            seats.add(all.subList(first, Math.min(all.size(), first + coresEach)));
        }
    }

    List<Integer> ofWorkers() {
        return seats.stream().flatMap(List::stream).toList();
    }

    /** A worker that has cores keeps them. Returns false if there are so few that some must be shared. */
    boolean pin(List<ProcessHandle> workers, List<ProcessHandle> others) throws InterruptedException {
        given.keySet().removeIf(worker -> !Processes.running(worker));
        for (ProcessHandle worker : workers) {
            if (Processes.running(worker) && !given.containsKey(worker)) {
                List<Integer> seat = Collections.min(
                        seats, Comparator.comparingInt(it -> Collections.frequency(given.values(), it)));
                given.put(worker, seat);
                confine(worker, seat);
            }
        }
        List<Integer> left = all.subList(ofWorkers().size(), all.size());
        if (left.isEmpty()) {
            return false;
        }
        confine(ProcessHandle.current(), left);
        for (ProcessHandle other : others) {
            confine(other, left);
        }
        return given.size() <= seats.size();
    }

    /** Lets this process use every core again, as any that it starts then will. */
    void unpinSelf() throws InterruptedException {
        confine(ProcessHandle.current(), all);
    }

    private static void confine(ProcessHandle process, List<Integer> cores) throws InterruptedException {
        String list = cores.stream().map(String::valueOf).collect(Collectors.joining(","));
        for (int attempt = 1; Processes.running(process); attempt++) {
            try {
                Processes.run(List.of("taskset", "-acp", list, Long.toString(process.pid())));
                return;
            } catch (BenchException e) {
                // taskset fails if a thread ends while it goes through them.
                if (attempt == ATTEMPTS) {
                    throw e;
                }
            }
        }
    }
}
