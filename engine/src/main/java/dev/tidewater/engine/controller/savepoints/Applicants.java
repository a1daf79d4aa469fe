package dev.tidewater.engine.controller.savepoints;

import dev.tidewater.engine.port.Loop;
import dev.tidewater.engine.protocol.Message;
import dev.tidewater.engine.protocol.Settings;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;

/** The workers that are asking a controller to let them join, while it does not lead a job yet. */
public final class Applicants {
    private record Heard(Message.Join join, long nanos) {}

    private final Loop loop;
    private final long timeoutNanos;
    private final String job;

    /** By their ids, the longest silent first. */
    private final SequencedMap<String, Heard> heard = new LinkedHashMap<>();

    public Applicants(Loop loop, Settings settings, String job) {
        this.loop = loop;
        this.timeoutNanos = settings.failureTimeout().toNanos();
        this.job = job;
    }

    public void onNotice(Message.Notice notice) {
        if (notice instanceof Message.Join join && join.job().equals(job)) {
            heard.putLast(join.info().id(), new Heard(join, loop.nanos()));
            forgetSilent();
        }
    }

    List<Message.Join> current() {
        forgetSilent();
        return heard.values().stream().map(Heard::join).toList();
    }

    private void forgetSilent() {
        while (!heard.isEmpty() && loop.nanos() - heard.firstEntry().getValue().nanos() > timeoutNanos) {
            heard.pollFirstEntry();
        }
    }
}
