/** The threads of a real node: one {@link EventLoop} for the engine, and {@link TaskPools} for whatever blocks. */
package dev.tidewater.adapters.runtime;
