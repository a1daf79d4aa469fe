package dev.tidewater.engine.controller.log;

import dev.tidewater.engine.port.Address;
import dev.tidewater.engine.port.Network.Knock;
import dev.tidewater.engine.port.Ports;
import dev.tidewater.engine.protocol.Settings;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/**
 * Tells a node that has paused from one that is gone, which need not be waited for. It knocks at the address of a node that has fallen
 * quiet, for as long as somebody asks about it. See journal/decisions/dead-machines.md.
 */
public final class Knocks {
    private static final int TIMEOUTS_REMEMBERED = 2;

    private static final class Door {
        boolean knocking;
        long knockedNanos;
        Knock answer = Knock.UNKNOWN;

        /** When the knock began that gave that answer. */
        long answerNanos;
    }

    private final Ports ports;
    private final Duration timeout;
    private final Map<Address, Door> doors = new HashMap<>();
    private final Recent<Address> knocked = new Recent<>();

    public Knocks(Ports ports, Settings settings) {
        this.ports = ports;
        this.timeout = settings.failureTimeout();
    }

    /**
     * It is unknown until the node has missed two heartbeats, and a knock since then has ended.
     *
     * @param timeoutNanos the node's failure timeout
     */
    public Knock at(Address node, long heardNanos, long timeoutNanos) {
        long now = ports.loop().nanos();
        long quietFromNanos = heardNanos + timeoutNanos / 3;
        if (now < quietFromNanos) {
            return Knock.UNKNOWN;
        }
        Door door = doors.get(node);
        if (door == null || (!door.knocking && now - door.knockedNanos > timeout.toNanos() / 3)) {
            door = knock(node, now);
        }
        return door.answerNanos >= quietFromNanos ? door.answer : Knock.UNKNOWN;
    }

    private Door knock(Address node, long now) {
        knocked.forgetBefore(now - TIMEOUTS_REMEMBERED * timeout.toNanos(), doors::remove);
        knocked.note(node, now);
        Door door = doors.computeIfAbsent(node, _ -> new Door());
        door.knocking = true;
        door.knockedNanos = now;
        ports.network().knock(node, timeout.dividedBy(4), answer -> {
            door.knocking = false;
            door.answer = answer;
            door.answerNanos = now;
        });
        return door;
    }
}
