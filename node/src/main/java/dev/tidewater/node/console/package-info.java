/**
 * The web console: the documents that it polls, and the files of the page, which are in this package's resources. The page
 * reads keys and rescales through the same API as any other client.
 */
package dev.tidewater.node.console;
