/** What nodes and operators say to each other, and the settings that they share. */
package dev.tidewater.engine.protocol;
