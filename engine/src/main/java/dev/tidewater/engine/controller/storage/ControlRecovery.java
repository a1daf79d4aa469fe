package dev.tidewater.engine.controller.storage;

import dev.tidewater.engine.controller.log.ControlEvent;
import dev.tidewater.engine.controller.log.ControlState;
import dev.tidewater.engine.controller.log.LeaderContext;
import dev.tidewater.engine.controller.log.Member;
import dev.tidewater.engine.controller.log.StopNotes;
import dev.tidewater.engine.journal.JournalRecord;
import dev.tidewater.engine.journal.LogScan;
import dev.tidewater.engine.keyspace.Term;
import dev.tidewater.engine.port.AllOf;
import dev.tidewater.engine.port.Log;
import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.port.Ports;
import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.port.Tasks;
import dev.tidewater.engine.protocol.Stop;
import dev.tidewater.engine.protocol.StoreMarker;
import dev.tidewater.engine.protocol.client.Client;
import dev.tidewater.engine.storage.checkpoint.RecoveryPoint;
import dev.tidewater.engine.storage.savepoint.SavepointId;
import java.util.Comparator;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * Starts an empty control log from the {@linkplain ControlCopies copy} in the store, on an operator's order.
 *
 * <p>The copy may be behind. What matters of later decisions is whether a range has begun under an epoch that the copy lacks, and
 * the journal shows that. So this reads the whole journal, and refuses if it has such an epoch or has been trimmed so far that it
 * could hide one. It then fences every term, and reads again, so that no worker can still act on a decision that was lost.
 * The leader closes those terms as after any crash.
 */
public final class ControlRecovery {
    private final LeaderContext context;
    private final Ports ports;
    private final String instance;
    private final Function<ControlState, Optional<String>> unfitness;
    private final Consumer<String> onWaiting;
    private final Runnable then;

    private record Found(
            Optional<ControlEvent.Restated> copy,
            Optional<StoreMarker> marker,
            Optional<SavepointId> stop,
            Set<String> objects) {}

    private ControlRecovery(
            LeaderContext context,
            String instance,
            Function<ControlState, Optional<String>> unfitness,
            Consumer<String> onWaiting,
            Runnable then) {
        this.context = context;
        this.ports = context.ports();
        this.instance = instance;
        this.unfitness = unfitness;
        this.onWaiting = onWaiting;
        this.then = then;
    }

    /**
     * Goes on at once unless the log is empty and a recovery is ordered. Otherwise it goes on once the job exists again.
     *
     * @param unfitness why this controller's code must not lead a job in some state
     */
    public static void ifOrdered(
            LeaderContext context,
            Site site,
            Function<ControlState, Optional<String>> unfitness,
            Consumer<String> onWaiting,
            Runnable then) {
        Optional<String> instance =
                site.recoveredJob().filter(job -> !site.abandonedJobs().contains(job));
        if (context.state().isCreated() || instance.isEmpty()) {
            then.run();
        } else {
            onWaiting.accept("is recovering the control log of " + instance.get());
            new ControlRecovery(context, instance.get(), unfitness, onWaiting, then).readStore();
        }
    }

    private void readStore() {
        Tasks.Task<Found> task = () -> new Found(
                ControlCopies.readLatest(ports.store(), instance),
                ports.store().list(instance + ".marker.").stream()
                        .flatMap(name -> StoreMarker.parse(name).stream())
                        .max(Comparator.comparingLong(StoreMarker::number).thenComparingLong(StoreMarker::generation)),
                StopNotes.find(ports.store(), instance),
                Set.copyOf(ports.store().list(instance + ".")));
        ports.tasks()
                .submit(
                        Tasks.Kind.UPKEEP,
                        task,
                        result -> ifAnswered(result, found -> {
                            if (found.copy().isEmpty() || found.marker().isEmpty()) {
                                refuseInstance(
                                        "the store " + ports.store().location() + " has no copy of its control log",
                                        ". Check that name and --store");
                                return;
                            }
                            ControlState copy =
                                    ControlState.recoveredFrom(found.copy().get());
                            copy.retainFallbacks(
                                    fallback -> Fallbacks.runsOf(fallback).allMatch(found.objects()::contains));
                            int stages = copy.layout().inputs().size();
                            Optional<Stop> stop = found.stop().map(id -> new Stop(id, stages, true));
                            unfitness
                                    .apply(copy)
                                    .ifPresentOrElse(
                                            this::refuse,
                                            () -> new Reading(
                                                            copy, found.marker().get(), stop)
                                                    .start());
                        }));
    }

    private <T> void ifAnswered(Result<T> result, Consumer<T> next) {
        switch (result) {
            case Result.Ok<T>(T value) -> next.accept(value);
            case Result.Failed<T> failed -> retry("cannot recover " + instance + " yet: " + failed.detail());
        }
    }

    private String wayOut() {
        return ". Only a savepoint can bring the state back: delete the journal topic, and start with --from-savepoint ID"
                + " in place of --recover-job. To start with no state instead, add --abandon-job " + instance;
    }

    /** The operator may have named the wrong one of several jobs, and the journal may be all that can save another. */
    private void refuseInstance(String why, String otherwise) {
        JournalOwners.find(
                context,
                found -> ifAnswered(found, owners -> {
                    String advice = owners.isEmpty()
                            ? otherwise
                            : ". The journal belongs to another job of this name, so keep it, and start with "
                                    + JournalOwners.optionFor(owners)
                                    + ". Take out any --abandon-job that names that job";
                    refuse(why + advice);
                }));
    }

