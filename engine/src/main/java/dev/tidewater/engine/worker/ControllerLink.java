package dev.tidewater.engine.worker;

import dev.tidewater.engine.port.Address;
import dev.tidewater.engine.port.Loop;
import dev.tidewater.engine.protocol.Admission;
import dev.tidewater.engine.protocol.Message;
import dev.tidewater.engine.protocol.RpcEndpoint;
import dev.tidewater.engine.worker.term.TermContext;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;

/** A term's heartbeats, sent to the leader while it answers and to every controller when it does not. */
final class ControllerLink {
    /** Two failure timeouts. Beats are counted and not time, since a worker that was paused could not have heard. */
    private static final int MAX_UNANSWERED_BEATS = 12;

    private final TermContext termContext;
    private final Loop loop;

    private final Supplier<HeartbeatBuilder> reports;
    /** Those that it was started with, and any other that has given it an assignment. */
    private final Set<Address> controllers;

    private List<Address> leader = List.of();
    private long heardNanos;
    private long unansweredBeats;
    private long version = -1;
    private final AtomicLong serial = new AtomicLong();
    private boolean beatScheduled;
    private boolean reportWanted;
    private int pulsesPerReport;
    private long reportSerial;

    /** Whether the leader has answered since the last report, and so most likely has it. */
    private boolean isReportAnswered;

    ControllerLink(TermContext termContext, List<Address> controllers, Supplier<HeartbeatBuilder> reports) {
        this.termContext = termContext;
        this.loop = termContext.ports().loop();
        this.controllers = new LinkedHashSet<>(controllers);
        this.reports = reports;
    }

    void start() {
        unansweredBeats++;
        beatSoon();
        loop.schedule(termContext.settings().heartbeatInterval(), this::start);
    }

    /** Whether this is news for this term. An older assignment could begin again an epoch that is over. */
    boolean accept(Message.Assignment assignment) {
        boolean isNews = assignment.admission().equals(termContext.admission()) && assignment.version() > version;
        if (isNews) {
            version = assignment.version();
            isReportAnswered = false;
            controllers.add(assignment.controller());
            heardFrom(assignment.controller());
        }
        return isNews;
    }

    void onUnchanged(Message.Unchanged answer) {
        isReportAnswered = leader.contains(answer.controller());
        pulsesPerReport = answer.pulsesPerReport();
        heardFrom(answer.controller());
    }

    private void heardFrom(Address controller) {
        leader = List.of(controller);
        heardNanos = loop.nanos();
        unansweredBeats = 0;
    }

    /** How many it has sent. May be called on any thread. */
    long heartbeats() {
        return serial.get();
    }

    long heardNanos() {
        return heardNanos;
    }

    boolean hearsLeader() {
        return loop.nanos() - heardNanos
                < 2 * termContext.settings().heartbeatInterval().toNanos();
    }

    /** Sends something that may be lost to the controller that it last heard from. */
    void tell(Message.Notice notice) {
        leader.forEach(controller -> termContext.exchange().send(controller, notice));
    }

    void reportSoon() {
        reportWanted = true;
        beatSoon();
    }

    private void beatSoon() {
        if (!beatScheduled) {
            beatScheduled = true;
            loop.schedule(0, this::send);
        }
    }

    private void send() {
        beatScheduled = false;
        long number = serial.incrementAndGet();
        boolean isPulse = !reportWanted
                && isReportAnswered
                && number - reportSerial <= pulsesPerReport
                && hearsLeader()
                && !reports.get().hasNews();
        Message.Notice beat = isPulse ? pulse(number) : heartbeat(number);
        // A deposed leader may go on answering, so now and then all are told.
        boolean isSure = number % 3 != 0 && hearsLeader();
        termContext.exchange().sendToAll(isSure ? leader : controllers, beat);
    }

    private Message.Pulse pulse(long number) {
        Admission admission = termContext.admission();
        return new Message.Pulse(
                admission.term(),
                admission.nonce(),
                number,
                version,
                reportSerial,
                reports.get().takeCheckup());
    }

    private Message.Heartbeat heartbeat(long number) {
        reportWanted = false;
        isReportAnswered = false;
        reportSerial = number;
        Admission admission = termContext.admission();
        RpcEndpoint exchange = termContext.exchange();
        return new Message.Heartbeat(
                admission.term(),
                admission.nonce(),
                exchange.address(),
                number,
                version,
                reports.get().forHeartbeat(),
                exchange.job(),
                unansweredBeats > MAX_UNANSWERED_BEATS);
    }
}
