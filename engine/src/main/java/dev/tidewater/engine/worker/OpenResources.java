package dev.tidewater.engine.worker;

import dev.tidewater.api.Job;
import dev.tidewater.api.Resource;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.Consumer;

/** The resources of one instance of a job, from before its first call until after its last. Whoever hosts a worker holds them. */
public final class OpenResources {
    private final Deque<Resource> opened = new ArrayDeque<>();

    private OpenResources() {}

    /** If one cannot be opened, this closes the earlier ones and throws what it threw. */
    public static OpenResources of(Job job) throws Exception {
        OpenResources all = new OpenResources();
        try {
            for (Resource resource : job.resources()) {
                resource.open();
                all.opened.push(resource);
            }
        } catch (Exception | LinkageError e) {
            all.close(e::addSuppressed);
            throw e;
        }
        return all;
    }

    public boolean isEmpty() {
        return opened.isEmpty();
    }

    /** Closes each one, whatever the others throw. */
    public void close(Consumer<Exception> onFailure) {
        while (!opened.isEmpty()) {
            try {
                opened.pop().close();
            } catch (Exception e) {
                onFailure.accept(e);
            }
        }
    }
}
