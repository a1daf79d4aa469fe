package dev.tidewater.bench.scenario;

import static dev.tidewater.bench.check.Timeline.MICROS_PER_SECOND;
import static dev.tidewater.bench.report.Words.format;

import dev.tidewater.bench.engine.JobChoice;
import dev.tidewater.bench.query.AuctionSite;
import dev.tidewater.bench.query.HotItems;
import dev.tidewater.bench.query.LocalItems;
import dev.tidewater.bench.query.NewSellers;
import dev.tidewater.bench.query.Query;
import dev.tidewater.bench.query.Sessions;
import dev.tidewater.bench.report.Stretch.Kind;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** A query of NEXMark, with more state than cache. Each scenario has the name of its job. */
abstract class Nexmark extends QueryScenario {
    @Option(names = "--population", description = "How many of the newest people and auctions get the cold traffic.")
    int population;

    @Option(names = "--backfill", description = "The event time that is sent at full speed first, to build up state.")
    Duration backfill;

    @Option(names = "--cache", paramLabel = "SIZE", description = "Each worker's cache-bytes.")
    String cache;

    /** The job's spans of time, each {@code name=value}. */
    abstract List<String> timing();

    @Override
    JobChoice job() {
        List<String> parameters = new ArrayList<>(timing());
        parameters.add(parameter("lateness", AuctionSite.LATENESS));
        return new JobChoice(command.name(), List.of(), parameters, List.of("cache-bytes=" + cache), Optional.empty());
    }

    @Override
    String sizes() {
        return format(
                "a population of %,d, %s, a cache of %s", population, String.join(", ", job().parameters()), cache);
    }

    AuctionSite site() {
        return new AuctionSite(options.seed, options.rate, population, backfill);
    }

    static String parameter(String name, Duration value) {
        Options.require(value.toSeconds() > 0 && value.toMillisPart() == 0, "give the " + name + " in whole seconds");
        return name + "=" + value.toSeconds() + "s";
    }

    /** Waits until one second before a window closes, since that reads all the state while it is moving. */
    void awaitClosing(Run run, Duration every) throws InterruptedException {
        long liveSeconds = run.nextMicros() / MICROS_PER_SECOND - run.load().firstLiveSecond();
        long watermark = backfill.minus(AuctionSite.LATENESS).toSeconds() + liveSeconds;
        run.watch("rest", Kind.WARM_UP, Duration.ofSeconds(Math.floorMod(-1 - watermark, every.toSeconds())));
    }

    @Command(name = "nexmark-q3", description = "NEXMark's join of people with their auctions, in a grow and a shrink.")
    static final class Q3 extends Nexmark {
        @Override
        Map<String, String> defaults() {
            return Map.of("--rate", "40000", "--population", "2000000", "--backfill", "200s", "--cache", "8MiB");
        }

        @Override
        List<String> timing() {
            return List.of();
        }

        @Override
        Query query(int partitions) {
            return new LocalItems(site());
        }
    }

    @Command(name = "nexmark-q5", description = "The same for its hottest auctions in sliding windows.")
    static final class Q5 extends Nexmark {
        @Option(names = "--size", defaultValue = "10s", description = "Of the query's windows.")
        Duration size;

        @Option(names = "--slide", defaultValue = "2s", description = "Between them.")
        Duration slide;

        @Override
        Map<String, String> defaults() {
            return Map.of("--rate", "20000", "--population", "30000", "--backfill", "15s", "--cache", "2MiB");
        }

        @Override
        List<String> timing() {
            List<String> timing = List.of(parameter("window", size), parameter("slide", slide));
            Options.require(size.toSeconds() % slide.toSeconds() == 0, "--size must be a multiple of --slide");
            return timing;
        }

        @Override
        Query query(int partitions) {
            return new HotItems(site(), partitions, size, slide);
        }

        @Override
        void awaitWorstMoment(Run run) throws InterruptedException {
            awaitClosing(run, slide);
        }
    }

    @Command(name = "nexmark-q8", description = "The same for its new sellers in tumbling windows.")
    static final class Q8 extends Nexmark {
        @Option(names = "--size", defaultValue = "10s", description = "Of the query's windows.")
        Duration size;

        @Override
        Map<String, String> defaults() {
            return Map.of("--rate", "20000", "--population", "100000", "--backfill", "25s", "--cache", "2MiB");
        }

        @Override
        List<String> timing() {
            return List.of(parameter("window", size));
        }

        @Override
        Query query(int partitions) {
            return new NewSellers(site(), partitions, size);
        }

        @Override
        void awaitWorstMoment(Run run) throws InterruptedException {
            awaitClosing(run, size);
        }
    }

    @Command(name = "nexmark-q11", description = "The same for its bidders' sessions.")
    static final class Q11 extends Nexmark {
        @Option(names = "--gap", defaultValue = "120s", description = "The silence that ends a session.")
        Duration gap;

        @Override
        Map<String, String> defaults() {
            return Map.of("--rate", "40000", "--population", "2000000", "--backfill", "130s", "--cache", "8MiB");
        }

        @Override
        List<String> timing() {
            return List.of(parameter("gap", gap));
        }

        @Override
        Query query(int partitions) {
            return new Sessions(site(), partitions, gap);
        }
    }
}
