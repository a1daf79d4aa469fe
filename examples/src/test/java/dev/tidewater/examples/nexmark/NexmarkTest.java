package dev.tidewater.examples.nexmark;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.Job;
import dev.tidewater.api.JobProvider;
import dev.tidewater.api.Output;
import dev.tidewater.api.Parameters;
import dev.tidewater.api.Stage;
import dev.tidewater.examples.nexmark.Event.Auction;
import dev.tidewater.examples.nexmark.Event.Bid;
import dev.tidewater.examples.nexmark.Event.Person;
import dev.tidewater.testkit.Disruption;
import dev.tidewater.testkit.JobHarness;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;

class NexmarkTest {
    private static final long END = 10_000_000;
    private static final Timing TIMING = Timing.of(Parameters.none());

    static Stream<JobProvider> singleQueries() {
        return Stream.of(new Nexmark.Q3(), new Nexmark.Q5(), new Nexmark.Q8(), new Nexmark.Q11());
    }

    @ParameterizedTest
    @MethodSource("singleQueries")
    void eachQueryAloneGivesTheBatchAnswer(JobProvider query) {
        Generator generator = new Generator(1, 0, 200, Duration.ofSeconds(3));
        List<Event> events =
                LongStream.range(0, 10_000).mapToObj(generator::event).toList();

        check(query, Disruption.NONE, events, 1000);
    }

    /** Most bids are left out, so that few events reach every query. */
    @ParameterizedTest
    @EnumSource(names = {"MOVE", "CRASH"})
    void allQueriesGiveTheBatchAnswerWithADisruptionAtEveryEvent(Disruption disruption) {
        Generator generator = new Generator(2, 0, 20, Duration.ofSeconds(15));
        List<Event> events = LongStream.range(0, 1000)
                .filter(number -> number % 50 < 6)
                .mapToObj(generator::event)
                .toList();

        check(new Nexmark(), disruption, events, 1);
    }

    @Test
    void theBatchAnswersAreThoseWorkedOutByHand() {
        List<Event> persons = List.of(
                new Person(1, "Ada", "", "Salem", "OR", 9_999), new Person(2, "Bo", "", "Tacoma", "WA", 10_000));
        List<Event> auctions = List.of(
                new Auction(7, "", 1, 10, 0, 0, 10_000),
                new Auction(8, "", 2, 10, 0, 0, 19_999),
                new Auction(9, "", 1, 11, 0, 0, 19_999));
        Bid late = new Bid(7, 1, 0, 15_998);
        List<Event> bids = List.of(
                new Bid(7, 1, 0, 0), new Bid(8, 1, 0, 9_999), new Bid(8, 1, 0, 19_999), late, new Bid(7, 2, 0, 15_999));
        Duration ten = Duration.ofSeconds(10);

        Batch batch = new Batch(
                List.of(persons, auctions, bids), new Timing(ten.multipliedBy(2), ten, ten, TIMING.lateness()), END);
        Batch usual = new Batch(List.of(persons, auctions, bids), TIMING, END);

        assertThat(usual.late()).containsExactly(late);
        assertThat(rows(usual, Result.Q3)).containsExactly(new Result.LocalItem("Ada", "Salem", "OR", 7));
        assertThat(rows(usual, Result.Q8)).containsExactly(new Result.NewSeller(2, "Bo", 10_000));
        assertThat(rows(usual, Result.Q11))
                .containsExactlyInAnyOrder(
                        new Result.Visit(1, 2, 0, 19_999),
                        new Result.Visit(1, 1, 19_999, 29_999),
                        new Result.Visit(2, 1, 15_999, 25_999));
        assertThat(rows(batch, Result.Q5))
                .map(Result.HotItem.class::cast)
                .map(hot -> hot.windowEnd() + ": " + hot.auction() + " x" + hot.bids())
                .containsExactlyInAnyOrder(
                        "10000: 7 x1", "10000: 8 x1", "20000: 7 x2", "20000: 8 x2", "30000: 7 x1", "30000: 8 x1");
    }

    private static void check(JobProvider provider, Disruption disruption, List<Event> events, int atOnce) {
        Job job = provider.job(Parameters.none());
        JobHarness harness = JobHarness.start(() -> provider.job(Parameters.none()), disruption);
        List<String> inputs = job.stages().stream().map(Stage::input).toList();
        List<Event> log = Stream.concat(
                        events.stream(), Event.TOPICS.stream().map(topic -> Generator.closing(topic, -1, END)))
                .filter(event -> inputs.contains(event.topic()))
                .toList();
        for (int from = 0; from < log.size(); from += atOnce) {
            List<Event> some = log.subList(from, Math.min(log.size(), from + atOnce));
            harness.atOnce(() -> some.forEach(event -> harness.input(event.topic(), DecimalCodec.ID, Codecs.BYTES)
                    .send(event.key(), Event.toJson(event))));
        }

        Batch batch = new Batch(
                log.stream().collect(Collectors.groupingBy(Event::topic)).values(), TIMING, END / 2);
        batch.answers().keySet().stream()
                .filter(job.outputs()::contains)
                .forEach(output -> assertThat(harness.take(output).stream().<Result>map(Map.Entry::getValue))
                        .as(output.topic())
                        .isNotEmpty()
                        .containsExactlyInAnyOrderElementsOf(rows(batch, output)));
        assertThat(harness.takeRejects(Nexmark.LATE)).hasSameSizeAs(batch.late());
        assertThat(harness.takeRejects(Nexmark.REJECTS)).isEmpty();
    }

    private static List<Result> rows(Batch batch, Output<Long, ? extends Result> output) {
        return List.copyOf(batch.answers().get(output));
    }
}
