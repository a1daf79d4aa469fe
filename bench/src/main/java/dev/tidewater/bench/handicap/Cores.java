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

/** Gives each worker a core of its own, with {@code taskset}, and keeps all other processes to the cores that are left. */
public final class Cores {
    private static final int ATTEMPTS = 5;

    /** The last one first. */
    private final List<Integer> all = new ArrayList<>();

    private final Map<ProcessHandle, Integer> given = new HashMap<>();

    /** Shares out those on which this process may run. */
    public Cores() throws InterruptedException {
        String allowed = Processes.run(
                List.of("taskset", "-cp", Long.toString(ProcessHandle.current().pid())));
        for (String span : allowed.substring(allowed.lastIndexOf(' ') + 1).split(",", -1)) {
            String[] ends = span.split("-", -1);
            IntStream.rangeClosed(Integer.parseInt(ends[0]), Integer.parseInt(ends[ends.length - 1]))
                    .forEach(all::addFirst);
        }
    }

    /** A worker that has a core keeps it. Returns false if there are so few cores that some must be shared. */
    public boolean pin(List<ProcessHandle> workers, List<ProcessHandle> others) throws InterruptedException {
        given.keySet().removeIf(worker -> !Processes.running(worker));
        for (ProcessHandle worker : workers) {
            if (Processes.running(worker) && !given.containsKey(worker)) {
                int core =
                        Collections.min(all, Comparator.comparingInt(it -> Collections.frequency(given.values(), it)));
                given.put(worker, core);
                confine(worker, List.of(core));
            }
        }
        List<Integer> left =
                all.stream().filter(core -> !given.containsValue(core)).toList();
        if (left.isEmpty()) {
            return false;
        }
        confine(ProcessHandle.current(), left);
        for (ProcessHandle other : others) {
            confine(other, left);
        }
        return true;
    }

    /** Lets this process use every core again, as any that it starts then will. */
    public void unpinSelf() throws InterruptedException {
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
