package dev.tidewater.engine.controller.log;

import dev.tidewater.engine.keyspace.Epoch;
import dev.tidewater.engine.keyspace.Range;
import dev.tidewater.engine.keyspace.Term;
import dev.tidewater.engine.port.Address;
import dev.tidewater.engine.port.TopicId;
import dev.tidewater.engine.protocol.Admission;
import dev.tidewater.engine.protocol.AppliedRemedy;
import dev.tidewater.engine.protocol.CallSite;
import dev.tidewater.engine.protocol.HungCall;
import dev.tidewater.engine.protocol.InputState;
import dev.tidewater.engine.protocol.JobStatus.Role;
import dev.tidewater.engine.protocol.JobTopology;
import dev.tidewater.engine.protocol.PastPlan;
import dev.tidewater.engine.protocol.Stop;
import dev.tidewater.engine.protocol.StoreMarker;
import dev.tidewater.engine.storage.checkpoint.Checkpoint;
import dev.tidewater.engine.storage.checkpoint.RecoveryPoint;
import dev.tidewater.engine.storage.savepoint.SavepointId;
import dev.tidewater.engine.storage.schema.Code;
import dev.tidewater.engine.storage.schema.CodecExample;
import dev.tidewater.engine.storage.schema.Lookups;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** What the control log says: the same on every controller that has read as far. */
public final class ControlState {
    /** Owns the closed epochs that a job starts from. */
    private static final Term NOBODY = new Term(0);

    private static final int PLANS_KEPT = 50;
    private static final int SKIPPED_NUMBERS = 1_000_000;

    // Terms and epochs begin in the order of their numbers, so these two are sorted.
    private final Map<Term, Member> members = new LinkedHashMap<>();
    private final MemberIndex<String> byId = new MemberIndex<>(Member::id);
    private final MemberIndex<Address> byAddress = new MemberIndex<>(Member::address);
    private final MemberIndex<String> byBuild =
            new MemberIndex<>(member -> member.code().build());
    private final BitSet journalsOfMembers = new BitSet();
    private final LastRanges lastRanges = new LastRanges();
    private final Map<Epoch, EpochState> epochStates = new LinkedHashMap<>();
    private final Map<Epoch, Checkpoint> fallbacks = new LinkedHashMap<>();
    private final SchemaIndex schemas = new SchemaIndex();
    private final Map<Integer, Set<Epoch>> byPartition = new HashMap<>();
    private final Map<Term, Set<Epoch>> byOwner = new HashMap<>();
    private final List<Long> journalEnds = new ArrayList<>();
    private final List<PastPlan> history = new ArrayList<>();
    private final List<LoggedSavepoint> savings = new ArrayList<>();
    private final List<HungCall> hungCalls = new ArrayList<>();
    private SchemaHistory provenance = SchemaHistory.NONE;
    private LoggedRemedies remedies = LoggedRemedies.NONE;
    private LoggedTails tails = new LoggedTails();
    private LoggedGraph graph = LoggedGraph.UNCHANGED;
    private LoggedOutputs outputs = new LoggedOutputs();
    private final LateCopies repeats = new LateCopies();
    private long version;
    private long rosterChanges;
    private Optional<JobTopology> layout = Optional.empty();
    private ControlEvent.Plan plan = new ControlEvent.Plan(0, "no plan yet", 0, 0, 0, 0, Optional.empty());
    private Optional<StoreMarker> storeMarker = Optional.empty();
    private Optional<Stop> stop = Optional.empty();
    private Optional<String> chosenInstance = Optional.empty();
    private TopicId journalId = TopicId.UNKNOWN;
    private long nextTerm = 1;
    private long nextEpoch = 1;
    private int requiredLevel;

