package dev.tidewater.node.drill;

import dev.tidewater.api.JobProvider;
import dev.tidewater.node.setup.LoadedJob;
import java.io.IOException;
import java.io.InputStream;
import java.lang.classfile.ClassFile;
import java.lang.classfile.constantpool.ClassEntry;
import java.lang.classfile.constantpool.PoolEntry;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.ServiceLoader;
import java.util.Set;
import java.util.function.BooleanSupplier;

/**
 * Loads and verifies the classes that a job's provider names, and those that they name, nearest first. It initializes none, so it
 * runs none of the job's code.
 */
final class ClassPreloader {
    /** A class takes about a millisecond and 6 KB. */
    private static final int MAX_CLASSES = 3000;

    private ClassPreloader() {}

    static void run(LoadedJob job, BooleanSupplier isStopped) {
        List<String> providers = ServiceLoader.load(JobProvider.class, job.loader()).stream()
                .map(provider -> provider.type().getName())
                .toList();
        var _ = load(job.loader(), providers, isStopped);
    }

    /** Returns the names of those that it has loaded, apart from the JDK's. */
    static List<String> load(ClassLoader loader, List<String> roots, BooleanSupplier isStopped) {
        List<String> names = new ArrayList<>(roots);
        Set<String> seen = new HashSet<>(names);
        List<String> loaded = new ArrayList<>();
        for (int i = 0; i < Math.min(names.size(), MAX_CLASSES) && !isStopped.getAsBoolean(); i++) {
            try {
                Class<?> type = Class.forName(names.get(i), false, loader);
                if (loader.equals(type.getClassLoader())
                        || type.getName().startsWith(JobProvider.class.getPackageName())) {
                    // Reflection has the JVM verify and link it.
                    var _ = type.getDeclaredConstructors();
                    loaded.add(type.getName());
                    namedBy(type).stream().filter(seen::add).forEach(names::add);
                }
            } catch (ClassNotFoundException | LinkageError | IOException | IllegalArgumentException _) {
                // Libraries name optional ones that the job lacks.
            }
        }
        return loaded;
    }

    private static List<String> namedBy(Class<?> type) throws IOException {
        List<String> names = new ArrayList<>();
        try (InputStream file = type.getResourceAsStream("/" + type.getName().replace('.', '/') + ".class")) {
            if (file != null) {
                for (PoolEntry entry : ClassFile.of().parse(file.readAllBytes()).constantPool()) {
                    if (entry instanceof ClassEntry named
                            && !named.asInternalName().startsWith("[")) {
                        names.add(named.asInternalName().replace('/', '.'));
                    }
                }
            }
        }
        return names;
    }
}
