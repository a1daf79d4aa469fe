/**
 * The engine's ports, each as unkind as its contract allows. {@code SimLoop} is a process; {@code SimLog} is its client of
 * {@code SimKafka}, whose rules are in {@code SimPartition}. They offer ways to fail, and do not decide when.
 */
package dev.tidewater.verify.sim.ports;