    void apply(ControlEvent event) {
        version++;
        switch (event) {
            case ControlEvent.Created created -> create(created);
            case ControlEvent.Restored restored -> {
                layout = Optional.of(restored.layout());
                setProvenance(restored.provenance());
                restored.starts().forEach(this::startFrom);
            }
            case ControlEvent.GraphDraining(Optional<LoggedGraph.Drain> drain) -> graph = graph.with(drain);
            case ControlEvent.GraphChanged changed -> changeGraph(changed);
            case ControlEvent.OutputAdded(JobTopology.Topic topic) -> layout = Optional.of(layout().with(topic));
            case ControlEvent.OutputChanged(JobTopology.Topic topic) -> {
                rosterChanges++;
                layout = Optional.of(layout().withChanged(topic));
            }
            case ControlEvent.FeatureLevelRequired(int level) -> requiredLevel = level;
            case ControlEvent.FeatureLevelRaised(int level) -> layout = Optional.of(layout().atFeatureLevel(level));
            case ControlEvent.InputEnded _ -> layout = Optional.of(layout().ended());
            case ControlEvent.InstanceChosen(String instance) -> chosenInstance = Optional.of(instance);
            case ControlEvent.StoreMarked(StoreMarker marker) -> storeMarker = Optional.of(marker);
            case ControlEvent.JournalChosen(TopicId topic) -> {
                journalId = topic;
                journalEnds.clear();
            }
            case ControlEvent.InputChanged(int stage, InputState input) ->
                layout = Optional.of(layout().with(stage, input));
            case ControlEvent.OfSavepoint step -> {
                LoggedSavepoint.apply(step, savings);
                stop = stop.filter(it -> !savings.getLast().undoes(it));
            }
            case ControlEvent.OfTails step -> tails.apply(step);
            case ControlEvent.OfOutputs step -> outputs.apply(step);
            case ControlEvent.OfRepeats step -> repeats.apply(step);
            case ControlEvent.StopChanged(Stop next) -> stop = Optional.of(next);
            case ControlEvent.Admitted(Admission admission, Code code, long timeoutMillis) -> {
                add(new Member(
                        admission,
                        code,
                        Role.SPARE,
                        new RecoveryPoint(1, admission.startOffset()),
                        List.of(),
                        timeoutMillis,
                        false));
                nextTerm = admission.term().number() + 1;
                includeJournal(admission.journal());
                layout.ifPresent(present -> outputs.scopes().onAdmitted(admission.term(), present));
            }
            case ControlEvent.CodeRestated(Term term, Code code) -> restateCode(member(term), code);
            case ControlEvent.ProbesPassed(int journal, long offset) -> {
                includeJournal(journal);
                journalEnds.set(journal, offset);
            }
            case ControlEvent.Planned planned -> {
                plan = planned.plan();
                for (Term term : planned.activated()) {
                    setRole(term, Role.ACTIVE);
                    setProvenance(provenance.with(member(term).code()));
                }
                planned.released().forEach(term -> setRole(term, Role.LEAVING));
                planned.drained().forEach(term -> members.put(term, member(term).asDrained()));
                move(planned.moves());
                layout.ifPresent(present -> outputs.scopes().onPlanned(planned.moves(), present));
            }
            case ControlEvent.Adopted(Epoch epoch, List<Long> journals) -> {
                put(epochState(epoch).asAdopted(journals));
                dropNeedlessFallbacksAround(epoch);
            }
            case ControlEvent.Closed(Checkpoint closing) -> {
                put(epochState(closing.epoch()).closedAt(closing));
                dropNeedlessFallbacksAround(closing.epoch());
            }
            case ControlEvent.FallbackMoved(Checkpoint fallback) -> fallbacks.put(fallback.epoch(), fallback);
            case ControlEvent.TermEnded(Term term, long fenceOffset) -> {
                journalEnds.set(member(term).admission().journal(), fenceOffset);
                lastRanges.onTermEnded(member(term).id(), epochStatesOf(term), this::isGivenAway, this::isArriving);
                remove(member(term));
                tails.onTermEnded(term);
                outputs.onTermEnded(term);
            }
            case ControlEvent.Retired(Epoch epoch) -> remove(epochState(epoch));
            case ControlEvent.Advanced(Term term, RecoveryPoint point) ->
                members.put(term, member(term).advancedTo(point));
            case ControlEvent.OutputResumed resumed
            when hasEnded(resumed.term()) -> outputs.onResumed(resumed.term(), resumed.resumption());
            case ControlEvent.OutputResumed resumed -> {
                rosterChanges++;
                members.put(resumed.term(), member(resumed.term()).with(resumed.resumption()));
            }
            case ControlEvent.Concluded(PastPlan past) -> {
                history.add(past);
                history.subList(0, Math.max(0, history.size() - PLANS_KEPT)).clear();
            }
            case ControlEvent.RemedyApplied(AppliedRemedy applied) -> remedies = remedies.with(applied);
            case ControlEvent.RemedySpent(long nonce) -> remedies = remedies.withSpent(nonce);
            case ControlEvent.CallHung(HungCall call) -> hungCalls.add(call);
            case ControlEvent.HangCleared(CallSite site, boolean retried) -> clearHang(site, retried);
            case ControlEvent.Restated restated -> restore(restated);
        }
    }

