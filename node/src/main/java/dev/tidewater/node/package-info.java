/**
 * The program that {@code ./tidewater} runs. {@code cli} reads the command line; {@code host} wires the engine to its
 * adapters in a worker or a controller; {@code http} serves the API that {@code remote} calls; {@code local} keeps a
 * whole cluster of processes in one directory.
 */
package dev.tidewater.node;
