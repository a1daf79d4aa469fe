package dev.tidewater.engine.worker.commit;

import dev.tidewater.engine.journal.FencedAppender;
import dev.tidewater.engine.journal.JournalRecord;
import dev.tidewater.engine.journal.JournalRecord.Commit;
import dev.tidewater.engine.journal.output.AbsenceProof;
import dev.tidewater.engine.journal.output.DuplicateMonitor;
import dev.tidewater.engine.journal.output.OutputWatch;
import dev.tidewater.engine.journal.output.Publisher;
import dev.tidewater.engine.keyspace.Term;
import dev.tidewater.engine.port.BrokerClock;
import dev.tidewater.engine.port.CoverageMark;
import dev.tidewater.engine.port.LateCopy;
import dev.tidewater.engine.port.Log;
import dev.tidewater.engine.port.Loop;
import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.port.Patience;
import dev.tidewater.engine.port.Receipt;
import dev.tidewater.engine.protocol.Admission;
import dev.tidewater.engine.protocol.JobTopology;
import dev.tidewater.engine.protocol.OutputDoubt;
import dev.tidewater.engine.protocol.Resumption;
import dev.tidewater.engine.protocol.Settings;
import dev.tidewater.engine.protocol.Topics;
import dev.tidewater.engine.protocol.Wait;
import dev.tidewater.engine.protocol.problem.KafkaProblem;
import dev.tidewater.engine.protocol.problem.Problem;
import dev.tidewater.engine.storage.checkpoint.Checkpoint;
import dev.tidewater.engine.storage.checkpoint.RecoveryPoint;
import dev.tidewater.engine.storage.checkpoint.Restatement;
import dev.tidewater.engine.worker.metrics.LatencyLog;
import dev.tidewater.engine.worker.migration.TermContext;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** Commits all of a term's ranges with one append, one commit at a time, and publishes each commit's outputs after it. */
public final class Committer {
    /** An idle term commits every two. A journal takes longer than this to lose its leader, get one that lacks its tail, and take a fence. */
    private static final int TIMEOUTS_OF_LONG_SILENCE = 3;

    /** Processing waits when this many full commits' worth of outputs are unpublished. */
    private static final int MOST_UNPUBLISHED_COMMITS = 4;

    private static final int TIMEOUTS_PER_OUTPUT_SURVEY = 10;
    private static final int TIMEOUTS_PER_RECEIPT_SURVEY = 5;
    private static final int PART_OVERHEAD_BYTES = 64;
    private static final long MAX_TIMEOUT_MILLIS = 120_000;

    /** Behind a blocked output, the oldest commits beyond this many are given up on as measurements. */
    private static final int MOST_AWAITED_COMMITS = 1_024;

    /** What one append has room for, besides a restatement. */
    private static final int MOST_PAYLOAD_BYTES = Log.MAX_APPEND_BYTES - (2 << 20);

    /** A commit that counts, and whose outputs, or earlier ones, are not all published. */
    private record Awaited(RecoveryPoint place, boolean restates, long sealedNanos, long countedNanos) {}

    private final TermContext facilities;
    private final LatencyLog pulse;
    private final Loop loop;
    private final Settings settings;
    private final CommitDraft draft;
    private final Collection<? extends Participant> ranges;
    private final Runnable wake;
    private final FencedAppender<JournalRecord> journal;
    private final OutputWatch outputs;
    private final Publisher publisher;
    private final CommitScheduler cadence;
    private final CommitSizeLimit room;
    private final RecoveryPoints recoveryPoints;
    private final Patience patience = new Patience(MAX_TIMEOUT_MILLIS);

    private final Deque<Awaited> awaited = new ArrayDeque<>();
    private final Deque<Long> releasedNanos = new ArrayDeque<>();
    private List<Runnable> waiters = new ArrayList<>();

    /** A reader gives up after a failure timeout, however long the commit interval is. */
    private long waitersDueNanos = Long.MAX_VALUE;

    private boolean wanted = true;
    private boolean urgent;
    private boolean mustRestate;
    private long timerNanos = Long.MAX_VALUE;
    private long restatedNanos;
    private long publishedNanos;
    private long turnEndBytes = Long.MAX_VALUE;
    private boolean slow;
    private boolean misplacesKeys;
    private boolean lacksAFloor;
    private boolean quitting;

    private long counted;
    private long unfencedNanos = Long.MIN_VALUE;
    private Restatement restatement = Restatement.NONE;

