package dev.tidewater.engine.worker.task;

import dev.tidewater.engine.protocol.AppliedRemedy;
import dev.tidewater.engine.protocol.CallSite;
import dev.tidewater.engine.protocol.HungCall;
import dev.tidewater.engine.protocol.Remedy;
import dev.tidewater.engine.worker.call.Outcome;
import dev.tidewater.engine.worker.commit.Committer;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * The records and timers that the job's code must not be run for, as one term knows them: those that operators have said to skip,
 * and those that have hung. A skip takes effect in the commit that moves
 * past its record or deletes its timer, so it counts exactly once, as a call would.
 */
public final class Skips {
    /** The reason on a dead letter. */
    static final String REASON = Outcome.Rejected.SKIPPED;

    private List<AppliedRemedy> standing = List.of();
    private List<HungCall> hungCalls = List.of();
    private List<Remedy.BelieveTime> beliefs = List.of();

    /** A job may set the same timer again, and that one is to fire. The value is whether the skip's commit counts. */
    private final Map<Long, Boolean> usedOnTimers = new TreeMap<>();

    /** What earlier owners used, and may not have lived to report. An assignment with such a skip may come later than the range. */
    private final Set<Long> inherited = new HashSet<>();

    public void update(List<AppliedRemedy> remedies, List<HungCall> hung) {
        hungCalls = hung;
        beliefs = remedies.stream()
                .map(AppliedRemedy::remedy)
                .filter(Remedy.BelieveTime.class::isInstance)
                .map(Remedy.BelieveTime.class::cast)
                .toList();
        standing = remedies.stream()
                .filter(applied -> applied.remedy() instanceof Remedy.SkipRecord)
                .toList();
        usedOnTimers.keySet().removeIf(nonce -> standing.stream().noneMatch(applied -> applied.nonce() == nonce));
    }

    /** The nonces of the skips of timers that have been committed, until the controller has logged them as spent. */
    public List<Long> skippedTimers() {
        return standing.stream()
                .map(AppliedRemedy::nonce)
                .filter(nonce -> usedOnTimers.getOrDefault(nonce, false) || inherited.contains(nonce))
                .toList();
    }

    void onInherited(List<Long> nonces) {
        inherited.addAll(nonces);
    }

    /** It nearly always is, and then an event costs only this check. */
    public boolean isEmpty() {
        return standing.isEmpty() && hungCalls.isEmpty();
    }

    boolean forbids(CallSite site) {
        return find(site).isPresent() || hangAt(site).isPresent();
    }

    /** Whether a call was to be skipped only because it failed, so that it may be made again while its skip waits. */
    boolean allowsAnotherTry(CallSite site) {
        return hangAt(site).isEmpty()
                && find(site).filter(skip -> !skip.force()).isPresent();
    }

    boolean forbidsAhead(CallSite site) {
        return find(site).isPresent()
                || hungCalls.stream()
                        .anyMatch(call -> !call.lifted() && call.site().equals(site));
    }

    /** One that was fatal only ahead of its turn does not count, since it may have done so on state that it never has in its turn. */
    Optional<HungCall> hangAt(CallSite site) {
        return hungCalls.stream()
                .filter(call -> !call.ahead() && !call.lifted() && call.site().equals(site))
                .findFirst();
    }

    /** Why a key's view must not be run, if it must not. */
    public Optional<String> objectionToView(CallSite site) {
        return hangAt(site)
                .map(HungCall::explain)
                .or(() -> hungCalls.stream()
                        .filter(call -> call.site().stage().equals(site.stage()) && call.stopsAllViews(hungCalls))
                        .findFirst()
                        .map(call ->
                                "this stage's view has ended workers for several keys, and is run for none. For one, "
                                        + call.explain()));
    }

    /** Whether a record gives no time, by the leader's decision or an operator's. */
    boolean withholdsTime(CallSite site) {
        return hungCalls.stream()
                        .anyMatch(call -> call.withholdsTime() && call.site().equals(site))
                || ordersFor(site).anyMatch(applied -> ((Remedy.SkipRecord) applied.remedy()).force());
    }

    /** Whether a record's time is right although it leaps, by the leader's decision or an operator's. */
    boolean vouchesForTime(CallSite site) {
        return beliefs.stream().anyMatch(belief -> belief.covers(site));
    }

    /** Whether a record's time must not be read just now, although other ranges may have gone by it. */
    boolean pausesTime(CallSite site) {
        return !withholdsTime(site)
                && hungCalls.stream()
                        .anyMatch(call -> call.inTimestamp() && call.site().equals(site));
    }

    Stream<HungCall> inquiries() {
        return hungCalls.stream().filter(HungCall::inquires);
    }

    /** The latest order counts, since a record that the dead-letter topic cannot take may then be dropped. */
    Optional<Remedy.SkipRecord> find(CallSite site) {
        return ordersFor(site)
                .map(applied -> (Remedy.SkipRecord) applied.remedy())
                .reduce((_, later) -> later);
    }

    /** Returns the nonces that this uses, for the commit that deletes the timer. */
    List<Long> onTimerSkipped(CallSite site, Committer committer) {
        List<Long> nonces = ordersFor(site).map(AppliedRemedy::nonce).toList();
        for (long nonce : nonces) {
            usedOnTimers.put(nonce, false);
            committer.afterNextCommit(() -> usedOnTimers.replace(nonce, true));
        }
        return nonces;
    }

    private Stream<AppliedRemedy> ordersFor(CallSite site) {
        return standing.stream()
                .filter(applied -> applied.remedy() instanceof Remedy.SkipRecord skip
                        && skip.site().equals(site)
                        && !usedOnTimers.containsKey(applied.nonce())
                        && !inherited.contains(applied.nonce()));
    }
}