    private void dropNeedlessFallbacksAround(Epoch epoch) {
        Stream.concat(Stream.of(epoch), epochState(epoch).predecessors().stream())
                .filter(it -> findEpochState(it)
                        .filter(epochState -> !epochState.isClosed() || needsTheJournal(epochState))
                        .isEmpty())
                .forEach(fallbacks::remove);
    }

    private void includeJournal(int journal) {
        while (journalEnds.size() <= journal) {
            journalEnds.add(0L);
        }
    }

    private void clearHang(CallSite site, boolean retried) {
        List<HungCall> remainder = hungCalls.stream()
                .filter(call -> retried && call.site().equals(site))
                .flatMap(call -> call.remainder().stream())
                .distinct()
                .toList();
        hungCalls.removeIf(call -> call.site().equals(site));
        hungCalls.addAll(remainder);
    }

    /** A state of its own, which no log is behind yet. */
    public static ControlState recoveredFrom(ControlEvent.Restated copy) {
        ControlState state = new ControlState();
        state.restore(copy);
        state.outputs.scopes().forgetScopes();
        return state;
    }

    /** For a recovered state. A copy is not made again when a fallback moves, so the runs of those that it has may have been collected. */
    public void retainFallbacks(Predicate<Checkpoint> isWhole) {
        fallbacks.values().removeIf(isWhole.negate());
    }

    /** For a recovered state. Decisions that were lost may have used the next numbers. */
    public void skipNumbers() {
        version += SKIPPED_NUMBERS;
        nextTerm += SKIPPED_NUMBERS;
        nextEpoch += SKIPPED_NUMBERS;
    }

    public ControlEvent.Restated restate() {
        return new ControlEvent.Restated(
                version + 1,
                layout,
                plan,
                nextTerm,
                nextEpoch,
                List.copyOf(members.values()),
                List.copyOf(epochStates.values()),
                List.copyOf(journalEnds),
                List.copyOf(history),
                provenance,
                List.copyOf(savings),
                remedies,
                storeMarker,
                journalId,
                List.copyOf(hungCalls),
                Optional.of(tails.restate()),
                List.copyOf(fallbacks.values()),
                stop,
                chosenInstance,
                Optional.of(repeats.restate()),
                requiredLevel(),
                outputs.restate(),
                Optional.of(graph).filter(it -> !it.equals(LoggedGraph.UNCHANGED)));
    }

    /** Counts events, across all leaders. */
    public long version() {
        return version;
    }

    /** Rises whenever a member comes, goes, changes its role or is ordered to end, and whenever an epoch changes. Unlike the version, it stands still in calm. */
    public long rosterChanges() {
        return rosterChanges;
    }

    /** The feature level that every node must support. It is above the topology's only in the middle of a raise. */
    public int requiredLevel() {
        return Math.max(requiredLevel, layout.map(JobTopology::featureLevel).orElse(0));
    }

    public Optional<String> chosenInstance() {
        return chosenInstance;
    }

    public boolean isCreated() {
        return layout.isPresent();
    }

    public JobTopology layout() {
        return layout.orElseThrow();
    }

    /** Empty only until the first has been written, and no worker is admitted before that. */
    public Optional<StoreMarker> storeMarker() {
        return storeMarker;
    }

    /** Every journal offset in this state is one of this topic. */
    public TopicId journalId() {
        return journalId;
    }

    public ControlEvent.Plan plan() {
        return plan;
    }

    /** Oldest first. */
    public List<PastPlan> history() {
        return history;
    }

