/**
 * Messages between nodes, over TCP. A connection carries one lane in one direction: a {@link Link} dials and writes,
 * and a {@link FrameReader} at the other end reads into the lane's {@link Inbox}. {@link Frames} gives the bytes,
 * which {@link MutualTls} may wrap.
 *
 * <p>Everything here runs on one I/O thread, except where a class says otherwise. With TLS, connections are accepted
 * on a second thread, and come to the first by a {@link Handover}.
 */
package dev.tidewater.adapters.transport;