    private void refuse(String why) {
        retry(Client.REFUSES + ": it cannot recover " + instance + ", since " + why);
    }

    private void retry(String why) {
        onWaiting.accept(why);
        ports.loop().schedule(context.settings().failureTimeout(), this::readStore);
    }

    /** One pass over the journal, a partition at a time. */
    private final class Reading implements LogScan.Visitor<JournalRecord> {
        private final ControlState copy;
        private final StoreMarker marker;
        private final Optional<Stop> stop;
        private final Map<Term, RecoveryPoint> firstRestatements = new TreeMap<>();
        private final Map<Term, Integer> unfenced = new TreeMap<>();
        private final Set<Term> fenced = new HashSet<>();
        private int partitions;
        private int index = -1;
        private Log.Extent extent = new Log.Extent(0, 0);

        Reading(ControlState copy, StoreMarker marker, Optional<Stop> stop) {
            this.stop = stop;
            this.copy = copy;
            this.marker = marker;
            copy.members()
                    .forEach(member ->
                            unfenced.put(member.term(), member.admission().journal()));
        }

        void start() {
            ports.log()
                    .describeTopic(
                            context.topics().journal(),
                            result -> ifAnswered(result, topic -> {
                                if (!topic.id().equals(copy.journalId())) {
                                    refuseInstance(
                                            "its journal is not the topic "
                                                    + context.topics().journal() + " of this Kafka",
                                            wayOut());
                                    return;
                                }
                                partitions = topic.partitions();
                                readNext();
                            }));
        }

        private Partition journal(int partition) {
            return new Partition(context.topics().journal(), partition, copy.journalId());
        }

        private void readNext() {
            if (++index == partitions) {
                conclude();
                return;
            }
            ports.log()
                    .extent(
                            journal(index),
                            result -> ifAnswered(result, found -> {
                                extent = found;
                                if (found.start() == found.end()) {
                                    onPartitionRead();
                                } else {
                                    LogScan.start(ports, journal(index), JournalRecord.FORMAT, found.start(), this);
                                }
                            }));
        }

        @Override
        public boolean onRecord(long offset, JournalRecord record) {
            if (record instanceof JournalRecord.Fence(Term term)) {
                fenced.add(term);
                unfenced.remove(term);
            } else if (record instanceof JournalRecord.Part part && !fenced.contains(part.term())) {
                if (!copy.hasEnded(part.term())) {
                    unfenced.put(part.term(), index);
                }
            } else if (record instanceof JournalRecord.Commit commit && !fenced.contains(commit.term())) {
                if (!copy.hasEnded(commit.term())) {
                    unfenced.put(commit.term(), index);
                }
                if (commit.restatement().isPresent()) {
                    firstRestatements.putIfAbsent(commit.term(), new RecoveryPoint(commit.number(), offset));
                    if (commit.restatement().get().checkpoints().stream()
                            .anyMatch(it -> it.epoch().number() >= copy.nextEpoch())) {
                        refuse("ranges have moved since its control log was last copied" + wayOut());
                        return false;
                    }
                }
            }
            return true;
        }

        @Override
        public boolean onProgress(long nextOffset, long endOffset) {
            if (nextOffset >= extent.end()) {
                onPartitionRead();
            }
            return nextOffset < extent.end();
        }

        @Override
        public void onTrimmed() {
            retry("cannot recover " + instance + " while something trims its journal");
        }

        /** No later term can have been in the part that is trimmed, if that ends before all that the copy knows of does. */
        private void onPartitionRead() {
            Optional<Member> last = copy.members().stream()
                    .filter(member -> member.admission().journal() == index)
                    .findAny();
            boolean hidesNothing = last.map(member -> firstRestatements.containsKey(member.term())
                            || extent.start() <= member.recoveryPoint().seekOffset())
                    .orElseGet(() -> extent.start()
                            <= (index < copy.journalEnds().size()
                                    ? copy.journalEnds().get(index)
                                    : 0));
            if (hidesNothing) {
                readNext();
            } else {
                refuse(journal(index) + " has been trimmed past all that the copy of its control log knows of"
                        + wayOut());
            }
        }

        private void conclude() {
            if (!unfenced.isEmpty()) {
                AllOf<Long> fences = new AllOf<>(unfenced.size(), result -> ifAnswered(result, _ -> readStore()));
                int part = 0;
                for (Map.Entry<Term, Integer> term : unfenced.entrySet()) {
                    byte[] fence = JournalRecord.FORMAT.encode(new JournalRecord.Fence(term.getKey()));
                    ports.log().append(journal(term.getValue()), fence, fences.part(part++));
                }
                return;
            }
            copy.skipNumbers();
            context.decisions().decide(copy.restate());
            context.decisions().decide(new ControlEvent.StoreMarked(marker));
            stop.ifPresent(it -> context.decisions().decide(new ControlEvent.StopChanged(it)));
            // The journal may have been trimmed past the recovery points that the copy has.
            for (Member member : copy.members()) {
                RecoveryPoint first = firstRestatements.get(member.term());
                if (first != null && first.commit() > member.recoveryPoint().commit()) {
                    context.decisions().decide(new ControlEvent.Advanced(member.term(), first));
                }
            }
            then.run();
        }
    }
}
