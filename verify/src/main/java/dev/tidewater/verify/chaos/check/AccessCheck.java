package dev.tidewater.verify.chaos.check;

import dev.tidewater.verify.chaos.record.Entry;
import java.util.List;

/** P13: whatever fails, a caller gets only what its token allows. */
record AccessCheck(Findings findings, Findings coverage) {
    void run(List<Entry.Trespass> trespasses) {
        List<Entry.Trespass> answered =
                trespasses.stream().filter(each -> each.code() != 0).toList();
        coverage.require(!answered.isEmpty(), "no request without the right token was answered");
        answered.forEach(each -> findings.require(wasTurnedAway(each), each, " was not turned away"));
    }

    /** A node that has no such route yet tells a reader so. Any other 503 could be of a command that takes effect. */
    private static boolean wasTurnedAway(Entry.Trespass trespass) {
        boolean tooEarly = trespass.code() == 503 && trespass.body().contains("this node is starting");
        return trespass.mayRead() ? trespass.code() == 403 || tooEarly : trespass.code() == 401;
    }
}
