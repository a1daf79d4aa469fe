package dev.tidewater.node.setup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidewater.api.JobProvider;
import dev.tidewater.node.problem.ProblemException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicReference;
import java.util.spi.ToolProvider;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class JobsTest {
    private static final String PROVIDER = """
            import dev.tidewater.api.*;
            public class Mine implements JobProvider {
                public String name() { return "mine"; }
                public static class Own implements Runnable { public void run() { throw new Error("own"); } }
                public static Thread threadFor(Runnable work) { return new Thread(work); }
                static int builtByClass;
                int builtByProvider;
                public Job job(Parameters parameters) {
                    if (++builtByClass + ++builtByProvider > 2) {
                        throw new IllegalStateException("this class or provider has built a job before");
                    }
                    String topic = com.fasterxml.jackson.core.JsonFactory.onlyInTheirs() + parameters.integer("n", 0);
                    if (Thread.currentThread().getContextClassLoader() != Mine.class.getClassLoader()) {
                        throw new IllegalStateException("the thread's class loader is not the job's");
                    }
                    return Job.reading(topic, Codecs.STRING, Codecs.STRING).process((key, value, context) -> {});
                }
            }
            """;
    private static final String THEIR_JACKSON = """
            package com.fasterxml.jackson.core;
            public class JsonFactory { public static String onlyInTheirs() { return "theirs"; } }
            """;

    @TempDir
    static Path directory;

    @BeforeAll
    static void buildJars() throws IOException {
        Path classes = directory.resolve("classes");
        String api = JobProvider.class
                .getProtectionDomain()
                .getCodeSource()
                .getLocation()
                .getPath();
        tool(
                "javac",
                "-d",
                classes,
                "-cp",
                api,
                Files.writeString(directory.resolve("Mine.java"), PROVIDER),
                Files.writeString(directory.resolve("JsonFactory.java"), THEIR_JACKSON));
        Path services = Files.createDirectories(classes.resolve("META-INF/services"));
        Files.writeString(services.resolve(JobProvider.class.getName()), "Mine");
        Files.writeString(
                Files.createDirectories(classes.resolve("dev/tidewater/api")).resolve("Job.class"), "stale");
        tool(
                "jar",
                "cf",
                directory.resolve("job.jar"),
                "-C",
                classes,
                "Mine.class",
                "-C",
                classes,
                "Mine$Own.class",
                "-C",
                classes,
                "META-INF");
        tool("jar", "cf", directory.resolve("library.jar"), "-C", classes, "com", "-C", classes, "dev");
    }

    @Test
    void aJobGetsItsOwnVersionOfALibraryThatWeUseTooButOurApi() {
        LoadedJob loaded = load(null, "job.jar library.jar", "n=7", null);
        assertThat(loaded.name()).isEqualTo("mine");
        assertThat(loaded.job().stages().getFirst().input()).isEqualTo("theirs7");
    }

    @Test
    void aJobSeesNothingOfOursButTheApi() {
        ClassLoader loader = load(null, "job.jar library.jar", null, null).loader();
        for (Class<?> ours : List.of(Jobs.class, org.slf4j.Logger.class, com.fasterxml.jackson.core.JsonParser.class)) {
            assertThatThrownBy(() -> loader.loadClass(ours.getName())).isInstanceOf(ClassNotFoundException.class);
        }
        assertThat(loader.resources("META-INF/services/" + JobProvider.class.getName()))
                .hasSize(1);
    }

    @Test
    void aThreadThatTheJobStartedIsToldFromOneOfOurs() throws Exception {
        Runnable own = (Runnable) load(null, "job.jar library.jar", null, null)
                .loader()
                .loadClass("Mine$Own")
                .getConstructor()
                .newInstance();
        AtomicReference<Throwable> uncaught = new AtomicReference<>();

        Thread.ofPlatform()
                .uncaughtExceptionHandler((_, failure) -> uncaught.set(failure))
                .start(own)
                .join();

        assertThat(uncaught.get()).matches(Jobs::endedOwnThread);
        assertThatThrownBy(own::run).matches(failure -> !Jobs.endedOwnThread(failure));
    }

    @Test
    void aFailureWithNoStackIsToldByWhoCreatedItsThread() throws Exception {
        Error quiet = new Error();
        quiet.setStackTrace(new StackTraceElement[0]);
        List<Boolean> isOwn = new CopyOnWriteArrayList<>();
        Runnable work = () -> isOwn.add(Jobs.endedOwnThread(quiet));
        Thread jobs = (Thread) load(null, "job.jar library.jar", null, null)
                .loader()
                .loadClass("Mine")
                .getMethod("threadFor", Runnable.class)
                .invoke(null, work);

        for (Thread thread : List.of(jobs, new Thread(work))) {
            thread.start();
            thread.join();
        }

        assertThat(isOwn).containsExactly(true, false);
    }

    @Test
    void aJobFromJarsIsNotWarmedUpUnasked() {
        assertThat(load(null, "job.jar library.jar", null, null).allowsWarmUp()).isFalse();
    }

    @Test
    void theCopyForAWarmUpSharesNeitherTheProviderNorItsStaticFields() {
        LoadedJob loaded = load(null, "job.jar library.jar", "n=7", "renamed");

        LoadedJob.Copy copy = loaded.another().get();

        assertThat(copy.job().stages().getFirst().input()).isEqualTo("theirs7");
        assertThat(copy.job().stages().getFirst().function().getClass().getClassLoader())
                .isSameAs(copy.loader())
                .isNotSameAs(loaded.loader());
    }

    @Test
    void aBuildDependsOnTheParametersButNotOnTheName() {
        String build = load(null, "job.jar library.jar", "n=1", null).build();
        assertThat(load(null, "job.jar library.jar", "n=1", "other").build()).isEqualTo(build);
        assertThat(load(null, "job.jar library.jar", "n=2", null).build()).isNotEqualTo(build);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            absent.jar          |          |         |     | there is no such file
            Mine.java           |          |         |     | cannot be read as a jar
            library.jar         |          |         |     | name its JobProvider's class in META-INF/services
            job.jar             |          |         |     | com.fasterxml.jackson.core.JsonFactory. Its jars must hold all its libraries
            job.jar library.jar | metering |         |     | there is no job named 'metering'; the jobs are: mine
            job.jar library.jar |          | n=x     |     | mine: the parameter 'n' is 'x', but must be a whole number
            job.jar library.jar |          | m=1     |     | mine: the job has no parameter 'm'; it takes n
            job.jar library.jar |          | n       |     | is not NAME=VALUE
            job.jar library.jar |          | n=1 n=2 |     | is given twice
            job.jar library.jar |          |         | a.b | cannot name a job
            """)
    void saysWhatIsWrong(String jars, String provider, String parameters, String name, String explanation) {
        assertThatThrownBy(() -> load(provider, jars, parameters, name))
                .isInstanceOf(ProblemException.class)
                .hasMessageContaining(explanation);
    }

    private static LoadedJob load(String provider, String jars, String parameters, String name) {
        List<String> assignments = parameters == null ? List.of() : List.of(parameters.split(" "));
        return Jobs.load(
                new JobChoice(
                        Optional.ofNullable(provider),
                        List.of(jars.split(" ")),
                        assignments,
                        Optional.ofNullable(name),
                        Optional.empty(),
                        Inheritance.NONE),
                directory);
    }

    private static void tool(String name, Object... arguments) {
        String[] words = Arrays.stream(arguments).map(String::valueOf).toArray(String[]::new);
        assertThat(ToolProvider.findFirst(name).orElseThrow().run(System.out, System.err, words))
                .isZero();
    }
}
