package dev.tidewater.verify.sim;

import dev.tidewater.api.BroadcastTable;
import dev.tidewater.api.Codecs;
import dev.tidewater.api.Job;
import dev.tidewater.engine.controller.savepoints.Origin;
import dev.tidewater.engine.port.OutputRecords.Entry;
import dev.tidewater.engine.storage.schema.JobSchema;
import dev.tidewater.verify.sim.cluster.Machine;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.Assertions;

/** A job looks prices up in a broadcast table. The price of "key" is 1 at first. */
abstract class StagedPrices extends StagedJoin {
    static final BroadcastTable<String, String> PRICES = new BroadcastTable<>(ROWS, Codecs.STRING, Codecs.STRING);

    enum Outage {
        NONE,
        PAUSE,
        FAILOVER,
        RESTART,
        RESTORE,

        /** A pause of the controllers too, so that nobody sees records arrive. */
        GAP
    }

    StagedPrices(Job job) {
        super(job);
        price("key", "1");
    }

    /** Starts a job at the last feature level that has no cuts, so that every backlog goes by timestamps. */
    static <T extends StagedPrices> T startAtLevelTwo(T job) {
        job.cluster.pinFeatureLevel(2);
        job.start();
        return job;
    }

    /** The job is down for over a minute, and has caught up afterwards. */
    void during(Outage outage, Runnable sends) {
        Runnable end = begin(outage);
        pass(5);
        sends.run();
        pass(60);
        end.run();
        pass(40);
    }

    Runnable begin(Outage outage) {
        Machine worker = cluster.workers().getFirst();
        return switch (outage) {
            case NONE -> () -> {};
            case PAUSE -> worker.loop().pause();
            case GAP -> {
                List<Runnable> wakes = Stream.concat(cluster.controllers().stream(), Stream.of(worker))
                        .map(each -> each.loop().pause())
                        .toList();
                yield () -> wakes.forEach(Runnable::run);
            }
            case FAILOVER -> {
                worker.losePower();
                yield () -> cluster.boot(cluster.addWorker("heir"));
            }
            case RESTART -> {
                cluster.machines().forEach(Machine::kill);
                yield () -> cluster.machines().forEach(cluster::boot);
            }
            case RESTORE -> {
                JobSchema schema = JobSchema.of(cluster.job(), List.of());
                Origin saved = new Origin(saveAndLoseTheJob(), schema, false, Assertions::fail).allowingRepeats();
                yield () -> {
                    cluster.startFrom(saved);
                    cluster.machines().forEach(cluster::boot);
                    rescaleToOne();
                };
            }
        };
    }

    void price(String item, String price) {
        write(ROWS, item, price, 0);
    }

    void use(String item) {
        write(INPUT, item, "0", 0);
    }

    /** It takes a second. */
    void write(String topic, String key, String value, long ageMillis) {
        Entry record =
                new Entry(Codecs.STRING.encode(key), value == null ? null : Codecs.STRING.encode(value), List.of());
        only(topic).produce(List.of(record), world.timeline().wallMillis() - ageMillis, 0);
        pass(1);
    }

    static long priceOf(Optional<String> row) {
        return Long.parseLong(row.orElse("0"));
    }
}
