package dev.tidewater.bench.report;

/** What has been done and spent, either since a run began or within a stretch. CPU is that of this machine only. */
public record Cost(
        double seconds,
        long events,
        double workerCpuSeconds,
        double brokerCpuSeconds,
        double benchCpuSeconds,
        long brokerBytes) {

    public Cost since(Cost earlier) {
        return new Cost(
                seconds - earlier.seconds,
                events - earlier.events,
                workerCpuSeconds - earlier.workerCpuSeconds,
                brokerCpuSeconds - earlier.brokerCpuSeconds,
                benchCpuSeconds - earlier.benchCpuSeconds,
                brokerBytes - earlier.brokerBytes);
    }

    Cost withEvents(long count) {
        return new Cost(seconds, count, workerCpuSeconds, brokerCpuSeconds, benchCpuSeconds, brokerBytes);
    }

    public double eventsPerSecond() {
        return events / seconds;
    }

    /** Not so when they ran on other machines. */
    boolean sawWorkers() {
        return workerCpuSeconds > 0;
    }

    public double workerCores() {
        return workerCpuSeconds / seconds;
    }
}
