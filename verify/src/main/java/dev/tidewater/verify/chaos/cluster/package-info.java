/** Real brokers, controllers and workers on this machine, and the ways to break them. */
package dev.tidewater.verify.chaos.cluster;
