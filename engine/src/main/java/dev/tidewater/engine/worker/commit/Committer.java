package dev.tidewater.engine.worker.commit;

import dev.tidewater.engine.journal.FencedAppender;
import dev.tidewater.engine.journal.JournalRecord;
import dev.tidewater.engine.journal.JournalRecord.Commit;
import dev.tidewater.engine.journal.output.AbsenceProof;
import dev.tidewater.engine.journal.output.Publisher;
import dev.tidewater.engine.keyspace.Epoch;
import dev.tidewater.engine.keyspace.Term;
import dev.tidewater.engine.port.BrokerClock;
import dev.tidewater.engine.port.Loop;
import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.protocol.Admission;
import dev.tidewater.engine.protocol.MetricChanges;
import dev.tidewater.engine.protocol.Settings;
import dev.tidewater.engine.protocol.Topics;
import dev.tidewater.engine.protocol.Wait;
import dev.tidewater.engine.protocol.problem.KafkaProblem;
import dev.tidewater.engine.protocol.problem.Problem;
import dev.tidewater.engine.storage.checkpoint.RecoveryPoint;
import dev.tidewater.engine.storage.checkpoint.Restatement;
import dev.tidewater.engine.worker.metrics.LatencyLog;
import dev.tidewater.engine.worker.term.TermContext;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.LongConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Commits all of a term's ranges with one append, one commit at a time. {@link TermOutputs} publishes each commit's outputs after it. */
public final class Committer {
    /** An idle term commits every two. A journal takes longer than this to lose its leader, get one that lacks its tail, and take a fence. */
    private static final int TIMEOUTS_OF_LONG_SILENCE = 3;

    private static final int PART_OVERHEAD_BYTES = 64;

    private final TermContext context;
    private final LongConsumer onCommitLatency;
    private final LatencyLog latencies;
    private final Loop loop;
    private final Settings settings;
    private final CommitDraft draft;
    private final Collection<? extends Participant> ranges;
    private final Runnable wake;
    private final FencedAppender<JournalRecord> journal;
    private final TermOutputs outputs;
    private final Restatements restatements;
    private final CommitScheduler scheduler;
    private final CommitSizeLimit room;
    private final RecoveryPoints recoveryPoints;
    private final PublishProgress progress;

    private List<Runnable> waiters = new ArrayList<>();

    /** A reader gives up after a failure timeout, however long the commit interval is. */
    private long waitersDueNanos = Long.MAX_VALUE;

    /** When a commit is due for offsets alone. */
    private long offsetsDueNanos = Long.MAX_VALUE;

    private boolean wanted = true;
    private boolean urgent;
    private long timerNanos = Long.MAX_VALUE;
    private long turnEndBytes = Long.MAX_VALUE;
    private boolean quitting;

    private long counted;
    private long unfencedNanos = Long.MIN_VALUE;

    public Committer(
            TermContext context,
            LatencyLog latencies,
            Topics topics,
            CommitDraft draft,
            Map<Epoch, ? extends Participant> ranges,
            LongConsumer onCommitLatency,
            Runnable wake,
            Runnable reportSoon,
            Runnable onFenced) {
        this.context = context;
        this.onCommitLatency = onCommitLatency;
        this.latencies = latencies;
        this.loop = context.ports().loop();
        this.settings = context.settings();
        this.draft = draft;
        this.ranges = ranges.values();
        this.wake = wake;
        Admission admission = context.admission();
        Partition partition = new Partition(topics.journal(), admission.journal(), admission.journalId());
        this.journal = new FencedAppender<>(
                context.ports(),
                partition,
                JournalRecord.FORMAT,
                admission.startOffset(),
                record -> showsFence(record, admission.term()),
                onFenced);
        journal.findLastAfter(
                settings.failureTimeout().multipliedBy(TIMEOUTS_OF_LONG_SILENCE),
                record -> record instanceof Commit commit
                        && commit.term().equals(admission.term())
                        && commit.number() == counted);
        journal.allowParts(
                admission.term().number(),
                context.features()::level,
                piece -> new JournalRecord.Part(admission.term(), journal.address(), piece));
        this.restatements = new Restatements(context, ranges.values());
        this.recoveryPoints = new RecoveryPoints(loop, settings, new RecoveryPoint(1, admission.startOffset()));
        this.scheduler = new CommitScheduler(settings.commitInterval(), draft.feedsAStage(), loop.nanos());
        this.room = new CommitSizeLimit(settings.commitBytes());
        this.progress = new PublishProgress(
                loop,
                latencies,
                recoveryPoints,
                took -> room.onPublished(took.compareTo(settings.failureTimeout()) > 0 && isThrottled()));
        this.outputs = new TermOutputs(
                context,
                partition,
                draft,
                room,
                ranges,
                new TermOutputs.Host(this::checkFence, this::restateNow, progress::onPublished, wake, reportSoon));
    }

