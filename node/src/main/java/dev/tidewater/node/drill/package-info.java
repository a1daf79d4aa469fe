/** Warms a node's code as it starts, so that a worker's first range and a controller's first plan do not run in the interpreter. */
package dev.tidewater.node.drill;