    public Committer(
            TermContext facilities,
            LatencyLog pulse,
            Topics topics,
            CommitDraft draft,
            Collection<? extends Participant> ranges,
            Runnable wake,
            Runnable onFenced) {
        this.facilities = facilities;
        this.pulse = pulse;
        this.loop = facilities.ports().loop();
        this.settings = facilities.settings();
        this.draft = draft;
        this.ranges = ranges;
        this.wake = wake;
        Admission admission = facilities.admission();
        Partition partition = new Partition(topics.journal(), admission.journal(), admission.journalId());
        this.journal = new FencedAppender<>(
                facilities.ports(),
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
        this.outputs = OutputWatch.start(
                facilities.ports(),
                draft.writtenTopics(),
                settings.failureTimeout().multipliedBy(TIMEOUTS_PER_OUTPUT_SURVEY),
                wake);
        this.publisher = Publisher.ofOwnTerm(
                facilities.ports(), partition, admission.producerId(), outputs, this::checkFence, this::onProgress);
        publisher.receipts().watch(settings.failureTimeout().multipliedBy(TIMEOUTS_PER_RECEIPT_SURVEY));
        new DuplicateMonitor(facilities.ports(), publisher.copies())
                .start(settings.failureTimeout().multipliedBy(TIMEOUTS_PER_RECEIPT_SURVEY));
        this.recoveryPoints = new RecoveryPoints(loop, settings, new RecoveryPoint(1, admission.startOffset()));
        this.cadence = new CommitScheduler(settings.commitInterval(), loop.nanos());
        this.restatedNanos = loop.nanos();
        this.publishedNanos = loop.nanos();
        this.room = new CommitSizeLimit(settings.commitBytes());
    }

    /** A later term is given the journal only after this one's fence, which may lie where a lost commit did, and have been trimmed. */
    private static boolean showsFence(JournalRecord record, Term term) {
        return record instanceof Commit commit
                ? commit.term().compareTo(term) > 0
                : record.equals(new JournalRecord.Fence(term));
    }

    /** The first commit has no outputs: it is sealed before the log has learnt the brokers' time, and teaches it that. */
    public boolean hasRoom() {
        return counted > 0
                && !journal.isWaived()
                && !awaitsOutputSetup()
                && !quitting
                && draft.bytes() < room.bytes()
                && publisher.backlogBytes() < (long) MOST_UNPUBLISHED_COMMITS * room.bytes();
    }

    private boolean awaitsOutputSetup() {
        return !outputs.isReady() || misplacesKeys || lacksAFloor;
    }

    public void onLayout(JobTopology layout) {
        misplacesKeys = draft.misplacesKeysIn(layout);
    }

    /** Takes no more records, and runs an action once the journal says that all outputs are published. A finisher then has nothing to find out. */
    public void quit(Runnable onPublished) {
        quitting = true;
        checkFence(() -> whenPublished(() -> checkFence(onPublished)));
    }

    /** Whether commits take so long that a range which is left out of a few would stand still for seconds. */
    public boolean isSlow() {
        return slow;
    }

    /** Lets the next range add only an equal share of a commit in its turn; or with one share, all that there is room for. */
    public void beginTurn(int shares) {
        turnEndBytes = shares == 1 ? Long.MAX_VALUE : draft.bytes() + Math.ceilDiv(room.bytes(), shares);
    }

    public boolean isTurnOver() {
        return draft.bytes() >= turnEndBytes;
    }

    /** The journal is lost, so from now on a commit counts as soon as it is sealed, and nothing more is processed. */
    public void waiveJournal() {
        publisher.onJournalWaived();
        journal.waive();
    }

    public boolean isJournaling() {
        return !journal.isWaived();
    }

    /** Only once the journal is waived. Otherwise the term is fenced, and its finisher resumes the output. */
    public void resume(Resumption resumption) {
        publisher.resume(resumption);
    }

    /** Why there is no room, or why what has been processed does not count yet. */
    public Optional<Wait> waitsFor() {
        if (awaitsOutputSetup()) {
            return Optional.of(Wait.OUTPUT_SETUP);
        }
        if (publisher.backlogBytes()
                >= (long) MOST_UNPUBLISHED_COMMITS * Math.max(room.bytes(), settings.commitBytes())) {
            return Optional.of(Wait.OUTPUTS);
        }
        return journal.stalledNanos() > settings.heartbeatInterval().toNanos()
                ? Optional.of(Wait.COMMIT)
                : Optional.empty();
    }

    public void commitSoon() {
        cadence.onAdvanced(loop.nanos());
        wanted = true;
    }

    public void commitNow() {
        urgent = true;
        wanted = true;
    }

    public void restateSoon() {
        mustRestate = true;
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

    /** Runs an action once the outputs of all commits that count by now are in their topics. */
    public void whenPublished(Runnable action) {
        publisher.whenPublished(action);
    }

    /** The same for the commit in flight too. */
    public void whenSealedIsPublished(Runnable action) {
        if (journal.isBusy()) {
            // It waits for a commit that is made anyway.
            waiters.add(() -> whenPublished(action));
        } else {
            whenPublished(action);
        }
    }

    /** @param beforeSealing may add to the draft */
    public void sealIfDue(CommitScheduler.Intake intake, Runnable beforeSealing) {
        long now = loop.nanos();
        // Even an idle term commits now and then, which is how it would find that it cannot.
        boolean overdue = now - restatedNanos >= 2 * settings.failureTimeout().toNanos();
        // Without a floor, a finisher could not tell that the record was never written, and would need an operator.
        if (lacksAFloor != draft.lacksAFloor()) {
            lacksAFloor = !lacksAFloor;
            wake.run();
        }
        if (lacksAFloor || journal.isBusy() || !(wanted || overdue)) {
            return;
        }
        long dueNanos = Math.min(waitersDueNanos, cadence.dueNanos(intake, facilities.tally().events));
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
        return cadence.roundNanos();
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
        return restatement;
    }

    public RecoveryPoint recoveryPoint() {
        return recoveryPoints.current();
    }

    /** How long the commit in flight has taken, or a release has waited with no commit's outputs being finished. */
    public long stalledNanos() {
        return Math.max(
                journal.stalledNanos(),
                releasedNanos.isEmpty() ? 0 : loop.nanos() - Math.max(releasedNanos.getFirst(), publishedNanos));
    }

    /** None while the journal is stuck too, since then that is the worker's trouble. */
    public List<Partition> stuckOutputs() {
        Duration limit = settings.failureTimeout().dividedBy(2);
        return journal.stalledNanos() > limit.toNanos() ? List.of() : publisher.stuckOutputs(limit);
    }

    public boolean isAnyOutputRefused() {
        return publisher.isAnyOutputRefused();
    }

    /** A quota delays appends and never fails them, so it does not explain those that fail. */
    public boolean isThrottled() {
        return facilities.ports().log().throttling().isPresent()
                && journal.problem().isEmpty();
    }

    /** Long enough to make a commit and publish its outputs, going by the last few. */
    public long timeoutMillis() {
        return patience.timeoutMillis(Duration.ofNanos(journal.stalledNanos()).toMillis());
    }

    public List<Problem> problems() {
        Optional<Problem> throttling = facilities
                .ports()
                .log()
                .throttling()
                .map(why -> KafkaProblem.KAFKA_THROTTLED.of(
                        facilities.admission().info().id(), "is throttled by Kafka: " + why));
        return Stream.of(
                        throttling.stream(),
                        journal.problem().stream(),
                        outputs.problems(lacksAFloor),
                        publisher.problem().stream())
                .flatMap(problems -> problems)
                .toList();
    }

    public List<OutputDoubt> doubts() {
        return publisher.doubts();
    }

    public List<Receipt> unjournaledReceipts() {
        return journal.isWaived() ? publisher.receipts().all() : List.of();
    }

    public List<Receipt> lostOutputs() {
        return publisher.receipts().lost();
    }

    public List<LateCopy> lateCopies() {
        return publisher.copies().copies();
    }

    public List<LateCopy.Repeat> repeats() {
        return publisher.copies().repeats();
    }

    private void seal(long now) {
        RecoveryPoint here = new RecoveryPoint(draft.number(), journal.expectedOffset());
        List<JournalRecord.Section> sections = new ArrayList<>();
        List<Participant> released = new ArrayList<>();
        for (Participant range : ranges) {
            range.seal(here.commit(), here.seekOffset()).ifPresent(sections::add);
            if (range.sealRelease()) {
                released.add(range);
            }
        }
        NoteRoom notes = new NoteRoom();
        Optional<Restatement> restated = restateIfDue(now, notes);
        sections.replaceAll(notes::fit);
        List<JournalRecord.OutputBatch> batches = draft.seal();
        Commit commit = new Commit(
                facilities.admission().term(),
                here.commit(),
                publisher.publishedThrough(),
                restated,
                sections,
                batches,
                publisher.silentOutputs(),
                restated.isPresent() ? draft.outputEnds() : List.of(),
                publisher.receipts().takeForCommit(restated.isPresent()),
                journal.address(),
                publisher.copies().takeForCommit(restated.isPresent()));
        pulse.sampler().onSealed();
        List<Runnable> waiting = waiters;
        waiters = new ArrayList<>();
        waitersDueNanos = Long.MAX_VALUE;
        wanted = false;
        urgent = false;
        timerNanos = Long.MAX_VALUE;
        cadence.onSealed(now, facilities.tally().events);

        Optional<Commit> carrying = carryIfDue(commit);
        Commit written = carrying.orElse(commit);
        byte[] record = JournalRecord.FORMAT.encodeAt(facilities.features().level(), written, payloadBytes(written));
        recoveryPoints.onSealed(record.length);
        facilities.tally().journalBytes += record.length;
        AbsenceProof sent = AbsenceProof.now(facilities.ports());
        journal.append(record, offset -> {
            long latencyNanos = loop.nanos() - now;
            cadence.onCounted(latencyNanos);
            room.onCounted(latencyNanos, facilities.ports().log().throttling().isPresent());
            facilities.pacer().onCommit(latencyNanos);
            pulse.waited(LatencyLog.Stage.COMMIT, latencyNanos);
            pulse.sampler().onCounted(latencyNanos);
            publisher.wasUnfencedAt(sent);
            unfencedNanos = now;
            carrying.ifPresent(_ -> recoveryPoints.advanceTo(here));
            await(new Awaited(here, commit.restatement().isPresent(), now, loop.nanos()));
            onCounted(commit, released);
            waiting.forEach(Runnable::run);
            wake.run();
        });
        wake.run();
    }

    /** The same commit with all unpublished outputs before its own, so that a finisher needs no earlier one. */
    private Optional<Commit> carryIfDue(Commit commit) {
        if (commit.restatement().isEmpty() || !recoveryPoints.isCarryDue(publisher.backlogBytes())) {
            return Optional.empty();
        }
        List<JournalRecord.OutputBatch> all = new ArrayList<>(publisher.unpublishedOutputs());
        all.addAll(commit.outputs());
        Commit carrying = new Commit(
                commit.term(),
                commit.number(),
                commit.number() - 1,
                commit.restatement(),
                commit.sections(),
                all,
                commit.silentOutputs(),
                commit.outputEnds(),
                commit.receipts(),
                commit.address(),
                commit.lateCopies());
        // A backlog that never fits has stopped processing, so the journal hardly grows.
        return Optional.of(carrying).filter(it -> payloadBytes(it) <= MOST_PAYLOAD_BYTES);
    }

    private void await(Awaited commit) {
        if (awaited.size() == MOST_AWAITED_COMMITS) {
            awaited.removeFirst();
            pulse.sampler().onPublished();
        }
        awaited.add(commit);
    }

    private void onProgress() {
        while (!awaited.isEmpty() && awaited.getFirst().place().commit() <= publisher.publishedThrough()) {
            onPublished(awaited.removeFirst());
        }
        wake.run();
    }

    private void onPublished(Awaited commit) {
        publishedNanos = loop.nanos();
        pulse.waited(LatencyLog.Stage.PUBLISH, publishedNanos - commit.countedNanos());
        pulse.sampler().onPublished();
        if (commit.restates()) {
            recoveryPoints.advanceTo(commit.place());
        }
        Duration took = Duration.ofNanos(publishedNanos - commit.sealedNanos());
        patience.waited(took.toMillis());
        slow = took.compareTo(CommitSizeLimit.SLOW_COMMIT) > 0;
        room.onPublished(took.compareTo(settings.failureTimeout()) > 0 && isThrottled());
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

    private Optional<Restatement> restateIfDue(long now, NoteRoom notes) {
        if (!mustRestate && now - restatedNanos < settings.failureTimeout().toNanos() / 2) {
            return Optional.empty();
        }
        mustRestate = false;
        restatedNanos = now;
        List<Checkpoint> checkpoints =
                ranges.stream().flatMap(range -> range.restate().stream()).toList();
        Restatement next = notes.restate(checkpoints, facilities.shelf().settledBelow());
        // A failover needs these runs until a later restatement counts. If the store loses one, this disk has the last
        // copy.
        runsOf(next).forEach(facilities.shelf()::hold);
        return Optional.of(next);
    }

    private static Stream<String> runsOf(Restatement restatement) {
        return restatement.checkpoints().stream()
                .flatMap(checkpoint -> checkpoint.layers().stream())
                .map(layer -> layer.run().name());
    }

    private void onCounted(Commit commit, List<Participant> released) {
        counted = commit.number();
        facilities.tally().commits++;
        publisher.add(commit);
        commit.restatement().ifPresent(restated -> {
            runsOf(restatement).forEach(facilities.shelf()::release);
            restatement = restated;
            if (!released.isEmpty() && publisher.backlogBytes() > 0) {
                facilities.ports().witness().saw(CoverageMark.RELEASE_WAITED_FOR_OUTPUTS);
            }
            for (Participant range : released) {
                releasedNanos.add(loop.nanos());
                // A successor that began any sooner could publish a key's newer results ahead of these.
                publisher.whenPublished(() -> {
                    releasedNanos.removeFirst();
                    range.close();
                });
            }
        });
    }
}