    /** A later term is given the journal only after this one's fence, which may lie where a lost commit did, and have been trimmed. */
    private static boolean showsFence(JournalRecord record, Term term) {
        return switch (record) {
            case Commit commit -> commit.term().compareTo(term) > 0;
            case JournalRecord.Part part -> part.term().compareTo(term) > 0;
            case JournalRecord.Fence fence -> fence.term().equals(term);
            case JournalRecord.Probe _ -> false;
        };
    }

    public TermOutputs outputs() {
        return outputs;
    }

    /** The first commit has no outputs: it is sealed before the log has learnt the brokers' time, and teaches it that. */
    public boolean hasRoom() {
        return counted > 0
                && !journal.isWaived()
                && !outputs.awaitsSetup()
                && !quitting
                && draft.bytes() < room.bytes()
                && outputs.backpressure().hasRoom();
    }

    /** Takes no more records, and runs an action once the journal says that all outputs are published. A finisher then has nothing to find out. */
    public void quit(Runnable onPublished) {
        quitting = true;
        checkFence(() -> outputs.publisher().whenPublished(() -> checkFence(onPublished)));
    }

    /** Whether commits take so long that a range which is left out of a few would stand still for seconds. */
    public boolean isSlow() {
        return progress.isSlow();
    }

    /** Lets the next range add only an equal share of a commit in its turn; or with one share, all that there is room for. */
    public void beginTurn(int shares) {
        turnEndBytes = shares == 1 ? Long.MAX_VALUE : draft.bytes() + Math.ceilDiv(room.bytes(), shares);
        outputs.backpressure().beginTurn();
    }

    public void endTurn(Epoch epoch) {
        outputs.backpressure().endTurn(epoch);
    }

    public boolean isTurnOver() {
        return draft.bytes() >= turnEndBytes;
    }

    /** The journal is lost, so from now on a commit counts as soon as it is sealed, and nothing more is processed. */
    public void waiveJournal() {
        outputs.onJournalWaived();
        journal.waive();
    }

    public boolean isJournaling() {
        return !journal.isWaived();
    }

    /** Why a range has no room, or null if it has. */
    public @Nullable Wait waitOf(Epoch epoch) {
        if (outputs.awaitsSetup()) {
            return Wait.OUTPUT_SETUP;
        }
        if (!outputs.backpressure().hasRoom() || outputs.backpressure().blocks(epoch)) {
            return Wait.OUTPUTS;
        }
        return hasRoom() ? null : Wait.COMMIT;
    }

    public void commitSoon() {
        scheduler.onAdvanced(loop.nanos());
        wanted = true;
    }

    /** Asks for a commit, but for none that is early. */
    public void commitInTime() {
        wanted = true;
    }

    /** For a range that has only passed records between stages that are no events of its own. In a wide job those never stop coming. */
    public void commitOffsets() {
        long patienceNanos = Math.min(
                outputs.budget().nanosPerEmptyCommit(),
                settings.heartbeatInterval().toNanos());
        if (patienceNanos <= scheduler.hopNanos()) {
            commitSoon();
        } else {
            offsetsDueNanos = Math.min(offsetsDueNanos, loop.nanos() + patienceNanos);
        }
    }

    public void commitNow() {
        urgent = true;
        wanted = true;
    }

    public void restateSoon() {
        restatements.want();
        wanted = true;
        wake.run();
    }

    /** A release does not wait for the commit interval, since another range's events are waiting for it. */
    public void restateNow() {
        urgent = true;
        restateSoon();
    }

