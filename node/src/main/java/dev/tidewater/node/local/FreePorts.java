package dev.tidewater.node.local;

import dev.tidewater.node.problem.ProblemException;
import dev.tidewater.node.setup.Endpoint;
import java.io.IOException;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Loopback ports for processes that will bind them seconds from now. They lie below the kernel's own range, from which
 * any outgoing connection could take one meanwhile.
 */
final class FreePorts {
    private static final int FIRST = 10_000;
    private static final int USUAL_END = 32_000;
    private static final int END = belowTheKernelsRange();
    private static final int TRIES = 1_000;
    private static final Set<Integer> GIVEN_OUT = new HashSet<>();

    private FreePorts() {}

    static synchronized Endpoint next() {
        for (int i = 0; i < TRIES; i++) {
            Endpoint endpoint =
                    new Endpoint(Endpoint.LOOPBACK, ThreadLocalRandom.current().nextInt(FIRST, END));
            if (GIVEN_OUT.add(endpoint.port()) && isFree(endpoint)) {
                return endpoint;
            }
        }
        throw new ProblemException("found no free port on " + Endpoint.LOOPBACK + " from " + FIRST + " to " + END);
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

    static boolean isFree(Endpoint endpoint) {
        try (ServerSocket socket = new ServerSocket()) {
            socket.bind(endpoint.resolve());
            return true;
        } catch (IOException e) {
            return false;
        }
    }
}
