package dev.tidewater.node;

import dev.tidewater.node.cli.Commands;
import java.security.Security;
import java.util.Optional;

/** The entry point of nodes and operator commands. */
public final class Main {
    private Main() {}

    public static void main(String[] args) {
        // The JDK's java.security file would override the option in conf/common.options.
        Optional.ofNullable(System.getProperty("sun.net.inetaddr.negative.ttl"))
                .ifPresent(seconds -> Security.setProperty("networkaddress.cache.negative.ttl", seconds));
        System.exit(Commands.execute(args));
    }
}