    /** Runs an action when the commit that is now a draft counts, which also shows that the term is not yet fenced. */
    public void afterNextCommit(Runnable action) {
        if (waiters.isEmpty()) {
            waitersDueNanos = loop.nanos() + settings.heartbeatInterval().toNanos();
        }
        waiters.add(action);
        wanted = true;
    }

    /** When the last commit that counts was sealed, which was before any fence. */
    public long unfencedNanos() {
        return unfencedNanos;
    }

    /** As {@link #afterNextCommit}, for a caller that is not in a step. */
    public void checkFence(Runnable onPassed) {
        afterNextCommit(onPassed);
        wake.run();
    }

    /** As {@link TermOutputs#whenPublished}, for the commit in flight too. */
    public void whenSealedIsPublished(Runnable action) {
        if (journal.isBusy()) {
            // It waits for a commit that is made anyway.
            waiters.add(() -> outputs.whenPublished(action));
        } else {
            outputs.whenPublished(action);
        }
    }

    /** @param beforeSealing may add to the draft */
    public void sealIfDue(CommitScheduler.Intake intake, Runnable beforeSealing) {
        long now = loop.nanos();
        wanted |= offsetsDueNanos <= now;
        if (journal.isBusy() || !(wanted || restatements.isOverdue(now))) {
            return;
        }
        long dueNanos = Math.min(waitersDueNanos, scheduler.dueNanos(intake, context.counters().events));
        if (dueNanos <= now || urgent || draft.bytes() >= settings.commitBytes()) {
            beforeSealing.run();
            seal(now);
        } else if (dueNanos < timerNanos) {
            timerNanos = dueNanos;
            loop.schedule(dueNanos - now, () -> {
                if (timerNanos == dueNanos) {
                    timerNanos = Long.MAX_VALUE;
                    wake.run();
                }
            });
        }
    }

    public long roundNanos() {
        return scheduler.roundNanos();
    }

    public long hopNanos() {
        return scheduler.hopNanos();
    }

    /**
     * A time of day that has surely passed. An idle watermark can never be taken back, so it goes by the lower of this
     * machine's clock and the brokers', which only a commit can tell, and allows for how roughly they are known.
     *
     * @param lowestMillis the lowest of those clocks
     */
    public long earliestMillis(long lowestMillis) {
        return counted == 0 ? 0 : Math.max(0, lowestMillis - BrokerClock.TOLERANCE_MILLIS);
    }

    /** The number of the last commit that counts. */
    public long counted() {
        return counted;
    }

    /** The last one that counts. */
    public Restatement restatement() {
        return restatements.counted();
    }

    public RecoveryPoint recoveryPoint() {
        return recoveryPoints.current();
    }

    /** How long the oldest commit that counts has had outputs to publish. */
    public long unpublishedNanos() {
        return progress.unpublishedNanos();
    }

    /** How long the commit in flight has taken. */
    public long commitStalledNanos() {
        return journal.stalledNanos();
    }

    /** The same, or how long the successors of a release have waited for a partition that takes nothing from this term. */
    public long stalledNanos() {
        return Math.max(journal.stalledNanos(), outputs.stalledNanos());
    }

    /** None while the journal is stuck too, since then that is the worker's trouble. */
    public List<Partition> stuckOutputs() {
        Duration limit = settings.failureTimeout().dividedBy(2);
        return journal.stalledNanos() > limit.toNanos()
                ? List.of()
                : outputs.publisher().stuckOutputs(limit);
    }

    /** A quota delays appends and never fails them, so it does not explain those that fail. */
    public boolean isThrottled() {
        return context.ports().log().throttling().isPresent()
                && journal.problem().isEmpty();
    }

    /** Long enough to make a commit and publish its outputs, going by the last few. */
    public long timeoutMillis() {
        return progress.timeoutMillis(Duration.ofNanos(journal.stalledNanos()).toMillis());
    }

    public List<Problem> problems() {
        Optional<Problem> throttling = context.ports()
                .log()
                .throttling()
                .map(why -> KafkaProblem.KAFKA_THROTTLED.of(
                        context.admission().info().id(), "is throttled by Kafka: " + why));
        return Stream.of(throttling.stream(), journal.problem().stream(), outputs.problems())
                .flatMap(problems -> problems)
                .toList();
    }

