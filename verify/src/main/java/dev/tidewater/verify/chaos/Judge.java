package dev.tidewater.verify.chaos;

import dev.tidewater.verify.chaos.check.MeteringChecks;
import dev.tidewater.verify.chaos.check.Verdict;
import dev.tidewater.verify.chaos.check.shop.ShopChecks;
import dev.tidewater.verify.chaos.record.Entry;
import dev.tidewater.verify.chaos.record.RecordFiles;
import java.io.IOException;

/** Holds a record against the checks of whichever job it is of. */
public final class Judge {
    private Judge() {}

    public static Verdict verdictOn(RecordFiles files) throws IOException {
        return files.read(Entry.Subject.class).contains(new Entry.Subject("shop"))
                ? Verdict.of(files, verdict -> new ShopChecks(files, verdict).run())
                : Verdict.of(files, verdict -> new MeteringChecks(files, verdict).run());
    }
}
