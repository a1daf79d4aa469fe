package dev.tidewater.node.setup;

import dev.tidewater.api.Job;
import dev.tidewater.api.JobProvider;
import dev.tidewater.engine.storage.schema.ExampleValues;
import dev.tidewater.node.problem.ProblemException;
import java.io.IOException;
import java.net.URL;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.ServiceConfigurationError;
import java.util.ServiceLoader;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.jar.JarFile;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Finds and builds a job, from its jars or among the examples on the class path. */
public final class Jobs {
    /** A dot would let one job's topic pass for another's. */
    private static final Pattern NAME = Pattern.compile("[A-Za-z0-9][A-Za-z0-9_-]{0,99}");

    private static final Pattern HOST = Pattern.compile("dev\\.tidewater\\.(engine|adapters|node)\\..*");

    private Jobs() {}

    /** @param base what relative paths start from */
    public static LoadedJob load(JobChoice choice, Path base) {
        if (choice.jars().isEmpty() && choice.provider().isEmpty()) {
            throw new ProblemException("this needs --job or --jar, to say which job to run");
        }
        List<Path> jars = choice.jars().stream().map(base::resolve).toList();
        Map<String, String> parameters = parse(choice.parameters());
        URL[] urls = jars.stream().map(Jobs::urlOf).toArray(URL[]::new);
        ClassLoader loader = jars.isEmpty() ? Jobs.class.getClassLoader() : new JobClassLoader(urls, false);
        return within(loader, () -> {
            JobProvider provider = choose(choice, loader);
            String name = checked(choice.name().orElseGet(provider::name));
            JobChoice named = new JobChoice(
                    Optional.of(provider.name()),
                    choice.jars(),
                    choice.parameters(),
                    Optional.of(name),
                    choice.topicPrefix(),
                    choice.inheritance());
            Job job = build(provider, parameters);
            choice.inheritance().stageOptions().requireVouchedStagesIn(job);
            return new LoadedJob(
                    name,
                    job,
                    () -> copy(named, urls, parameters),
                    named,
                    Digests.of(jars, parameters),
                    loader,
                    jars.isEmpty() || provider.allowsWarmUp());
        });
    }

    /**
     * Has a provider of its own, and classes of its own too, since a job may keep a cache in a static field. The examples on
     * the class path keep nothing in theirs, and share their classes, so that the compiler's work on them is not lost.
     */
    private static LoadedJob.Copy copy(JobChoice choice, URL[] jars, Map<String, String> parameters) {
        ClassLoader loader = jars.length == 0 ? Jobs.class.getClassLoader() : new JobClassLoader(jars, true);
        return within(loader, () -> new LoadedJob.Copy(build(choose(choice, loader), parameters), loader));
    }

    private static <T> T within(ClassLoader loader, Supplier<T> loading) {
        ClassLoader own = Thread.currentThread().getContextClassLoader();
        JobThreads.watchCurrent();
        Thread.currentThread().setContextClassLoader(loader);
        try {
            return loading.get();
        } catch (ServiceConfigurationError | LinkageError e) {
            throw new ProblemException(
                    "cannot load the job: " + describe(e)
                            + ". Its jars must hold all its libraries, and be built for this version of the API"
                            + " and for Java 25 at most",
                    e);
        } finally {
            Thread.currentThread().setContextClassLoader(own);
        }
    }

    /**
     * Whether an uncaught failure has ended a thread that a job's jars started for themselves: their code created it, or
     * is on its stack with none of ours. No work of the node's is lost with such a thread. Must be called on that thread.
     */
    public static boolean endedOwnThread(Throwable failure) {
        return !(failure instanceof OutOfMemoryError)
                && (JobThreads.includeCurrent() || isJobsAlone(List.of(failure.getStackTrace())));
    }

    private static boolean isJobsAlone(List<StackTraceElement> frames) {
        return frames.stream().anyMatch(Jobs::isInJars)
                && frames.stream()
                        .noneMatch(frame -> !isInJars(frame)
                                && HOST.matcher(frame.getClassName()).matches());
    }

    private static boolean isInJars(StackTraceElement frame) {
        return JobClassLoader.NAME.equals(frame.getClassLoaderName());
    }

    private static JobProvider choose(JobChoice choice, ClassLoader loader) {
        List<JobProvider> providers = ServiceLoader.load(JobProvider.class, loader).stream()
                .map(ServiceLoader.Provider::get)
                .toList();
        if (providers.isEmpty()) {
            throw new ProblemException("there is no job in " + String.join(", ", choice.jars())
                    + "; name its JobProvider's class in META-INF/services/" + JobProvider.class.getName());
        }
        List<JobProvider> chosen = providers.stream()
                .filter(provider ->
                        choice.provider().map(provider.name()::equals).orElse(true))
                .toList();
        if (chosen.size() == 1) {
            return chosen.getFirst();
        }
        String trouble = choice.provider()
                .map(name -> "there is " + (chosen.isEmpty() ? "no" : "more than one") + " job named '" + name + "'")
                .orElse("choose a job with --job");
        throw new ProblemException(trouble + "; the jobs are: "
                + providers.stream().map(JobProvider::name).collect(Collectors.joining(", ")));
    }

    private static Job build(JobProvider provider, Map<String, String> parameters) {
        try {
            Job job = provider.jobWith(parameters).requireWhole();
            var _ = new ExampleValues(job);
            return job;
        } catch (IllegalArgumentException e) {
            throw new ProblemException(provider.name() + ": " + Objects.requireNonNullElse(e.getMessage(), e), e);
        } catch (RuntimeException e) {
            throw new ProblemException(provider.name() + " could not be built: " + describe(e), e);
        }
    }

    private static Map<String, String> parse(List<String> assignments) {
        Map<String, String> parameters = new TreeMap<>();
        for (String assignment : assignments) {
            int equals = assignment.indexOf('=');
            if (equals < 1) {
                throw new ProblemException("--param " + assignment + " is not NAME=VALUE");
            }
            String name = assignment.substring(0, equals);
            if (parameters.put(name, assignment.substring(equals + 1)) != null) {
                throw new ProblemException("--param " + name + " is given twice");
            }
        }
        return parameters;
    }

    private static String checked(String name) {
        if (!NAME.matcher(name).matches()) {
            throw new ProblemException(
                    "'" + name + "' cannot name a job; give a --name of up to 100 letters, digits, '-' and '_'");
        }
        return name;
    }

    /** A class loader says nothing about a file that it cannot open. */
    private static URL urlOf(Path jar) {
        if (!Files.isRegularFile(jar)) {
            throw new ProblemException("--jar " + jar + ": there is no such file");
        }
        try (JarFile _ = new JarFile(jar.toFile())) {
            return jar.toUri().toURL();
        } catch (IOException e) {
            throw new ProblemException("--jar " + jar + " cannot be read as a jar: " + e.getMessage(), e);
        }
    }

    /** A wrapper such as {@link ExceptionInInitializerError} says little, and there is only one line. */
    private static String describe(Throwable error) {
        Throwable root = error;
        while (root.getCause() != null) {
            root = root.getCause();
        }
        StackTraceElement[] trace = root.getStackTrace();
        return root + (trace.length == 0 || root instanceof ClassNotFoundException ? "" : " at " + trace[0]);
    }
}
