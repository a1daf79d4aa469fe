package dev.tidewater.node.local;

import com.sun.management.OperatingSystemMXBean;
import dev.tidewater.node.problem.ProblemException;
import dev.tidewater.node.setup.Endpoint;
import java.io.File;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.lang.management.ManagementFactory;
import java.net.URI;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Starts processes for one command, which holds the cluster's lock, and answers for them until that command ends. */
final class Starter {
    private static final int FEW_CORES = 4;
    private static final String GUEST = "c-new";

    /** The variables that change no result. Any other of ours may stand for an option. */
    private static final String HANDED_DOWN =
            "TIDEWATER_(LOG|KAFKA|PLUGINS|NO_BUILD|WARM_UP|DRAIN_TIMEOUT|DISK_BYTES|BROKER_ARGS|[A-Z]+_OPTS)";

    private final ClusterDirectory directory;
    private final List<Child> children = new ArrayList<>();
    private ClusterRecord record;
    private boolean finished;

    /** What the cluster's file goes on saying, while it is open whether the job will take the new code. */
    private Optional<Blueprint> recorded = Optional.empty();

    /** The address of a controller that is not one of the cluster's own. */
    private Optional<String> guest = Optional.empty();

    private record Child(Member member, Process process, long logStart) {}

    Starter(ClusterDirectory directory, ClusterRecord record) {
        this.directory = directory;
        this.record = record;
    }

    ClusterRecord record() {
        return record;
    }

    /** Starts the broker and the controllers, unless they are running. */
    void startServices() {
        if (record.blueprint().bootstrap().isEmpty() && !record.isRunning(Member.BROKER)) {
            Endpoint clients = Endpoint.parse(record.bootstrap());
            Endpoint quorum = Endpoint.reserve();
            List<String> arguments = new ArrayList<>(List.of(
                    "--dir=" + directory.kafka(),
                    "--cluster-id=" + directory.kafkaClusterId(),
                    "--port=" + clients.port(),
                    "--controller-port=" + quorum.port(),
                    "--set=log.flush.interval.messages=" + (record.blueprint().unflushed() ? Long.MAX_VALUE : 1)));
            record.blueprint().security().brokerTls().ifPresent(tls -> {
                tls.writeClientSettings(directory.kafkaClientSettings());
                arguments.addAll(tls.brokerArguments(clients, quorum));
            });
            start(Member.BROKER, Member.BROKER, arguments, Optional.empty());
        }
        for (int i = 0; i < record.controllers().size(); i++) {
            String id = "c" + (i + 1);
            if (!record.isRunning(id)) {
                startController(id, record.controllers().get(i));
            }
        }
    }

    /** From now on, nodes also know the address of a controller that {@link #startGuest} will start, and the cluster's file keeps its blueprint. */
    void expectGuest(Blueprint present) {
        guest = Optional.of(Endpoint.reserve().toString());
        recorded = Optional.of(present);
    }

    /** Starts a controller beside the cluster's own, with an id that none of those has. */
    Member startGuest() {
        String id = IntStream.iterate(1, number -> number + 1)
                .mapToObj(number -> GUEST + number)
                .filter(name -> !record.isRunning(name))
                .findFirst()
                .orElseThrow();
        startController(id, guest.orElseThrow());
        return started().getLast();
    }

    /** Gives the cluster's file the new blueprint. */
    synchronized void commit() {
        recorded = Optional.empty();
        directory.write(record);
    }

    /** Takes the guests that have ended out of the cluster's file, since nothing is to start them again. */
    synchronized void forgetGuests() {
        guest = Optional.empty();
        record = record.without(member -> isGuest(member) && !member.isAlive());
        write();
    }

    static boolean isGuest(Member member) {
        return member.id().startsWith(GUEST);
    }