    public LoggedRemedies remedies() {
        return remedies;
    }

    /** Oldest first. */
    public List<HungCall> hungCalls() {
        return hungCalls;
    }

    /** Of open epochs, and of closed ones that {@linkplain #needsTheJournal need the journal}. */
    public Collection<Checkpoint> fallbacks() {
        return fallbacks.values();
    }

    public Optional<Checkpoint> fallbackOf(Epoch epoch) {
        return Optional.ofNullable(fallbacks.get(epoch));
    }

    public LateCopies repeats() {
        return repeats;
    }

    public LoggedOutputs outputs() {
        return outputs;
    }

    public LoggedTails tails() {
        return tails;
    }

    public SchemaHistory provenance() {
        return provenance;
    }

    public LoggedGraph graph() {
        return graph;
    }

    /** Whether a term began before the job's graph last changed. */
    public boolean isOfFormerGraph(Term term) {
        return graph.formerOf(term).isPresent();
    }

    /** Whether newer code has been at work, which writes what this worker cannot read, or has other stages. */
    public boolean isOutdated(Member member) {
        return schemas.isOutdated(member.term()) || isOfFormerGraph(member.term());
    }

    /** One member for each schema of the present graph that any has, oldest first. */
    public Stream<Member> oneOfEachSchema() {
        return schemas.oldestOfEach().map(this::member);
    }

    /** Those that members of the present graph have, each once. */
    public Stream<Lookups> lookupsOfMembers() {
        return schemas.oldestWithEachLookups().flatMap(term -> member(term).code().lookups().stream());
    }

    /** The topics of their broadcast tables. */
    public Set<String> tablesOfMembers() {
        return lookupsOfMembers()
                .flatMap(lookups -> lookups.tables().stream())
                .collect(Collectors.toCollection(TreeSet::new));
    }

    /** The members of the present graph whose code a build of an earlier release has sent or logged. */
    public Stream<Member> membersWithAbridgedCode() {
        return schemas.withUnknownLookups().stream().map(this::member);
    }

    /** The codecs' examples that members of the present graph have, each list once. */
    public Stream<List<CodecExample>> examplesOfMembers() {
        return schemas.oldestWithEachExamples().map(term -> member(term).code().examples());
    }

    public boolean hasMemberWithBuild(String build) {
        return !byBuild.with(build).isEmpty();
    }

    /** The latest, oldest first. */
    public List<LoggedSavepoint> savings() {
        return savings;
    }

    public Optional<LoggedSavepoint> savingUnderWay() {
        return savings.stream().filter(LoggedSavepoint::isUnderWay).findFirst();
    }

    public Optional<LoggedSavepoint> savingUnderWay(SavepointId id) {
        return savingUnderWay().filter(saving -> saving.id().equals(id));
    }

    public Optional<Stop> stop() {
        return stop;
    }

    public Optional<Stop> stopAt(SavepointId id) {
        return stop.filter(it -> it.savepoint().equals(id));
    }

    public Term nextTerm() {
        return new Term(nextTerm);
    }

    public long nextEpoch() {
        return nextEpoch;
    }

    public boolean hasEnded(Term term) {
        return term.number() < nextTerm && !members.containsKey(term);
    }

    /** For each journal partition ever used, where the last term to end there was fenced. */
    public List<Long> journalEnds() {
        return journalEnds;
    }

    public LastRanges lastRanges() {
        return lastRanges;
    }

    public Collection<Member> members() {
        return members.values();
    }

    public Optional<Member> findMember(Term term) {
        return Optional.ofNullable(members.get(term));
    }

    /** Oldest first. */
    public Stream<Member> membersCalled(String id) {
        return byId.with(id).stream().map(this::member);
    }

    /** Oldest first. */
    public Stream<Member> membersAt(Address address) {
        return byAddress.with(address).stream().map(this::member);
    }

    /** A set of the caller's own. */
    public BitSet journalsOfMembers() {
        return (BitSet) journalsOfMembers.clone();
    }

    public Member member(Term term) {
        return findMember(term).orElseThrow();
    }

