package dev.tidewater.verify.chaos.check.shop;

import static java.util.stream.Collectors.toSet;

import dev.tidewater.verify.chaos.check.Findings;
import dev.tidewater.verify.chaos.check.OwnershipCheck;
import dev.tidewater.verify.chaos.check.Verdict;
import dev.tidewater.verify.chaos.record.Entry;
import dev.tidewater.verify.chaos.record.RecordFiles;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Holds the record of a shop job, and of the job that started from its savepoint, against each promise. */
public final class ShopChecks {
    private static final Predicate<String> UNTIMED = topic -> topic.matches("ledger|late-.*|bad-.*");

    private final RecordFiles files;
    private final Verdict verdict;
    private final List<List<Entry.Input>> inputs = new ArrayList<>();
    private final List<List<Entry.Sent>> sent = new ArrayList<>();
    private final ShopOracle oracle;
    private final Outputs outputs;
    private final List<Entry.StateRead> reads;
    private final Sightings sightings;
    private final boolean outside;

    public ShopChecks(RecordFiles files, Verdict verdict) throws IOException {
        this.files = files;
        this.verdict = verdict;
        for (int partition = 0; partition < files.partitions(); partition++) {
            inputs.add(files.inputForTheJob(partition));
            sent.add(files.read(Entry.Sent.class, partition));
        }
        oracle = new ShopOracle(inputs);
        outputs = new Outputs(files.read(Entry.Emitted.class, 0));
        reads = files.read(Entry.StateRead.class);
        sightings = new Sightings(outputs, reads);
        outside = !files.read(Entry.Outside.class).isEmpty();
    }

    public void run() throws IOException {
        for (int partition = 0; partition < inputs.size(); partition++) {
            verdict.checkSends(sent.get(partition), files.read(Entry.Input.class, partition));
        }
        for (String topic : ShopOracle.OUTPUTS) {
            long count = outputs.of(topic).count();
            verdict.count(topic, count);
            verdict.coverage().require(count > 0, "nothing was written to ", topic);
        }
        checkOutputs(
                new OutputCheck(oracle, Saved.NOTHING, outputs),
                verdict.promise(Verdict.EXACTLY_ONCE),
                verdict.promise(Verdict.ORDER),
                verdict.promise("P9 time"));
        checkReads();
        files.read(Entry.Interregnum.class).forEach(this::checkAutonomy);
        checkSavepoints(verdict.promise("P10 savepoints"));
        checkUpgrade(verdict.promise("P11 upgrades"));
    }

    private static void checkOutputs(OutputCheck check, Findings once, Findings order, Findings time) {
        check.checkOnce(UNTIMED, once);
        check.checkLedgerOrder(order);
        check.checkOnce(UNTIMED.negate(), time);
        check.checkTimeOrder(time);
        check.checkReminders(time);
        check.checkRekey(time);
    }

    private void checkReads() {
        new StateReadCheck(oracle, outputs, reads, verdict.promise(Verdict.READS)).run(sightings);
        new OwnershipCheck(verdict.promise(Verdict.OWNERSHIP))
                .checkClaims(reads.stream().flatMap(ShopChecks::claimsOf));
        long answered = reads.stream().filter(read -> read.code() == 200).count();
        verdict.count("reads answered", answered);
        verdict.count("not answered", reads.size() - answered);
        verdict.coverage().require(answered > 0, "no read was answered");
    }

    private static Stream<OwnershipCheck.Claim> claimsOf(Entry.StateRead read) {
        return read.answers().stream()
                .map(answer -> new OwnershipCheck.Claim(
                        answer.key(),
                        answer.epoch(),
                        Sightings.stepOf(answer.cells()),
                        read.startNanos(),
                        read.endNanos(),
                        read.stale(),
                        read));
    }

    /** Every stage must pass on a result for which the watermark was raised after the last controller died. */
    private void checkAutonomy(Entry.Interregnum interregnum) {
        long newestMillis = 0;
        for (int partition = 0; partition < inputs.size(); partition++) {
            Set<Long> before = sent.get(partition).stream()
                    .filter(each -> each.nanos() < interregnum.startNanos())
                    .map(Entry.Sent::id)
                    .collect(toSet());
            newestMillis = inputs.get(partition).stream()
                    .filter(input -> before.contains(input.id()))
                    .flatMap(input -> Fact.parse(input.value()).stream())
                    .mapToLong(Fact::millis)
                    .reduce(newestMillis, Math::max);
        }
        long watermark = newestMillis - ShopOracle.LATENESS_MILLIS;
        for (String topic : ShopOracle.TIMED) {
            boolean flowed = outputs.of(topic)
                    .filter(result -> result.nanos() < interregnum.endNanos())
                    .anyMatch(result -> Line.of(result).number(0) > watermark);
            verdict.promise(Verdict.AUTONOMY).require(flowed, topic, " had no new result during ", interregnum);
        }
    }

    private void checkSavepoints(Findings findings) throws IOException {
        List<Entry.Heir> heirs = files.read(Entry.Heir.class);
        List<Entry.Savepoint> confirmed = files.read(Entry.Savepoint.class);
        Set<String> exported = new HashSet<>();
        for (int number = 0; files.has(Entry.Export.class, number); number++) {
            Entry.Export export = files.read(Entry.Export.class, number).getFirst();
            Saved saved = new Saved(export.id(), export.lines());
            SavepointCheck check = new SavepointCheck(oracle, outputs, saved, findings);
            check.run();
            confirmed.stream()
                    .filter(each -> each.id().equals(export.id()))
                    .forEach(each -> check.checkFreshness(sightings, each.askedNanos()));
            verdict.count("exports", 1);
            boolean inherited = heirs.stream().anyMatch(heir -> heir.savepoint().equals(export.id()));
            if (export.atTheEnd() && exported.add(export.id()) && inherited) {
                Outputs ofHeir = new Outputs(files.read(Entry.Emitted.class, 1));
                checkOutputs(new OutputCheck(oracle, saved, ofHeir), findings, findings, findings);
                verdict.count("outputs of the heir", ofHeir.all().size());
            }
        }
        confirmed.forEach(each -> findings.require(exported.contains(each.id()), each, " could not be exported later"));
        verdict.count("savepoints", confirmed.size());
        verdict.coverage().require(!exported.isEmpty(), "no savepoint was exported");
        verdict.coverage().require(outside || !heirs.isEmpty(), "no job started from a savepoint");
    }

    /** That nothing was lost on the way is for the other checks to say. */
    private void checkUpgrade(Findings findings) {
        outputs.byKey("ledger").values().forEach(steps -> {
            for (int i = 1; i < steps.size(); i++) {
                boolean forward = Line.restOf(steps.get(i - 1)).number(0)
                        <= Line.restOf(steps.get(i)).number(0);
                findings.require(forward, steps.get(i), " was written by older code than the step before it");
            }
        });
        long versions = outputs.of("ledger")
                .map(step -> Line.restOf(step).text())
                .distinct()
                .count();
        verdict.count("versions of the code", versions);
        verdict.coverage()
                .require(outside || versions == 2, "the ledger was written by ", versions, " versions of the code");
    }
}
