/**
 * What nodes and operators say to each other, and the settings that they share.
 *
 * <p>For example, a worker sends a {@code Message.Join}, is answered with a {@code Message.Assignment}, and from then on sends heartbeats
 * with a {@code Report}. Whatever needs an answer of its own, such as a fetch or a read, is a {@code Request} that goes through the
 * {@code RpcEndpoint}.
 */
package dev.tidewater.engine.protocol;
