/** Finds the offsets at which a stage begins to read its topic, in a new job or when an upgrade adds it. */
package dev.tidewater.engine.controller.starts;
