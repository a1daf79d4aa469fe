package dev.tidewater.bench.handicap;

import java.nio.file.Path;
import java.util.List;

/** Makes each worker's part of this machine like a small machine of its own: few and slow cores, and little memory for files. */
public final class SmallMachines {
    /**
     * @param count how many workers there are at most, apart from spares
     * @param ballastPercent how much of each core something else takes
     * @param cachedPercent how much of its large files a worker has in the page cache
     */
    public record Shape(int count, int cores, int ballastPercent, int cachedPercent) {}

    private final Shape shape;
    private final Cores cores;
    private boolean hasBegun;

    public SmallMachines(Shape shape) throws InterruptedException {
        this.shape = shape;
        this.cores = new Cores(shape.count(), shape.cores());
    }

    /**
     * May be called again, when there are new workers. Returns false if there are so few cores that some must be shared.
     *
     * @param files the directory that has all the workers' files
     */
    public boolean confine(List<ProcessHandle> workers, List<ProcessHandle> others, Path files)
            throws InterruptedException {
        boolean fits = cores.pin(workers, others);
        if (!hasBegun && shape.ballastPercent() > 0) {
            Ballast.start(cores.ofWorkers(), shape.ballastPercent());
        }
        if (!hasBegun && shape.cachedPercent() < 100) {
            PageCacheLimit.start(files, shape.cachedPercent());
        }
        hasBegun = true;
        return fits;
    }

    /** Lets this process use every core until the next {@link #confine}, as any that it starts then will. */
    public void release() throws InterruptedException {
        cores.unpinSelf();
    }
}