    /** A released worker may go when it holds and owes nothing. It is never called back after that. */
    public boolean isDismissed(Member member) {
        return member.role() == Role.LEAVING
                && !byOwner.containsKey(member.term())
                && !outputs.owners().contains(member.term());
    }

    /** Oldest first. */
    public Collection<EpochState> epochStates() {
        return epochStates.values();
    }

    public Optional<EpochState> findEpochState(Epoch epoch) {
        return Optional.ofNullable(epochStates.get(epoch));
    }

    public EpochState epochState(Epoch epoch) {
        return findEpochState(epoch).orElseThrow();
    }

    public Stream<EpochState> epochStatesOf(Term owner) {
        return byOwner.getOrDefault(owner, Set.of()).stream().map(this::epochState);
    }

    /** Oldest first. */
    public Stream<EpochState> overlapping(Range range) {
        return byPartition.getOrDefault(range.partition(), Set.of()).stream()
                .map(this::epochState)
                .filter(epochState -> epochState.range().overlaps(range));
    }

    /** The epochs that hold these keys now, oldest first. */
    public Stream<EpochState> currentIn(Range range) {
        return overlapping(range).filter(EpochState::isCurrent);
    }

    public List<Term> ownersOf(Range range) {
        return currentIn(range).map(EpochState::owner).toList();
    }

    /** Whether no later epoch has been given its keys. */
    public boolean isCurrent(Epoch epoch) {
        return findEpochState(epoch).filter(EpochState::isCurrent).isPresent();
    }

    /** Whether its owner may still commit it. */
    public boolean isOpen(Epoch epoch) {
        return findEpochState(epoch)
                .filter(epochState -> !epochState.isClosed())
                .isPresent();
    }

    /** Whether a closed epoch's checkpoint is still the only way to find some of its keys' state. */
    public boolean isBuiltOn(EpochState closed) {
        return closed.isCurrent()
                || closed.successors().stream()
                        .anyMatch(epoch -> findEpochState(epoch)
                                .filter(next -> !next.standsAlone())
                                .isPresent());
    }

    /** Whether an epoch is closed, and some of its keys' state can still be found only through its spans. */
    public boolean needsTheJournal(EpochState epochState) {
        return epochState
                        .closing()
                        .filter(closing -> !closing.spans().isEmpty())
                        .isPresent()
                && isBuiltOn(epochState);
    }

    private void create(ControlEvent.Created created) {
        layout = Optional.of(created.layout());
        for (int partition = 0; partition < created.startOffsets().size(); partition++) {
            startFrom(Checkpoint.empty(
                    new Epoch(nextEpoch),
                    Range.whole(partition),
                    created.startOffsets().get(partition)));
        }
    }

    private void changeGraph(ControlEvent.GraphChanged changed) {
        JobTopology next = changed.layout();
        graph = graph.succeeding(layout(), nextTerm());
        layout = Optional.of(next);
        for (Member member : List.copyOf(members.values())) {
            schemas.remove(member);
            setRole(member.term(), Role.LEAVING);
        }
        setProvenance(changed.provenance());
        List.copyOf(epochStates.values()).stream()
                .filter(epochState -> !next.ids().has(epochState.range().partition()))
                .forEach(this::remove);
        hungCalls.removeIf(call -> next.numberOf(call.site().stage()) < 0);
        changed.starts().forEach(this::startFrom);
    }

    private void startFrom(Checkpoint start) {
        put(new EpochState(
                start.epoch(), start.range(), NOBODY, List.of(), List.of(), true, Optional.of(start), List.of()));
        nextEpoch = start.epoch().number() + 1;
    }

    /** A leaving worker may only be restarting, and then it is to get its ranges back. */
    private boolean isGivenAway(EpochState epochState) {
        return member(epochState.owner()).role() == Role.ACTIVE
                && overlapping(epochState.range())
                        .anyMatch(other -> other.adopted() && other.epoch().compareTo(epochState.epoch()) > 0);
    }

    /** An earlier owner keeps its copy until the state has landed. */
    private boolean isArriving(EpochState epochState) {
        return overlapping(epochState.range())
                .anyMatch(other -> other.epoch().compareTo(epochState.epoch()) < 0
                        && !other.owner().equals(epochState.owner()));
    }

