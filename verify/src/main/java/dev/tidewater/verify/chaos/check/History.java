package dev.tidewater.verify.chaos.check;

import dev.tidewater.verify.chaos.record.Entry;
import dev.tidewater.verify.chaos.record.RecordFiles;
import java.io.IOException;
import java.util.List;

/** All that was recorded about one partition of the input. */
record History(
        int partition,
        int partitions,
        List<Entry.Sent> sent,
        List<Entry.Input> inputs,
        List<Entry.Input> inputsForTheJob,
        List<Entry.Result> results,
        List<Entry.Notice> notices,
        List<Entry.Reject> rejects,
        List<Entry.Read> reads) {

    static History read(RecordFiles files, int partition) throws IOException {
        return new History(
                partition,
                files.partitions(),
                files.read(Entry.Sent.class, partition),
                files.read(Entry.Input.class, partition),
                files.inputForTheJob(partition),
                files.read(Entry.Result.class, partition),
                files.read(Entry.Notice.class, partition),
                files.read(Entry.Reject.class, partition),
                files.read(Entry.Read.class, partition));
    }
}