    private void startController(String id, String address) {
        List<String> own = new ArrayList<>(record.blueprint().controllerOptions());
        own.add("--listen=" + address);
        own.add("--partitions=" + record.blueprint().partitions());
        record.blueprint().featureLevel().ifPresent(level -> own.add("--feature-level=" + level));
        startNode(id, Member.CONTROLLER, own.toArray(String[]::new));
    }

    private void write() {
        directory.write(recorded.map(record::with).orElse(record));
    }

    /** Gives each the lowest id that is free, so that directories are reused. */
    void startWorkers(int count, String... options) {
        int started = 0;
        for (int number = 1; started < count; number++) {
            String id = "w" + number;
            if (!record.isRunning(id)) {
                List<String> own = new ArrayList<>(List.of("--id=" + id, "--dir=" + directory.worker(id)));
                own.addAll(List.of(options));
                startNode(id, Member.WORKER, own.toArray(String[]::new));
                started++;
            }
        }
    }

    /** Throws if a process has failed. A worker that exits with 0 was dismissed, which is no failure. */
    void checkChildren() {
        for (Child child : children) {
            Process process = child.process();
            if (!process.isAlive()
                    && record.processes().contains(child.member())
                    && !(child.member().is(Member.WORKER) && process.exitValue() == 0)) {
                String id = child.member().id();
                throw new ProblemException("%s exited with code %d: %s (see %s)"
                        .formatted(id, process.exitValue(), lastWords(child), directory.log(id)));
            }
        }
    }

    /** Whether a process has exited as one does that cannot start, such as a worker whose code the job refuses. */
    boolean hasAnyFailedToStart() {
        return children.stream()
                .map(Child::process)
                .anyMatch(process -> !process.isAlive() && (process.exitValue() == 1 || process.exitValue() == 2));
    }

    /** Stops what it started, and starts nothing more. A shutdown hook may call this. */
    synchronized void abandon() {
        if (!finished) {
            finished = true;
            Stopper.stop(started());
        }
    }

    /** Leaves what it started running, whatever becomes of this process. */
    synchronized void keep() {
        finished = true;
    }

    List<Member> started() {
        return children.stream().map(Child::member).toList();
    }

    private void startNode(String id, String kind, String... own) {
        Endpoint http =
                formerHttp(id).filter(_ -> kind.equals(Member.CONTROLLER)).orElseGet(Endpoint::reserve);
        List<String> arguments = new ArrayList<>(List.of(own));
        arguments.addAll(record.blueprint().job().toArguments());
        arguments.add("--bootstrap=" + record.bootstrap());
        arguments.add("--controllers=" + controllerAddresses().collect(Collectors.joining(",")));
        arguments.add(
                "--store=" + record.blueprint().store().orElse(directory.store().toString()));
        arguments.add("--http=" + http);
        if (Runtime.getRuntime().availableProcessors() <= FEW_CORES) {
            // JVMs that start on the same few cores stall healthy workers for too much of the default.
            arguments.add("--set=failure-timeout=3s");
        }
        record.blueprint().settings().forEach(setting -> arguments.add("--set=" + setting));
        LocalSecurity security = record.blueprint().security();
        arguments.addAll(
                security.nodeArguments(directory, record.blueprint().bootstrap().isEmpty()));
        start(id, kind, arguments, Optional.of(security.urlOf(http)));
    }

    /** A guest that an interrupted upgrade has left may be the leader. */
    private Stream<String> controllerAddresses() {
        Stream<String> guests =
                record.alive(Member.CONTROLLER).stream().flatMap(member -> member.guestAddress().stream());
        return Stream.concat(record.controllers().stream(), Stream.concat(guests, guest.stream()))
                .distinct();
    }

    /** Clients have been told a controller's address, so it keeps that through an upgrade. */
    private Optional<Endpoint> formerHttp(String id) {
        return record.processes().stream()
                .filter(member -> member.id().equals(id))
                .flatMap(member -> member.http().stream())
                .map(url -> Endpoint.parse(URI.create(url).getAuthority()))
                .filter(Endpoint::isFree)
                .findFirst();
    }

