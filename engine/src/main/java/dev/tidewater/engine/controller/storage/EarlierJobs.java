package dev.tidewater.engine.controller.storage;

import dev.tidewater.engine.controller.log.LeaderContext;
import dev.tidewater.engine.journal.JournalRecord;
import dev.tidewater.engine.journal.LogScan;
import dev.tidewater.engine.port.CoverageMark;
import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.port.Ports;
import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.port.Tasks;
import dev.tidewater.engine.protocol.StoreMarker;
import dev.tidewater.engine.protocol.client.Client;
import dev.tidewater.engine.storage.savepoint.SavepointId;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a job whose control log is gone from starting again as if it were new. An empty control log looks the same either way,
 * so this looks for what an earlier job of the name would have left: markers in the store, and records in the journal. A job is
 * in its control log before it leaves either, so a creation that was cut short is not taken for one.
 */
public final class EarlierJobs {
    private static final Logger LOG = LoggerFactory.getLogger(EarlierJobs.class);

    private final LeaderContext context;
    private final Ports ports;
    private final String job;
    private final Site site;
    private final Optional<SavepointId> origin;
    private final Consumer<String> onWaiting;
    private final Runnable then;

    /** Whether an operator has said what is to take the place of an earlier job. */
    private boolean isOrdered;

    private EarlierJobs(
            LeaderContext context, Site site, Optional<SavepointId> origin, Consumer<String> onWaiting, Runnable then) {
        this.context = context;
        this.ports = context.ports();
        this.job = context.topics().job();
        this.site = site;
        this.origin = origin;
        this.onWaiting = onWaiting;
        this.then = then;
    }

    /** Goes on once the job exists or may be created. Until then it says what it waits for. */
    public static void ruleOut(
            LeaderContext context, Site site, Optional<SavepointId> origin, Consumer<String> onWaiting, Runnable then) {
        if (context.state().isCreated()) {
            then.run();
        } else {
            EarlierJobs check = new EarlierJobs(context, site, origin, onWaiting, then);
            onWaiting.accept(
                    "is waiting for the store " + check.ports.store().location() + " before it creates the job");
            check.searchStore();
        }
    }

    private void searchStore() {
        ports.tasks().submit(Tasks.Kind.UPKEEP, () -> ports.store().sizes(JournalOwners.prefixOf(job)), result -> {
            switch (result) {
                case Result.Ok<SortedMap<String, Long>>(SortedMap<String, Long> objects) -> judge(objects);
                case Result.Failed<SortedMap<String, Long>> failed ->
                    retry("cannot create the job, because the store "
                            + ports.store().location() + " fails: " + failed.detail());
            }
        });
    }

    private void judge(SortedMap<String, Long> objects) {
        List<StoreMarker> markers = objects.keySet().stream()
                .flatMap(name -> StoreMarker.parse(name).stream())
                .toList();
        List<StoreMarker> earlier =
                markers.stream().filter(marker -> site.isHomeOf(marker, job)).toList();
        List<String> unclaimed = notGivenUp(earlier);
        // A Kafka that was made again has another id, and nothing tells its lost job from a neighbour.
        List<String> elsewhere = notGivenUp(markers.stream()
                .filter(marker -> JournalOwners.isOf(job, marker.instance()))
                .toList());
        Runnable proceed = () -> {
            markers.stream()
                    .collect(Collectors.toMap(StoreMarker::instance, earlier::contains, (a, _) -> a, TreeMap::new))
                    .forEach((instance, abandoned) -> name(instance, abandoned, objects));
            then.run();
        };
        if (!unclaimed.isEmpty()) {
            JournalOwners.find(context, found -> ifAnswered(found, owners -> refuseUnclaimed(unclaimed, owners)));
        } else if (!elsewhere.isEmpty()) {
            refuse("the store " + ports.store().location() + " has the files of " + String.join(" and ", elsewhere)
                    + ", which ran under this name on another Kafka, so check --bootstrap. If that Kafka is lost, only a savepoint can bring the state back: start with "
                    + (origin.isEmpty() ? "--from-savepoint ID" : "a later --from-savepoint")
                    + ". To start without that job's state, add --abandon-job "
                    + String.join(" --abandon-job ", elsewhere)
                    + ", which does it no harm if it still runs");
        } else {
            isOrdered = origin.isPresent() || !earlier.isEmpty();
            ports.log()
                    .countPartitions(
                            context.topics().journal(),
                            counted -> ifAnswered(counted, count -> searchJournal(count - 1, proceed)));
        }
    }

