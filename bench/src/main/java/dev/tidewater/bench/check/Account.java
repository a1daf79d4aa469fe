package dev.tidewater.bench.check;

import dev.tidewater.bench.oracle.Event;
import dev.tidewater.bench.oracle.History;
import dev.tidewater.bench.oracle.Meter;
import dev.tidewater.bench.oracle.Notice;
import dev.tidewater.bench.oracle.Usage;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * What one meter was sent and what it has been answered. One thread calls {@link #sending}, and one other the rest.
 * An event is answered when a result covers it and all its notices have come, in whichever order the topics are read.
 */
final class Account {
    private final int id;
    private final int partition;
    private final Meter oracle;
    private final Timeline timeline;
    private final Findings findings;

    // A linked queue between the two threads: the sender appends after `lastSent`, the receiver follows `lastCovered`.
    private Sent lastSent = new Sent(new Event.Bill(0), 0, 0);
    private Sent lastCovered = lastSent;

    // Both are nearly always absent, and there are millions of accounts.
    private @Nullable Deque<Awaited> awaitedNotices;
    private @Nullable Deque<Notice> earlyNotices;
    private @Nullable Reads reads;

    Account(int id, int partition, History history, Timeline timeline, Findings findings) {
        this.id = id;
        this.partition = partition;
        this.oracle = new Meter(history, id);
        this.timeline = timeline;
        this.findings = findings;
    }

    /** Must be called before anything is sent. */
    Reads watch() {
        reads = new Reads(id, findings);
        return reads;
    }

    void expectImported(int days) {
        for (int day = 0; day < days; day++) {
            oracle.apply(new Event.HistoryDay(day));
            if (reads != null) {
                reads.oracleReached(oracle.usage());
            }
        }
        if (reads != null) {
            reads.expectAtLeast(days);
        }
    }

    void sending(Sent sent, long nowMicros) {
        timeline.noteSent(sent.scheduledMicros, nowMicros);
        lastSent.next = sent;
        lastSent = sent;
    }

    void received(Usage result, long nowMicros) {
        if (result.events() <= oracle.events()) {
            wrong("a result for " + result.events() + " events came after one for " + oracle.events());
            return;
        }
        while (oracle.events() < result.events()) {
            Sent next = lastCovered.next;
            if (next == null) {
                wrong("a result covers " + result.events() + " events, but only " + oracle.events() + " were sent");
                return;
            }
            // A dead link in the old generation would keep the whole queue after it alive.
            lastCovered.next = null;
            lastCovered = next;
            cover(next, nowMicros);
        }
        if (!result.equals(oracle.usage())) {
            wrong("got " + result + ", expected " + oracle.usage());
        }
    }

    void received(Notice notice, long nowMicros) {
        Awaited awaited = awaitedNotices == null ? null : awaitedNotices.poll();
        if (awaited != null) {
            match(awaited, notice, nowMicros);
        } else if (notice.event() <= oracle.events()) {
            wrong(notice + " was not due, or came twice");
        } else {
            if (earlyNotices == null) {
                earlyNotices = new ArrayDeque<>(1);
            }
            earlyNotices.add(notice);
        }
    }

    /** Reports what is still open, once nothing more will come. */
    void settle() {
        boolean isCovered = lastCovered.next == null;
        if (!isCovered) {
            missing("no result covers event " + (oracle.events() + 1));
        }
        if (awaitedNotices != null && !awaitedNotices.isEmpty()) {
            missing(awaitedNotices.getFirst().notice() + " never came");
        }
        if (earlyNotices != null && !earlyNotices.isEmpty()) {
            Consumer<String> report = isCovered ? this::wrong : this::missing;
            report.accept(earlyNotices.getFirst() + " was not due, or came twice");
        }
        if (reads != null) {
            reads.settle(isCovered);
        }
    }

    private void cover(Sent sent, long nowMicros) {
        List<Notice> notices = oracle.apply(sent.event);
        if (reads != null) {
            reads.oracleReached(oracle.usage());
        }
        if (notices.isEmpty()) {
            timeline.noteAnswered(partition, sent, nowMicros);
        }
        for (int i = 0; i < notices.size(); i++) {
            expect(new Awaited(notices.get(i), i == notices.size() - 1, sent), nowMicros);
        }
    }

    private void expect(Awaited awaited, long nowMicros) {
        Notice early = earlyNotices == null ? null : earlyNotices.poll();
        if (early != null) {
            match(awaited, early, nowMicros);
            return;
        }
        if (awaitedNotices == null) {
            awaitedNotices = new ArrayDeque<>(1);
        }
        awaitedNotices.add(awaited);
    }

    private void match(Awaited awaited, Notice notice, long nowMicros) {
        if (!notice.equals(awaited.notice())) {
            wrong("got " + notice + ", expected " + awaited.notice());
        }
        if (awaited.lastOfEvent()) {
            timeline.noteAnswered(partition, awaited.sent(), nowMicros);
        }
    }

    private void missing(String what) {
        findings.addMissing("meter " + MeterKeys.text(id) + ": " + what);
    }

    private void wrong(String what) {
        findings.add("meter " + MeterKeys.text(id) + ": " + what);
    }

    private record Awaited(Notice notice, boolean lastOfEvent, Sent sent) {}
}