    private synchronized void start(String id, String kind, List<String> arguments, Optional<String> http) {
        if (finished) {
            throw new ProblemException("interrupted while starting " + id);
        }
        arguments.forEach(Starter::requireEncodable);
        requireEncodable(workerJvmOptions());
        File log = directory.log(id).toFile();
        ProcessBuilder builder = new ProcessBuilder(detacher(), launcher(), kind)
                .directory(directory.root().toFile())
                .redirectInput(new File("/dev/null"))
                .redirectOutput(Redirect.appendTo(log))
                .redirectErrorStream(true);
        builder.command().addAll(arguments);
        if (Runtime.getRuntime().availableProcessors() <= FEW_CORES) {
            // A spare that went on warming up for a minute would take the cores from the workers that have the job.
            builder.environment().putIfAbsent("TIDEWATER_WARM_UP", "1");
        }
        // The cluster's record says all that its processes need, whichever command starts them.
        builder.environment().keySet().removeIf(name -> name.startsWith("TIDEWATER_") && !name.matches(HANDED_DOWN));
        builder.environment().put("TIDEWATER_LIB", record.lib());
        builder.environment().merge("TIDEWATER_WORKER_OPTS", workerJvmOptions(), (given, own) -> given + " " + own);
        long logStart = log.length();
        try {
            Process process = builder.start();
            Member member = new Member(
                    id,
                    kind,
                    process.pid(),
                    StartTimes.of(process.pid()).orElse(""),
                    http,
                    guest.filter(_ -> id.startsWith(GUEST)));
            children.add(new Child(member, process, logStart));
            record = record.with(member);
            write();
        } catch (IOException e) {
            throw new ProblemException("cannot start " + id + ": " + e.getMessage(), e);
        }
    }

    /** The JVM would pass on a question mark for each character that its locale lacks. */
    private static void requireEncodable(String argument) {
        Charset charset = Charset.forName(System.getProperty("sun.jnu.encoding", "UTF-8"), StandardCharsets.UTF_8);
        if (!charset.newEncoder().canEncode(argument)) {
            throw new ProblemException(
                    "cannot pass " + argument + " to a process in " + charset + "; set LC_ALL to a locale with UTF-8");
        }
    }

    private String workerJvmOptions() {
        Blueprint blueprint = record.blueprint();
        return Stream.concat(
                        Stream.of("-Xmx" + blueprint.workerHeap().orElseGet(Starter::defaultHeap)),
                        blueprint.workerJvmOptions().stream())
                .collect(Collectors.joining(" "));
    }

    /** Workers take their whole heap at once, and many of them share this machine. */
    private static String defaultHeap() {
        long memoryBytes =
                ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
        return Math.clamp((memoryBytes >> 20) / 32, 512, 2048) + "m";
    }

    /** Shields a process from its terminal's signals, and keeps its pid. macOS has only the weaker of the two. */
    private static String detacher() {
        return Stream.of("/usr/bin/setsid", "/bin/setsid")
                .filter(path -> Files.isExecutable(Path.of(path)))
                .findFirst()
                .orElse("nohup");
    }

    private static String launcher() {
        return Path.of(System.getProperty("tidewater.home", "."), "tidewater")
                .toAbsolutePath()
                .toString();
    }

    /** Our processes end with their cause. A JVM that cannot start begins with it, and ends with boilerplate. */
    private String lastWords(Child child) {
        try (var log = Files.newInputStream(directory.log(child.member().id()))) {
            log.skipNBytes(child.logStart());
            return new String(log.readAllBytes(), StandardCharsets.UTF_8)
                    .lines()
                    .filter(line -> !line.isBlank() && !line.startsWith("\t") && !line.startsWith("Error: "))
                    .reduce((_, later) -> later)
                    .orElse("it printed no cause")
                    .replaceFirst("^tidewater: ", "");
        } catch (IOException e) {
            return "its log is unreadable";
        }
    }
}
