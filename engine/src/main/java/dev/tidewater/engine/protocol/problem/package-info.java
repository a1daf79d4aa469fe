/**
 * What nodes tell an operator. To report a new kind of problem, add a constant to the enum of its area, in alphabetical order, and
 * give it an entry in docs/runbook.md. Add one only if an operator would do something else about it than about those that exist.
 *
 * {@snippet :
 * OutputProblem.OUTPUT_GREW.of(topic, "output " + topic + " has gained partitions").withRemedy(command)
 * }
 */
package dev.tidewater.engine.protocol.problem;
