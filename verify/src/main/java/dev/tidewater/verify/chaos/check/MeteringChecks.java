package dev.tidewater.verify.chaos.check;

import dev.tidewater.verify.chaos.record.Entry;
import dev.tidewater.verify.chaos.record.RecordFiles;
import java.io.IOException;
import java.util.List;

/** Holds the record of a metering job against each promise, one partition at a time. */
public record MeteringChecks(RecordFiles files, Verdict verdict) {
    public void run() throws IOException {
        List<Entry.Interregnum> interregna = files.read(Entry.Interregnum.class);
        for (int partition = 0; partition < files.partitions(); partition++) {
            checkPartition(History.read(files, partition), interregna);
        }
    }

    private void checkPartition(History history, List<Entry.Interregnum> interregna) {
        Oracle oracle = Oracle.replay(history);
        verdict.checkSends(history.sent(), history.inputs());
        new ExactlyOnceCheck(history, oracle, verdict.promise(Verdict.EXACTLY_ONCE)).run();
        new OrderCheck(history, oracle, verdict.promise(Verdict.ORDER)).run();
        new ReadCheck(history, oracle, verdict.promise(Verdict.READS)).run();
        new OwnershipCheck(verdict.promise(Verdict.OWNERSHIP)).checkReads(history.reads());
        AutonomyCheck.run(history, oracle, interregna, verdict.promise(Verdict.AUTONOMY));
        long answered = history.reads().stream().filter(Entry.Read::answered).count();
        verdict.count("results", history.results().size());
        verdict.count("notices", history.notices().size());
        verdict.count("rejects", history.rejects().size());
        verdict.count("reads answered", answered);
        verdict.count("not answered", history.reads().size() - answered);
        verdict.coverage().require(answered > 0, "no read of partition ", history.partition(), " was answered");
    }
}
