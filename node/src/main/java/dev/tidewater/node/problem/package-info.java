/** Failures that an operator can act on. */
package dev.tidewater.node.problem;
