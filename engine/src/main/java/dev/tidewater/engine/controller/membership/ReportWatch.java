package dev.tidewater.engine.controller.membership;

import dev.tidewater.engine.keyspace.Term;
import dev.tidewater.engine.protocol.Report;
import java.util.Collection;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;

/** The open terms whose latest reports have something rare in them, oldest first. Each report is tested once, so no tick need search them all. */
public final class ReportWatch {
    private final Predicate<Report> condition;
    private final SortedMap<Term, Report> matches = new TreeMap<>();

    ReportWatch(Predicate<Report> condition) {
        this.condition = condition;
    }

    void onReport(Term term, Report report) {
        if (condition.test(report)) {
            matches.put(term, report);
        } else {
            forget(term);
        }
    }

    void forget(Term term) {
        matches.remove(term);
    }

    public Set<Term> terms() {
        return matches.keySet();
    }

    public Collection<Report> reports() {
        return matches.values();
    }
}
