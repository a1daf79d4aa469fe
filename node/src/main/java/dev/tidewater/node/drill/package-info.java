/** Warms a worker's code before it joins, so that the first range it is given does not run in the interpreter. */
package dev.tidewater.node.drill;
