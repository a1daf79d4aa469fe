package dev.tidewater.engine.protocol;

import dev.tidewater.engine.port.Address;

/**
 * How a worker introduces itself.
 *
 * @param id chosen by the operator; a worker that joins under an id in use waits until that one's term has ended
 * @param http the base URL of its HTTP API
 */
public record WorkerInfo(String id, Address address, String http, long pid, String dir) {}
