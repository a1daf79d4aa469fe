/**
 * Changes a running job's stages. A node holds one version of the job's code, so a change is made by two controllers: the leader drains
 * and stops the old graph ({@link dev.tidewater.engine.controller.graph.GraphDrainer}), and one with the new code then takes over and logs
 * the new graph ({@link dev.tidewater.engine.controller.graph.GraphOfferer}). What follows is an ordinary move, from the old workers to new ones.
 *
 * <p>For example, an upgrade adds a stage. Its workers and one controller start with the next graph version, and wait. The leader stops
 * the stages in order, each once it has read all that was sent to it. The new controller then takes the lead, and the waiting workers get
 * the ranges.
 */
package dev.tidewater.engine.controller.graph;
