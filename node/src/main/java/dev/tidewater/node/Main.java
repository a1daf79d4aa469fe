package dev.tidewater.node;

import dev.tidewater.node.cli.Commands;

/** The entry point of nodes and operator commands. */
public final class Main {
    private Main() {}

    public static void main(String[] args) {
        System.exit(Commands.execute(args));
    }
}
