package dev.tidewater.engine.control;

import dev.tidewater.api.Job;
import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.port.Ports;
import dev.tidewater.engine.protocol.Exchange;
import dev.tidewater.engine.protocol.Settings;
import dev.tidewater.engine.protocol.Topics;

/** What the parts of one leader share. */
record Council(
        Ports ports,
        Settings settings,
        Topics topics,
        Job job,
        Exchange exchange,
        ControlState state,
        Decisions decisions) {
    long nanos() {
        return ports.loop().nanos();
    }

    long failureTimeoutNanos() {
        return settings.failureTimeout().toNanos();
    }

    Partition journal(int index) {
        return new Partition(topics.journal(), index);
    }
}
