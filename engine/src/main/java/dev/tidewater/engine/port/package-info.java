/**
 * All that the engine knows of the world. Real adapters and the simulator implement the same ports.
 *
 * <p>A node's engine runs on one thread, its {@link dev.tidewater.engine.port.Loop}. It calls {@code Log}, {@code
 * Network} and {@code Tasks} from there; they never block, and answer later on the same thread, never from within the
 * call. {@code Disk} and {@code ObjectStore} do block, and are used only inside tasks. Nobody changes an array after passing
 * it through a port.
 *
 * <p>For example, to load a page, the engine submits a task that reads the {@code Disk}, and gets the result in a later turn of the loop.
 * On a worker, a thread pool runs that task. In the simulator, the seed decides when it runs and whether it fails.
 */
package dev.tidewater.engine.port;
