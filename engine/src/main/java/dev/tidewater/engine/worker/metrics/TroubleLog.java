package dev.tidewater.engine.worker.metrics;

import dev.tidewater.engine.protocol.RangeStatus;
import dev.tidewater.engine.protocol.Report;
import dev.tidewater.engine.protocol.Vitals;
import java.util.HashSet;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Logs when a problem in a term's reports begins and when it ends, since the status shows only the present. However many
 * retries or bad records there are, they make few lines.
 */
public final class TroubleLog {
    private static final Logger LOG = LoggerFactory.getLogger(TroubleLog.class);
    private static final int REPORTS_BETWEEN_REJECTS = 30;

    private Set<String> troubled = Set.of();
    private boolean termIsTroubled;
    private int reportsUntilReject;
    private long rejectsTold;

    /** Takes the reports that have vitals, which come once a second. */
    public void onReport(Report report, Vitals vitals) {
        followRanges(report);
        if (termIsTroubled && report.problems().isEmpty()) {
            LOG.info("This worker commits and publishes again");
        } else if (!termIsTroubled) {
            report.problems().forEach(problem -> LOG.warn("This worker {}", problem));
        }
        termIsTroubled = !report.problems().isEmpty();
        reportsUntilReject = Math.max(0, reportsUntilReject - 1);
        if (reportsUntilReject == 0 && !vitals.rejects().isEmpty()) {
            tell(vitals.rejects().getFirst(), report);
        }
    }

    private void followRanges(Report report) {
        Set<String> now = new HashSet<>();
        for (RangeStatus range : report.ranges()) {
            String name = range.range() + " " + range.epoch();
            if (range.problem().isPresent()) {
                now.add(name);
                if (!troubled.contains(name)) {
                    LOG.warn("{} has a problem: {}", name, range.problem().get());
                }
            } else if (troubled.contains(name)) {
                LOG.info("{} is well again, at offset {}", name, range.offset());
            }
        }
        troubled = now;
    }

    private void tell(Vitals.Reject reject, Report report) {
        String epoch = report.ranges().stream()
                .filter(range -> range.range().equals(reject.range()))
                .map(range -> " " + range.epoch())
                .findFirst()
                .orElse("");
        long others = Math.max(0, report.counters().deadLetters() - rejectsTold - 1);
        LOG.info(
                "{}{} rejected the record at offset {}: {}{}",
                reject.range(),
                epoch,
                reject.offset(),
                reject.reason(),
                others == 0 ? "" : " (and this worker " + others + " more since the last such line)");
        rejectsTold = report.counters().deadLetters();
        reportsUntilReject = REPORTS_BETWEEN_REJECTS;
    }
}
