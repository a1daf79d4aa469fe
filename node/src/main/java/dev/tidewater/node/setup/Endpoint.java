package dev.tidewater.node.setup;

import dev.tidewater.adapters.transport.FreePorts;
import dev.tidewater.node.problem.ProblemException;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.UnknownHostException;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** A host and a port, written {@code host:port} or {@code [::1]:port}. */
public record Endpoint(String host, int port) {
    public static final String LOOPBACK = "127.0.0.1";

    private static final Pattern FORM = Pattern.compile("(?:\\[([^]]+)]|([^:/\\s]+)):([0-9]{1,5})");
    private static final int PROBE_TIMEOUT_MILLIS = 2_000;

    public static Endpoint parse(String text) {
        Matcher parts = FORM.matcher(text);
        if (!parts.matches() || Integer.parseInt(parts.group(3)) > 0xffff) {
            throw new ProblemException("'" + text + "' is not HOST:PORT");
        }
        return new Endpoint(parts.group(parts.group(1) != null ? 1 : 2), Integer.parseInt(parts.group(3)));
    }

    /** For a process that is about to be started on this machine. */
    public static Endpoint reserve() {
        return new Endpoint(LOOPBACK, FreePorts.reserve());
    }

    public static List<Endpoint> parseAll(String commaSeparated) {
        return Stream.of(commaSeparated.split(",", -1)).map(Endpoint::parse).toList();
    }

    public static String join(List<Endpoint> endpoints) {
        return endpoints.stream().map(Endpoint::toString).collect(Collectors.joining(","));
    }

    public InetSocketAddress resolve() {
        InetSocketAddress address = new InetSocketAddress(host, port);
        if (address.isUnresolved()) {
            throw new ProblemException("there is no host named '" + host + "'");
        }
        return address;
    }

    public boolean isFree() {
        try (ServerSocket socket = new ServerSocket()) {
            socket.bind(resolve());
            return true;
        } catch (IOException e) {
            return false;
        }
    }

    /** At any of the name's addresses. */
    public boolean acceptsConnections() {
        try {
            return Stream.of(InetAddress.getAllByName(host)).anyMatch(this::acceptsConnectionsAt);
        } catch (UnknownHostException e) {
            return false;
        }
    }

    private boolean acceptsConnectionsAt(InetAddress address) {
        try (Socket probe = new Socket()) {
            probe.connect(new InetSocketAddress(address, port), PROBE_TIMEOUT_MILLIS);
            return true;
        } catch (IOException e) {
            return false;
        }
    }

    @Override
    public String toString() {
        return (host.contains(":") ? "[" + host + "]" : host) + ":" + port;
    }
}
