package dev.tidewater.api;

/** Names a job so that nodes can find it. Register it as a service, in {@code META-INF/services}. */
public interface JobProvider {
    String name();

    Job<?, ?> job();
}