    private void move(List<ControlEvent.Move> moves) {
        List<EpochState> begun = moves.stream()
                .map(move -> new EpochState(
                        move.epoch(),
                        move.range(),
                        move.owner(),
                        currentIn(move.range()).map(EpochState::epoch).toList(),
                        List.of(),
                        false,
                        Optional.empty(),
                        List.of()))
                .toList();
        for (EpochState epochState : begun) {
            epochState.predecessors().forEach(epoch -> put(epochState(epoch).succeededBy(epochState.epoch())));
            put(epochState);
            nextEpoch = epochState.epoch().number() + 1;
        }
    }

    private void setProvenance(SchemaHistory next) {
        if (!next.writers().equals(provenance.writers())) {
            schemas.setWriters(next.writers());
        }
        provenance = next;
    }

    /** Only the latest build to be put to work joins the writers. Two that were let in unchecked may contradict each other, and would refuse all code. */
    private void restateCode(Member member, Code code) {
        unindex(member);
        add(member.withCode(code));
        if (member.role() != Role.SPARE && provenance.isLatest(code)) {
            setProvenance(provenance.with(code));
        }
    }

    private void add(Member member) {
        rosterChanges++;
        members.put(member.term(), member);
        Stream.of(byId, byAddress, byBuild).forEach(index -> index.add(member));
        journalsOfMembers.set(member.admission().journal());
        if (!isOfFormerGraph(member.term())) {
            schemas.add(member);
        }
    }

    private void remove(Member member) {
        rosterChanges++;
        members.remove(member.term());
        journalsOfMembers.clear(member.admission().journal());
        unindex(member);
    }

    private void unindex(Member member) {
        Stream.of(byId, byAddress, byBuild).forEach(index -> index.remove(member));
        schemas.remove(member);
    }

    private void setRole(Term term, Role role) {
        rosterChanges++;
        members.put(term, member(term).withRole(role));
    }

    private void put(EpochState epochState) {
        rosterChanges++;
        epochStates.put(epochState.epoch(), epochState);
        byPartition
                .computeIfAbsent(epochState.range().partition(), partition -> new TreeSet<>())
                .add(epochState.epoch());
        byOwner.computeIfAbsent(epochState.owner(), owner -> new TreeSet<>()).add(epochState.epoch());
    }

    private void remove(EpochState epochState) {
        rosterChanges++;
        epochStates.remove(epochState.epoch());
        fallbacks.remove(epochState.epoch());
        Objects.requireNonNull(byPartition.get(epochState.range().partition())).remove(epochState.epoch());
        byOwner.computeIfPresent(
                epochState.owner(),
                (owner, epochs) -> epochs.remove(epochState.epoch()) && epochs.isEmpty() ? null : epochs);
    }

    private void restore(ControlEvent.Restated restated) {
        version = restated.version();
        layout = restated.layout();
        graph = restated.graph().orElse(LoggedGraph.UNCHANGED);
        requiredLevel = restated.requiredLevel();
        plan = restated.plan();
        journalId = restated.journalId();
        storeMarker = restated.storeMarker();
        nextTerm = restated.nextTerm();
        nextEpoch = restated.nextEpoch();
        List.copyOf(members.values()).forEach(this::remove);
        restated.members().forEach(this::add);
        List.copyOf(epochStates.values()).forEach(this::remove);
        restated.epochStates().forEach(this::put);
        history.clear();
        history.addAll(restated.history());
        journalEnds.clear();
        journalEnds.addAll(restated.journalEnds());
        setProvenance(restated.provenance());
        remedies = restated.remedies();
        stop = restated.stop();
        fallbacks.clear();
        restated.fallbacks().forEach(fallback -> fallbacks.put(fallback.epoch(), fallback));
        tails = restated.tails().map(LoggedTails::of).orElseGet(LoggedTails::new);
        outputs = restated.outputs().map(LoggedOutputs::of).orElseGet(LoggedOutputs::new);
        repeats.restore(restated.repeats().orElse(LoggedRepeats.NONE));
        chosenInstance = restated.chosenInstance();
        savings.clear();
        savings.addAll(restated.savings());
        hungCalls.clear();
        hungCalls.addAll(restated.hungCalls());
    }
}
