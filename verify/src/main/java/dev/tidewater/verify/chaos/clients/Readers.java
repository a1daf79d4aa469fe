package dev.tidewater.verify.chaos.clients;

import dev.tidewater.verify.chaos.check.InputRules;
import dev.tidewater.verify.chaos.record.Entry;
import dev.tidewater.verify.chaos.record.Recorder;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;

/** Concurrent reads against every node, paused and cut-off ones too. They favour hot meters, where going back shows. */
public final class Readers implements AutoCloseable {
    private final JobApi api;
    private final Traffic traffic;
    private final RandomGenerator random;
    private final Recorder recorder;
    private final Requests requests = new Requests();
    private final Set<String> readAtTheEnd = ConcurrentHashMap.newKeySet();

    public Readers(JobApi api, Traffic traffic, RandomGenerator random, Recorder recorder) {
        this.api = api;
        this.traffic = traffic;
        this.random = random;
        this.recorder = recorder;
    }

    /** Starts one read without waiting for it. Now and then it is of a meter that never sends, or of the status. */
    public void startOne() {
        String url = api.anyNode(random);
        int kind = random.nextInt(100);
        int meter = traffic.drawMeter(random, TimeUnit.NANOSECONDS.toMillis(recorder.nanos()));
        String key = traffic.key(kind < 2 ? traffic.meters() + meter : meter);
        boolean stale = random.nextInt(4) == 0;
        requests.start(url, kind >= 95 ? () -> api.statusFrom(url) : () -> read(url, key, stale));
    }

    /** Starts reads of meters that have not answered one of these calls yet, and says how many those are. */
    public Optional<String> readEveryMeter() {
        for (int meter = 0; meter < traffic.meters(); meter++) {
            String key = traffic.key(meter);
            if (!readAtTheEnd.contains(key)) {
                String url = api.anyNode(random);
                requests.start(url, () -> {
                    if (read(url, key, false).answered()) {
                        readAtTheEnd.add(key);
                    }
                });
            }
        }
        int left = traffic.meters() - readAtTheEnd.size();
        return left == 0 ? Optional.empty() : Optional.of(left + " meters cannot be read");
    }

    @Override
    public void close() {
        requests.close();
    }

    private Entry.Read read(String url, String key, boolean stale) {
        Entry.Read read = api.read(url, key, stale);
        recorder.add(InputRules.partitionOf(key, traffic.partitions()), read);
        return read;
    }
}
