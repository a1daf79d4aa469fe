/**
 * All that the engine knows of the world. Real adapters and the simulator implement the same ports.
 *
 * <p>A node's engine runs on one thread, its {@link dev.tidewater.engine.port.Loop}. It calls {@code Log}, {@code
 * Network} and {@code Tasks} from there; they never block, and answer later on the same thread, never from within the
 * call. {@code Disk} and {@code ObjectStore} do block, and are used only inside tasks. Nobody changes an array after passing
 * it through a port.
 */
package dev.tidewater.engine.port;
