/** The command line. A command that fails says why in one line, and {@code Exit} has the codes. */
package dev.tidewater.node.cli;
