package dev.tidewater.verify.chaos.cluster;

import static java.util.stream.Collectors.joining;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Network, mount and process namespaces of the run's own, in which each node has an address and each worker a small
 * disk. The whole run starts again inside them, so the machine's network and mounts are never touched, and the kernel
 * clears everything away however the run ends.
 */
public final class Sandbox {
    /** In a block that RFC 2544 sets aside for tests, so that it is nobody's real address. */
    static final String STORE_HOST = "198.18.0.2";

    private static final String INSIDE = "TIDEWATER_CHAOS_SANDBOX";

    /** In a session of its own, because paused processes get a hang-up when the shell that started their group exits. */
    private static final String UNSHARE = "setsid --wait unshare --net --mount --pid --fork --kill-child --mount-proc";

    private static final String WIRING = """
            mkdir -p /run/netns
            mount -t tmpfs netns /run/netns
            ip link set lo up
            ip link add name hub address 02:00:00:00:00:01 type bridge
            ip address add 198.18.0.1/16 dev hub
            ip address add %s/16 dev hub
            ip link set dev hub up
            """.formatted(STORE_HOST);

    /** Which of a node's packets a cut loses. */
    enum Direction {
        BOTH_WAYS,
        INBOUND,
        OUTBOUND,
        /** Only connections that the node opens; those that others open to it work. */
        DIALLING
    }

    private final AtomicInteger cuts = new AtomicInteger();
    private int hosts;

    Sandbox() throws IOException {
        Shell.run(WIRING);
    }

    public static boolean isInside() {
        return System.getenv(INSIDE) != null;
    }

    /** It takes Linux, root, util-linux, iproute2 and nftables. */
    public static boolean isAvailable() {
        try {
            Shell.run(UNSHARE + " sh -ec \"$1\"", WIRING + "ip netns add probe; nft add table ip probe");
            return true;
        } catch (IOException _) {
            return false;
        }
    }

    /** Runs a command in new namespaces, and returns its exit code. */
    public static int enter(List<String> command) throws IOException {
        List<String> line = new ArrayList<>(List.of(UNSHARE.split(" ", -1)));
        line.addAll(command);
        ProcessBuilder builder = new ProcessBuilder(line).inheritIO();
        builder.environment().put(INSIDE, "1");
        Process process = builder.start();
        Runtime.getRuntime().addShutdownHook(new Thread(process::destroyForcibly));
        return process.onExit().join().exitValue();
    }

    /** Makes a network namespace of this name, and returns its address. */
    String addHost(String name) throws IOException {
        hosts++;
        String address = "198.18." + (1 + hosts / 200) + "." + (1 + hosts % 200);
        Shell.run("""
                ip netns add "$1"
                ip link add name "$1" type veth peer name eth0 netns "$1"
                ip link set dev "$1" master hub up
                ip -n "$1" address add "$2/16" dev eth0
                ip -n "$1" link set dev eth0 up
                ip -n "$1" link set dev lo up
                """, name, address);
        return address;
    }

    List<String> prefixToRunOn(String name) {
        return List.of("ip", "netns", "exec", name);
    }

    /** The checker's own clients are never cut off, so they can go on asking a node that others have given up on. */
    Repair cut(Node node, List<Endpoint> others, Direction direction) throws IOException {
        String hostSet = others.stream().map(Endpoint::host).distinct().collect(joining(", ", "{ ", " }"));
        String portSet = others.stream().map(other -> "" + other.port()).collect(joining(", ", "{ ", " }"));
        String in = "chain inbound { type filter hook input priority 0; ip saddr " + hostSet + " drop; };";
        String out = "chain outbound { type filter hook output priority 0; ip daddr " + hostSet + " %s drop; };";
        String chains = switch (direction) {
            case BOTH_WAYS -> in + out.formatted("");
            case INBOUND -> in;
            case OUTBOUND -> out.formatted("");
            case DIALLING -> out.formatted("tcp dport " + portSet);
        };
        return addTable(node, chains);
    }

    private Repair addTable(Node node, String chains) throws IOException {
        String table = "table ip cut" + cuts.incrementAndGet();
        String nft = "ip netns exec \"$1\" nft \"$2\"";
        Shell.run(nft, node.name(), table + " { " + chains + " }");
        return () -> Shell.run(nft, node.name(), "delete " + table);
    }

    /** Resets a node's connections to an endpoint, and leads new ones through a relay that holds up every piece. */
    Repair delay(Node node, Endpoint target, int millis) throws IOException {
        Relay relay = new Relay(STORE_HOST, target);
        Repair _ = relay.slowDown(millis);
        String match = "ip daddr " + target.host() + " tcp dport " + target.port();
        String chains = "chain detour { type nat hook output priority -100; %s dnat to %s; };"
                        .formatted(match, relay.endpoint())
                + "chain old { type filter hook output priority 0; %s reject with tcp reset; };".formatted(match);
        Repair direct = addTable(node, chains);
        return () -> {
            direct.run();
            Repair _ = relay.takeDown();
            relay.close();
        };
    }

    void mountDisk(Path directory) throws IOException {
        Shell.run("mount -t tmpfs -o size=50% disk \"$1\"", directory);
    }

    void unmountDisk(Path directory) throws IOException {
        Shell.run("umount \"$1\"", directory);
    }

    /**
     * Shrinks a disk to what it holds. That is refused if it has grown since it was measured. A writer that keeps winning
     * that race is given a little room, which it fills at once, and the disk is then shrunk to what it holds after all.
     */
    Repair fill(Path disk) throws IOException {
        Shell.run("""
                shrink() { mount -o remount,size=$(($(df -k --output=used "$1" | tail -n 1) + $2))k "$1"; }
                for attempt in $(seq 50); do
                  shrink "$1" 1 && exit 0
                  shrink "$1" $((attempt * 256)) || true
                done
                exit 1
                """, disk);
        return () -> Shell.run("mount -o remount,size=50% \"$1\"", disk);
    }
}
