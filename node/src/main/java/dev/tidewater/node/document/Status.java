package dev.tidewater.node.document;

import dev.tidewater.engine.keyspace.PreloadOffsets;
import dev.tidewater.engine.protocol.Gap;
import dev.tidewater.engine.protocol.JobStatus;
import dev.tidewater.engine.protocol.PastPlan;
import dev.tidewater.engine.protocol.RangeStatus;
import dev.tidewater.engine.protocol.Readiness;
import dev.tidewater.engine.protocol.Vitals;
import dev.tidewater.engine.protocol.WorkerInfo;
import dev.tidewater.engine.protocol.problem.Problem;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * The answer to {@code GET /v1/status}; {@link JobStatus} explains the figures.
 *
 * @param http the base URL of the node that answered
 * @param controller the address of the controller that leads
 * @param codedProblems one for each of the reasons in {@code health}, and for code that was refused or is waiting; absent from a node of a release that had no codes
 * @param workers all that are not spares
 * @param unowned the ranges that no worker has now
 * @param hotKeys the hottest first; absent from a node of a release that named none
 * @param ending present if the job was started with {@code --until}
 * @param gaps for each topic, the latest that a range has gone through in the last 15 minutes; absent from a node of a release that named none
 */
public record Status(
        String job,
        Health health,
        String bootstrap,
        String http,
        String controller,
        boolean running,
        int wantedWorkers,
        Capacity capacity,
        int partitions,
        List<StageProgress> stages,
        List<String> problems,
        Optional<List<Problem>> codedProblems,
        JobStatus.Plan plan,
        List<PastPlan> history,
        List<Worker> workers,
        List<Worker> spares,
        List<Range> unowned,
        Optional<Features> features,
        Optional<List<HotKey>> hotKeys,
        Optional<Ending> ending,
        Optional<List<Gap>> gaps) {

    private static final Comparator<Worker> W2_BEFORE_W10 =
            Comparator.comparingInt((Worker worker) -> worker.id().length()).thenComparing(Worker::id);

    public static Status of(JobStatus status, long nowMillis, String bootstrap, String http) {
        List<Worker> all = status.workers().stream()
                .map(worker -> Worker.of(worker, status.stages()))
                .sorted(W2_BEFORE_W10)
                .toList();
        return new Status(
                status.job(),
                Health.of(status),
                bootstrap,
                http,
                status.controller().text(),
                status.running(),
                status.wantedWorkers(),
                Capacity.of(status),
                status.partitions(),
                StageProgress.of(status, nowMillis),
                Health.problemsOf(status).stream().map(Problem::text).toList(),
                Optional.of(Health.reasonsOf(status)),
                status.plan(),
                status.history(),
                all.stream().filter(worker -> !worker.is(JobStatus.Role.SPARE)).toList(),
                all.stream().filter(worker -> worker.is(JobStatus.Role.SPARE)).toList(),
                status.unowned().stream()
                        .map(range -> Range.of(range, status.stages()))
                        .toList(),
                Features.of(status),
                Optional.of(status.hotKeys().stream()
                        .map(hot ->
                                new HotKey(Vitals.textOf(hot.key()), hot.range().toString(), hot.eventsPerSecond()))
                        .toList()),
                Ending.of(status),
                Optional.of(status.gaps()));
    }

    public List<Worker> workersAndSpares() {
        return Stream.concat(workers.stream(), spares.stream()).toList();
    }

    public boolean hasEnded() {
        return ending.filter(Ending::ended).isPresent();
    }

    public long activeWorkers() {
        return workers.stream()
                .filter(worker -> worker.is(JobStatus.Role.ACTIVE))
                .count();
    }

    public Status withProblems(List<Problem> more) {
        List<String> texts = more.stream().map(Problem::text).toList();
        return new Status(
                job,
                health.with(texts),
                bootstrap,
                http,
                controller,
                running,
                wantedWorkers,
                capacity,
                partitions,
                stages,
                Stream.concat(problems.stream(), texts.stream()).toList(),
                codedProblems.map(
                        coded -> Stream.concat(coded.stream(), more.stream()).toList()),
                plan,
                history,
                workers,
                spares,
                unowned,
                features,
                hotKeys,
                ending,
                gaps);
    }

    private static String lowerCase(Enum<?> value) {
        return value.name().toLowerCase(Locale.ROOT);
    }

    /** A key with a noticeable share of its worker's events in the last few seconds. */
    public record HotKey(String key, String range, long eventsPerSecond) {}

    /** A worker in its present term. */
    public record Worker(
            String id,
            long pid,
            String dir,
            String address,
            String http,
            Optional<String> machine,
            Optional<String> zone,
            long term,
            String role,
            String stance,
            WorkerCounters counters,
            List<Range> ranges) {

        static Worker of(JobStatus.Worker worker, List<JobStatus.Stage> stages) {
            WorkerInfo info = worker.info();
            return new Worker(
                    info.id(),
                    info.pid(),
                    info.dir(),
                    info.address().text(),
                    info.http(),
                    info.host(),
                    info.zone(),
                    worker.term().number(),
                    lowerCase(worker.role()),
                    lowerCase(worker.stance()),
                    WorkerCounters.of(worker.counters()),
                    worker.ranges().stream()
                            .map(range -> Range.of(range, stages))
                            .toList());
        }

        public boolean is(Readiness wanted) {
            return stance.equals(lowerCase(wanted));
        }

        public boolean is(JobStatus.Role wanted) {
            return role.equals(lowerCase(wanted));
        }
    }

    /**
     * A range, which holds the key hashes {@code from} up to but not including {@code until}.
     *
     * @param partition as the job numbers those of all its stages
     * @param topicPartition as Kafka numbers it, in the stage's topic
     * @param lag -1 if it is not known
     */
    public record Range(
            String range,
            int partition,
            String stage,
            int topicPartition,
            int from,
            int until,
            long epoch,
            String phase,
            long offset,
            long lag,
            Optional<Long> watermark,
            long eventsPerSecond,
            long bytes,
            long bytesLeft,
            Optional<String> problem,
            Optional<String> waitsFor,
            long stalledMillis) {

        static Range of(RangeStatus status, List<JobStatus.Stage> stages) {
            JobStatus.Stage stage = stages.stream()
                    .filter(it -> it.has(status.range()))
                    .findFirst()
                    .orElseThrow();
            return new Range(
                    status.range().toString(),
                    status.range().partition(),
                    stage.name(),
                    stage.indexOf(status.range()),
                    status.range().slice().from(),
                    status.range().slice().until(),
                    status.epoch().number(),
                    lowerCase(status.phase()),
                    PreloadOffsets.shown(stage.homeOffsetOf(status)),
                    status.lag(),
                    status.watermark(),
                    status.eventsPerSecond(),
                    status.bytes(),
                    status.bytesLeft(),
                    status.problem().map(Problem::text),
                    status.waitsFor().map(Status::lowerCase),
                    status.stalledMillis());
        }

        public boolean is(RangeStatus.Phase wanted) {
            return phase.equals(lowerCase(wanted));
        }
    }
}
