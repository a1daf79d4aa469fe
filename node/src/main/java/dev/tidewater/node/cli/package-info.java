/** The command line. A command exits with 0 if it worked, 2 if it was misspelt, and otherwise 1, with one line on why. */
package dev.tidewater.node.cli;
