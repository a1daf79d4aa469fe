/** What an operator chooses, parsed and checked before anything starts: the job, its settings and addresses. */
package dev.tidewater.node.setup;
