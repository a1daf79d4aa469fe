package dev.tidewater.adapters.transport;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.BindException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Loopback ports for processes that will bind them seconds from now. They lie below the kernel's own range, from which
 * any outgoing connection could take one meanwhile. Any thread may call this.
 */
public final class FreePorts {
    private static final int FIRST = 10_000;
    private static final int USUAL_END = 32_000;
    private static final int END = belowTheKernelsRange();
    private static final int TRIES = 1_000;
    private static final Set<Integer> GIVEN_OUT = new HashSet<>();

    private FreePorts() {}

    /** Returns a port that this process will never give out again, nor any other for about a minute. */
    public static synchronized int reserve() {
        for (int i = 0; i < TRIES; i++) {
            int port = ThreadLocalRandom.current().nextInt(FIRST, END);
            if (GIVEN_OUT.add(port) && tryToReserve(port)) {
                return port;
            }
        }
        throw new UncheckedIOException(new BindException("found no free loopback port from " + FIRST + " to " + END));
    }

    /**
     * Leaves the port in TIME_WAIT, by closing a connection from its end first. That refuses this method, which binds
     * without SO_REUSEADDR, but no server, since they all bind with it.
     */
    static boolean tryToReserve(int port) {
        InetSocketAddress address = new InetSocketAddress(InetAddress.getLoopbackAddress(), port);
        try (ServerSocket listener = new ServerSocket();
                Socket caller = new Socket()) {
            listener.setReuseAddress(false);
            listener.bind(address);
            caller.connect(address);
            try (Socket accepted = listener.accept()) {
                accepted.setReuseAddress(true);
            }
            return true;
        } catch (IOException taken) {
            return false;
        }
    }

    /** That range usually starts at 32768, but not everywhere. If it leaves no room, we take our chances within it. */
    private static int belowTheKernelsRange() {
        try {
            String range = Files.readAllLines(Path.of("/proc/sys/net/ipv4/ip_local_port_range"))
                    .getFirst();
            int start = Integer.parseInt(range.strip().replaceFirst("\\s.*", ""));
            return start > FIRST + TRIES ? Math.min(start, USUAL_END) : USUAL_END;
        } catch (IOException notLinux) {
            return USUAL_END;
        }
    }
}