    private void refuseUnclaimed(List<String> unclaimed, List<String> owners) {
        refuse("the store " + ports.store().location() + " has the files of " + String.join(" and ", unclaimed)
                + ", which ran under this name on this Kafka. If its journal is whole, stop all its nodes, and start with "
                + JournalOwners.optionFor(owners.isEmpty() ? unclaimed : owners)
                + " to keep its state. Otherwise only a savepoint can bring that back: stop all its nodes, delete its journal topic, and start with "
                + (origin.isEmpty()
                        ? "--from-savepoint ID. To start with no state instead"
                        : "a later --from-savepoint. To go back to the savepoint that it began from")
                + ", add --abandon-job " + String.join(" --abandon-job ", unclaimed));
    }

    private List<String> notGivenUp(List<StoreMarker> markers) {
        return markers.stream()
                .filter(marker -> !isGivenUp(marker))
                .map(StoreMarker::instance)
                .distinct()
                .toList();
    }

    /** An option can stay in a configuration for years, so the one that the lost job itself began with orders nothing. */
    private boolean isGivenUp(StoreMarker marker) {
        return site.abandonedJobs().contains(marker.instance())
                || (origin.isPresent() && !Site.beganFrom(marker, origin));
    }

    /** Strangers' records are no evidence, but a trim is. */
    private void searchJournal(int index, Runnable proceed) {
        if (index < 0) {
            proceed.run();
            return;
        }
        Partition journal = new Partition(context.topics().journal(), index);
        LogScan.Visitor<JournalRecord> visitor = new LogScan.Visitor<>() {
            @Override
            public boolean onRecord(long offset, JournalRecord record) {
                refuseUsedJournal();
                return false;
            }

            @Override
            public boolean onProgress(long nextOffset, long endOffset) {
                if (nextOffset >= endOffset) {
                    searchJournal(index - 1, proceed);
                }
                return nextOffset < endOffset;
            }

            @Override
            public void onTrimmed() {
                refuseUsedJournal();
            }
        };
        ports.log()
                .extent(
                        journal,
                        result -> ifAnswered(result, extent -> {
                            if (extent.end() == 0) {
                                searchJournal(index - 1, proceed);
                            } else {
                                LogScan.start(ports, journal, JournalRecord.FORMAT, 0, visitor);
                            }
                        }));
    }

    /** Even on an order: a worker of the earlier job may still run, and its terms have the numbers that the new job's will. */
    private void refuseUsedJournal() {
        if (isOrdered) {
            refuse("an earlier job has written to " + context.topics().journal()
                    + ". Stop all that job's nodes, and delete that topic");
            return;
        }
        refuse("an earlier job has written to " + context.topics().journal() + ". The store "
                + ports.store().location()
                + " has no trace of that job, so check --store. If that is right, stop all its nodes and delete that topic."
                + " The job then starts with no state, unless it is given --from-savepoint ID");
    }

    private <T> void ifAnswered(Result<T> result, Consumer<T> next) {
        switch (result) {
            case Result.Ok<T>(T value) -> next.accept(value);
            case Result.Failed<T> failed ->
                retry("cannot create the job, because it cannot tell who has used "
                        + context.topics().journal() + ": " + failed.detail());
        }
    }

    private void refuse(String evidence) {
        ports.witness().saw(CoverageMark.EMPTY_START_REFUSED);
        retry(Client.REFUSES + ": the control log " + context.topics().control() + " is empty, but " + evidence);
    }

    private void retry(String why) {
        onWaiting.accept(why);
        ports.loop().schedule(context.settings().failureTimeout(), this::searchStore);
    }

    private void name(String instance, boolean abandoned, SortedMap<String, Long> objects) {
        long bytes = objects.entrySet().stream()
                .filter(object -> object.getKey().startsWith(instance + "."))
                .mapToLong(Map.Entry::getValue)
                .sum();
        LOG.warn(
                "The store {} has {} bytes in files named {}.*, which this job will neither read nor delete. {}",
                ports.store().location(),
                bytes,
                instance,
                abandoned
                        ? "Their job has been given up, so you can delete them"
                        : "They belong to a job of another name or on another Kafka");
    }
}
