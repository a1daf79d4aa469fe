package dev.tidewater.engine.worker.migration;

import dev.tidewater.engine.protocol.Topics;
import dev.tidewater.engine.worker.term.TermContext;

/** What all the moves of one term share, in both directions. */
public record MigrationContext(
        TermContext term,
        JournalReplay replay,
        SpanBudget spans,
        BriefRequests briefs,
        FirstDownload.Budget firstDownloads,
        MigrationThrottle throttle) {

    public static MigrationContext open(TermContext term, Topics topics) {
        return new MigrationContext(
                term,
                new JournalReplay(term.ports(), topics, term.admission().journalId()),
                new SpanBudget(term.settings()),
                new BriefRequests(term),
                new FirstDownload.Budget(term.settings()),
                new MigrationThrottle(term.ports().loop(), term.settings()));
    }
}