    private Commit sealDraft(RecoveryPoint here, long now) {
        List<JournalRecord.Section> sections = new ArrayList<>();
        for (Participant range : ranges) {
            range.seal(here.commit(), here.seekOffset()).ifPresent(sections::add);
            if (range.sealRelease()) {
                outputs.onReleaseSealed(range, here.commit());
            }
        }
        List<JournalRecord.OutputBatch> batches = draft.seal();
        if (outputs.onSealed(batches)) {
            restatements.want();
        }
        NoteRoom notes = new NoteRoom();
        Optional<Restatement> restated = restatements.sealIfDue(now, notes);
        sections.replaceAll(notes::fit);
        Publisher publisher = outputs.publisher();
        return new Commit(
                context.admission().term(),
                here.commit(),
                publisher.publishedThrough(),
                restated,
                sections,
                batches,
                publisher.silentOutputs(),
                restated.isPresent() ? draft.outputEnds() : List.of(),
                publisher.receipts().takeForCommit(restated.isPresent()),
                journal.address(),
                publisher.copies().takeForCommit(restated.isPresent()),
                restated.flatMap(_ -> outputs.takeNotes(here.commit())));
    }

    private void seal(long now) {
        RecoveryPoint here = new RecoveryPoint(draft.number(), journal.expectedOffset());
        Commit commit = sealDraft(here, now);
        latencies.sampler().onSealed();
        MetricChanges metrics = context.counters().draftMetrics.take();
        List<Runnable> waiting = waiters;
        waiters = new ArrayList<>();
        waitersDueNanos = Long.MAX_VALUE;
        offsetsDueNanos = Long.MAX_VALUE;
        wanted = false;
        urgent = false;
        timerNanos = Long.MAX_VALUE;
        scheduler.onSealed(
                now,
                context.counters().events,
                commit.outputs().size() * outputs.budget().nanosPerBatch());

        Optional<Commit> carrying = carryIfDue(commit);
        Commit written = carrying.orElse(commit);
        byte[] record = JournalRecord.FORMAT.encodeAt(context.features().level(), written, payloadBytes(written));
        recoveryPoints.onSealed(record.length);
        context.counters().journalBytes += record.length;
        AbsenceProof sent = AbsenceProof.now(context.ports());
        journal.append(record, offset -> {
            long latencyNanos = loop.nanos() - now;
            scheduler.onCounted(latencyNanos);
            room.onCounted(latencyNanos, context.ports().log().throttling().isPresent());
            onCommitLatency.accept(latencyNanos);
            latencies.waited(LatencyLog.Stage.COMMIT, latencyNanos);
            latencies.sampler().onCounted(latencyNanos);
            outputs.publisher().wasUnfencedAt(sent);
            unfencedNanos = now;
            carrying.ifPresent(_ -> recoveryPoints.advanceTo(here));
            progress.onCounted(here, commit.restatement().isPresent(), now);
            counted = commit.number();
            context.counters().commits++;
            context.counters().committedMetrics.add(metrics);
            commit.restatement().ifPresent(restatements::onCounted);
            outputs.onCounted(commit);
            waiting.forEach(Runnable::run);
            wake.run();
        });
        wake.run();
    }

    private Optional<Commit> carryIfDue(Commit commit) {
        if (commit.restatement().isEmpty()
                || !recoveryPoints.isCarryDue(outputs.publisher().backlogBytes())) {
            return Optional.empty();
        }
        // A backlog that never fits has stopped processing, so the journal hardly grows.
        return Optional.of(outputs.carryIn(commit)).filter(it -> payloadBytes(it) <= RecoveryPoints.MAX_CARRIED_BYTES);
    }

    private static int payloadBytes(Commit commit) {
        int bytes = 0;
        for (JournalRecord.Section section : commit.sections()) {
            bytes += PART_OVERHEAD_BYTES + section.groups().length;
        }
        for (JournalRecord.OutputBatch batch : commit.outputs()) {
            bytes += PART_OVERHEAD_BYTES + batch.records().length;
        }
        return bytes;
    }
}
