package dev.tidewater.bench.handicap;

import dev.tidewater.bench.engine.BenchException;
import dev.tidewater.bench.engine.Processes;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;

/**
 * A process that takes the same part of every 2 ms on some cores, at real-time priority, so that they seem slower to all else. A CPU
 * quota would do that too, but it stalls its process for tens of milliseconds at a time, which no slow machine does.
 */
final class Ballast {
    private static final long PERIOD_NANOS = 2_000_000;
    private static final String READY = "ready";

    private Ballast() {}

    /** It ends when this process does. */
    static void start(List<Integer> cores, int percent) {
        List<String> command = new ArrayList<>();
        command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
        // A compiler or a collector of its own would take more than the share.
        command.addAll(List.of("-Xint", "-Xmx16m", "-XX:+UseSerialGC", "-XX:+PerfDisableSharedMem"));
        command.addAll(List.of("-cp", System.getProperty("java.class.path"), Ballast.class.getName()));
        command.add(Integer.toString(percent));
        cores.forEach(core -> command.add(core.toString()));
        try {
            Process process =
                    new ProcessBuilder(command).redirectErrorStream(true).start();
            String answer = process.inputReader(StandardCharsets.UTF_8).readLine();
            if (!READY.equals(answer)) {
                throw new BenchException("cannot slow the workers' cores: " + answer
                        + ". That needs the right to use real-time priority; run as root, or with --ballast 0");
            }
        } catch (IOException e) {
            throw new BenchException("cannot start the ballast: " + e.getMessage(), e);
        }
    }

    /** Takes the percentage, and then the cores. */
    public static void main(String[] arguments) throws IOException, InterruptedException {
        long busyNanos = PERIOD_NANOS * Integer.parseInt(arguments[0]) / 100;
        try {
            for (String core : List.of(arguments).subList(1, arguments.length)) {
                String thread = startThread(busyNanos);
                Processes.run(List.of("taskset", "-cp", core, thread));
                Processes.run(List.of("chrt", "--fifo", "--pid", "1", thread));
            }
        } catch (BenchException e) {
            System.out.println(e.getMessage());
            return;
        }
        System.out.println(READY);
        var _ = System.in.readAllBytes();
    }

    /** Returns the kernel's number for it. */
    private static String startThread(long busyNanos) {
        var number = new CompletableFuture<String>();
        Thread.ofPlatform().daemon().name("ballast").start(() -> {
            try {
                number.complete(Files.readSymbolicLink(Path.of("/proc/thread-self"))
                        .getFileName()
                        .toString());
                spin(busyNanos);
            } catch (IOException e) {
                number.completeExceptionally(e);
            }
        });
        return number.join();
    }

    /** All cores are taken at the same moments, or a thread would dodge from one to the other. */
    private static void spin(long busyNanos) {
        while (true) {
            long intoPeriod = Math.floorMod(System.nanoTime(), PERIOD_NANOS);
            if (intoPeriod >= busyNanos) {
                LockSupport.parkNanos(PERIOD_NANOS - intoPeriod);
            }
        }
    }
}
