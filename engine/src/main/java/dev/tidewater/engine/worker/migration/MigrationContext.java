package dev.tidewater.engine.worker.migration;

import dev.tidewater.engine.protocol.Topics;
import dev.tidewater.engine.worker.term.TermContext;

/** What all the moves of one term share, in both directions. */
public record MigrationContext(
        TermContext term,
        JournalReplay replay,
        SpanBudget spans,
        FetchBatching batching,
        BriefRequests briefs,
        FirstDownload.Budget firstDownloads,
        MigrationThrottle throttle) {

    public static MigrationContext open(TermContext term, Topics topics) {
        MigrationThrottle throttle = new MigrationThrottle(term.ports().loop(), term.settings());
        FetchBatching batching = new FetchBatching(throttle::idleShare);
        return new MigrationContext(
                term,
                new JournalReplay(term.ports(), topics, term.admission().journalId()),
                new SpanBudget(term.settings()),
                batching,
                new BriefRequests(term, batching),
                new FirstDownload.Budget(term.settings()),
                throttle);
    }
}
