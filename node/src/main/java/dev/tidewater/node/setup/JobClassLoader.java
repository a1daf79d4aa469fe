package dev.tidewater.node.setup;

import dev.tidewater.api.Job;
import java.net.URL;
import java.net.URLClassLoader;

/**
 * Shows a job the JDK, the API and its own jars, and nothing else of this process, so that its libraries cannot clash with
 * ours. The API is always ours, even if a jar has a copy. It is no sandbox: a job can do all that the JDK allows.
 */
final class JobClassLoader extends URLClassLoader {
    static final String NAME = "job";

    private static final String API = Job.class.getPackageName() + ".";

    static {
        registerAsParallelCapable();
    }

    private final boolean isForWarmUp;

    JobClassLoader(URL[] jars, boolean isForWarmUp) {
        super(NAME, jars, ClassLoader.getPlatformClassLoader());
        this.isForWarmUp = isForWarmUp;
    }

    /** The JVM gives a native library to one class loader only, which must be the real job's. */
    @Override
    protected String findLibrary(String name) {
        if (isForWarmUp) {
            throw new UnsatisfiedLinkError("a warm-up does not load the native library " + name);
        }
        return super.findLibrary(name);
    }

    @Override
    protected Class<?> loadClass(String name, boolean resolve) throws ClassNotFoundException {
        return name.startsWith(API) ? Job.class.getClassLoader().loadClass(name) : super.loadClass(name, resolve);
    }
}
