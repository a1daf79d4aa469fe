package dev.tidewater.testkit;

import static java.util.Map.entry;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.Job;
import dev.tidewater.api.Output;
import dev.tidewater.api.Ttl;
import dev.tidewater.api.ValueSpec;
import dev.tidewater.engine.storage.schema.Compatibility;
import dev.tidewater.engine.storage.schema.JobSchema;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Versions of a job whose state is a record. It has a time to live, so the record's format is inside another. */
class RecordUpgradeTest {
    private static final Output<String, String> OUT = Output.appends("out", Codecs.STRING, Codecs.STRING);

    private static final String LAST_PAGE = "visit.ttl.lastPage";

    record First(int clicks, String lastPage) {}

    record Second(List<String> pages, long clicks) {}

    record Retyped(long clicks, long lastPage) {}

    @ParameterizedTest
    @EnumSource(names = {"MOVE", "CRASH"})
    void aNewWorkerCarriesOnFromTheOldRecord(Disruption disruption) {
        AtomicReference<Supplier<Job>> code = new AtomicReference<>(RecordUpgradeTest::first);
        JobHarness harness = JobHarness.start(() -> code.get().get(), disruption);
        Input<String, String> clicks = harness.input("clicks", Codecs.STRING, Codecs.STRING);
        clicks.send("ann", "/").send("ann", "/cart");
        assertThat(harness.take(OUT)).last().isEqualTo(entry("ann", "First[clicks=2, lastPage=/cart]"));

        harness.abandonState(LAST_PAGE);
        code.set(RecordUpgradeTest::second);
        clicks.send("ann", "/pay");
        assertThat(harness.take(OUT)).containsExactly(entry("ann", "Second[pages=[/pay], clicks=3]"));
    }

    @Test
    void aNewWorkerThatWouldEraseAFieldIsRefused() {
        AtomicReference<Supplier<Job>> code = new AtomicReference<>(RecordUpgradeTest::first);
        JobHarness harness = JobHarness.start(() -> code.get().get(), Disruption.MOVE);
        Input<String, String> clicks = harness.input("clicks", Codecs.STRING, Codecs.STRING);
        clicks.send("ann", "/");

        code.set(RecordUpgradeTest::second);

        assertThatThrownBy(() -> clicks.send("ann", "/pay")).hasMessageContaining("--abandon-state " + LAST_PAGE);
    }

    @Test
    void anUpgradeIsCheckedAgainstEveryVersionThatHasWritten() {
        Job retyped = job(new Retyped(0, 0), Retyped.class, (old, _) -> old);

        assertThat(obstacle(second(), first())).isEmpty();
        assertThat(obstacle(retyped, second())).isEmpty();
        assertThat(obstacle(retyped, first(), second()).orElseThrow())
                .contains("'visit.ttl': value.lastPage is declared as long, but stored as String");
    }

    @ParameterizedTest
    @EnumSource(names = {"MOVE", "CRASH"})
    void aFieldOfUndeclaredStateIsNotErasedByAnUpgrade(Disruption disruption) {
        record Before(long total) {}
        record After(long sum) {}
        AtomicReference<Supplier<Job>> code = new AtomicReference<>(
                () -> undeclared(new Before(0), Before.class, old -> new Before(old.total() + 1)));
        JobHarness harness = JobHarness.start(() -> code.get().get(), disruption);
        Input<String, String> clicks = harness.input("clicks", Codecs.STRING, Codecs.STRING);
        clicks.send("ann", "/");

        code.set(() -> undeclared(new After(0), After.class, old -> new After(old.sum() + 1)));
        Throwable refusal = catchThrowable(() -> clicks.send("ann", "/cart").send("ann", "/pay"));

        assertThat(refusal).hasMessageContaining("refuses").hasMessageContaining("--abandon-state visit.total");
    }

    private static <T> Job undeclared(T empty, Class<T> type, UnaryOperator<T> next) {
        ValueSpec<T> visit = new ValueSpec<>("visit", Codecs.record(type));
        return Job.reading("clicks", Codecs.STRING, Codecs.STRING)
                .process((_, _, context) ->
                        context.state(visit).set(next.apply(context.state(visit).orElse(empty))));
    }

    private static Optional<String> obstacle(Job reader, Job... writers) {
        return Compatibility.ofState(
                JobSchema.of(reader, List.of(LAST_PAGE, "visit.ttl.pages")),
                Stream.of(writers).map(job -> JobSchema.of(job, List.of())).toList());
    }

    private static Job first() {
        return job(new First(0, ""), First.class, (old, page) -> new First(old.clicks() + 1, page));
    }

    private static Job second() {
        return job(
                new Second(List.of(), 0),
                Second.class,
                (old, page) -> new Second(
                        Stream.concat(old.pages().stream(), Stream.of(page)).toList(), old.clicks() + 1));
    }

    private static <T> Job job(T empty, Class<T> type, BiFunction<T, String, T> next) {
        ValueSpec<T> visit = new ValueSpec<>("visit", Codecs.record(type));
        return Job.reading("clicks", Codecs.STRING, Codecs.STRING)
                .expiring(visit, Ttl.inProcessingTime(Duration.ofDays(1)))
                .writing(OUT)
                .process((user, page, context) -> {
                    T updated = next.apply(context.state(visit).orElse(empty), page);
                    context.state(visit).set(updated);
                    context.emit(OUT, user, String.valueOf(updated));
                });
    }
}
