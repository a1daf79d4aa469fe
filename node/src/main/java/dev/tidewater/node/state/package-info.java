/** A job's state as JSON: reads by name, and savepoints with their exports. The engine deals only in cells. */
package dev.tidewater.node.state;
