package dev.tidewater.node.host;

import java.util.Optional;

/** What a worker is called, and where it runs. */
public record WorkerName(String id, String host, Optional<String> zone) {}
