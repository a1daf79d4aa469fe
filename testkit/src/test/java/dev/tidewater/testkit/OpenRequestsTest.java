package dev.tidewater.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.FencingToken;
import dev.tidewater.api.Job;
import dev.tidewater.api.KeyedFunction;
import dev.tidewater.api.Output;
import dev.tidewater.api.Service;
import dev.tidewater.api.ServiceException;
import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.port.ServiceReply;
import dev.tidewater.engine.port.Tasks;
import dev.tidewater.engine.protocol.Command;
import dev.tidewater.engine.protocol.client.Client;
import java.lang.ref.WeakReference;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Requests that stay open. A handler here answers {@link #SLOW} or {@link #DEAF} to say that it is one of them. */
class OpenRequestsTest {
    /** It has no reply until the test ends it. */
    private static final String SLOW = "slow";

    /** It times out at once, but goes on until the test ends it. */
    private static final String DEAF = "deaf";

    private static final Output<String, byte[]> OUT = Output.appends("out", Codecs.STRING, Codecs.BYTES);

    private final Nodes nodes = new Nodes();
    private final List<String> requests = new ArrayList<>();
    private final List<Runnable> endings = new ArrayList<>();
    private final Service<String, String> echo = Service.<String, String>of("echo", word -> {
                requests.add(word);
                return word;
            })
            .withMaxInFlight(10);
    private final Service<String, String> patient =
            Service.of("patient", echo.handler()).withTimeout(Duration.ofMinutes(5));
    private final List<FencingToken> tokens = new ArrayList<>();
    private final Service<String, String> fenced = Service.fenced("fenced", (word, token) -> {
        tokens.add(token);
        return echo.handler().handle(word);
    });
    private final List<WeakReference<byte[]>> documents = new ArrayList<>();
    private final Service<String, byte[]> fetch = Service.of("fetch", _ -> {
        byte[] document = new byte[50_000];
        documents.add(new WeakReference<>(document));
        return document;
    });
    private KeyedFunction<String, String> function = (_, word, context) -> {
        try {
            context.call(echo, word);
        } catch (ServiceException _) {
            context.emit(OUT, "unknown", new byte[0]);
        }
    };
    private final Job code = Job.reading("in", Codecs.STRING, Codecs.STRING)
            .writing(OUT)
            .process((key, word, context) -> function.process(key, word, context));
    private final Nodes.Deployment job = nodes.new Deployment("test", code, "c:1");

    @Test
    void aRequestThatHasTimedOutKeepsItsPlaceUntilItEnds() {
        start();
        IntStream.range(0, 30).forEach(key -> send("k" + key, DEAF));

        nodes.pass(Duration.ofSeconds(5));
        assertThat(requests).hasSize(10);

        endAll();
        assertThat(requests).hasSize(20);
    }

    @Test
    void aKeysNextRequestWaitsForOneThatHasTimedOut() {
        start();
        send("k", DEAF);
        send("k", "next");

        nodes.pass(Duration.ofSeconds(5));
        assertThat(requests).containsExactly(DEAF);

        endAll();
        assertThat(requests).containsExactly(DEAF, "next");
    }

    @Test
    void aHandlerThatNeverEndsIsAProblemOfTheJob() {
        Client client = start();
        send("k", DEAF);

        nodes.await(client, status -> status.problems().toString().contains("a handler of the service 'echo'"));

        endAll();
        nodes.await(client, status -> status.problems().isEmpty());
    }

    @Test
    void aKeyHasOneRequestOpenThroughASplitOnItsWorker() {
        Client client = start();
        send("k", SLOW);
        nodes.await(() -> !requests.isEmpty());

        client.command(new Command.Split(Optional.empty()), _ -> {});
        nodes.await(
                client, status -> status.ranges().size() > 1 && status.plan().finished());
        nodes.pass(Duration.ofSeconds(2));
        assertThat(requests).containsExactly(SLOW);

        endAll();
        assertThat(requests).containsExactly(SLOW, SLOW);
    }

    @Test
    void aKeyHasOneRequestOpenThroughAMove() {
        Client client = start();
        job.worker("v:1");
        nodes.await(client, status -> status.workers().size() == 2);
        send("k", SLOW);
        nodes.await(() -> !requests.isEmpty());

        client.command(new Command.Drain("w1"), _ -> {});
        nodes.pass(Duration.ofSeconds(5));

        assertThat(endings).as("open requests").hasSize(1);
        endAll();
        assertThat(requests).as("once the new owner has begun").containsExactly(SLOW, SLOW);
    }

    @Test
    void aMoveThatAHandlerNeverLetsEndIsNamedAndEndsWhenItsWorkerIsRestarted() {
        Client client = start();
        job.worker("v:1");
        nodes.await(client, status -> status.workers().size() == 2);
        send("k", DEAF);
        send("k", "next");
        nodes.await(() -> requests.size() == 1);

        client.command(new Command.Drain("w1"), _ -> {});
        nodes.pass(Duration.ofMinutes(2));

        assertThat(requests).containsExactly(DEAF);
        nodes.await(client, status -> status.problems().toString().contains("Restart this worker"));
        nodes.kill("w:1");
        nodes.await(
                client, status -> status.workers().size() == 1 && status.plan().finished());
        nodes.await(() -> requests.contains("next"));
    }

    @Test
    void aMoveWaitsForARequestThatIsOpenForMinutes() {
        function = (_, word, context) -> context.call(patient, word);
        Client client = start();
        job.worker("v:1");
        nodes.await(client, status -> status.workers().size() == 2);
        send("k", SLOW);
        nodes.await(() -> !requests.isEmpty());

        client.command(new Command.Drain("w1"), _ -> {});
        nodes.pass(Duration.ofMinutes(2));

        assertThat(endings).as("open requests").hasSize(1);
        nodes.await(client, status -> status.problems().toString().contains("a request to a service is still open"));
        endAll();
        assertThat(requests).containsExactly(SLOW, SLOW);
    }

    @ParameterizedTest
    @ValueSource(strings = {"nothing", "a move", "another failover"})
    void aNewOwnerWaitsOutALongTimeoutOfAServiceThatItHasNotAskedYet(String meanwhile) {
        function = (_, word, context) -> {
            context.call(echo, "first");
            context.call(patient, word);
        };
        Client client = start();
        job.worker("v:1");
        nodes.await(client, status -> status.workers().size() == 2);
        send("k", SLOW);
        nodes.await(() -> requests.contains(SLOW));

        nodes.kill("w:1");
        nodes.pass(Duration.ofSeconds(80));
        job.worker("u:1");
        nodes.pass(Duration.ofSeconds(10));
        switch (meanwhile) {
            case "a move" -> client.command(new Command.Drain("v1"), _ -> {});
            case "another failover" -> nodes.kill("v:1");
            default -> {}
        }
        nodes.pass(Duration.ofSeconds(80));

        assertThat(requests).containsExactly("first", SLOW);
        nodes.await(client, status -> status.problems().toString().contains("holds requests to services back"));
        nodes.pass(patient.timeout());
        assertThat(requests).containsExactly("first", SLOW, "first", SLOW);
    }

    @Test
    void aServiceWithNoRealTimeoutIsAskedAgainAMinuteAfterAFailover() {
        Service<String, String> endless = echo.withTimeout(Duration.ofDays(365));
        function = (_, word, context) -> context.call(endless, word);
        Client client = start();
        job.worker("v:1");
        nodes.await(client, status -> status.workers().size() == 2);
        send("k", SLOW);
        nodes.await(() -> !requests.isEmpty());

        nodes.kill("w:1");
        nodes.pass(Duration.ofSeconds(70));

        assertThat(requests).containsExactly(SLOW, SLOW);
    }

    @Test
    void aNewOwnerWaitsOutTheLongerLeaseOfAWorkerWhoseCommitsWereSlow() {
        Client client = start();
        job.worker("v:1");
        nodes.await(client, status -> status.workers().size() == 2);
        Duration commit = Duration.ofSeconds(5);
        job.journalDelay = commit;
        nodes.pass(Duration.ofSeconds(20));
        send("k", SLOW);
        nodes.pass(Duration.ofSeconds(60));
        assertThat(requests).containsExactly(SLOW);
        job.journalDelay = Duration.ZERO;
        nodes.pass(commit);

        // It could have been fenced just after a commit was written, and have begun a request when it heard of that.
        nodes.kill("w:1");
        nodes.pass(commit.plus(echo.timeout()));
        assertThat(requests).containsExactly(SLOW);

        nodes.await(() -> requests.size() == 2);
    }

    @Test
    void aNewOwnerWaitsOutTheTimeoutOfARequestThatAFencedWorkerMayHaveOpen() {
        Client client = start();
        job.worker("v:1");
        nodes.await(client, status -> status.workers().size() == 2);
        send("k", SLOW);
        nodes.await(() -> !requests.isEmpty());

        nodes.kill("w:1");
        nodes.pass(echo.timeout());
        assertThat(requests).containsExactly(SLOW);

        nodes.await(() -> requests.size() == 2);
    }

    @Test
    void aMoveJustAfterAChangeOfLeaderHoldsNoRequestBack() {
        start();
        job.worker("v:1");
        nodes.pass(Duration.ofSeconds(20));
        nodes.kill("c:1");
        Client client = job.controller("c:1").client();
        nodes.await(client, status -> status.workers().size() == 2);

        assertThat(waitForARequestAfterDraining("w1", client)).isLessThan(Duration.ofMillis(500));
    }

    @Test
    void norDoesOneJustAfterAnotherRangesOwnerWasFenced() {
        Client client = start();
        job.worker("v:1");
        nodes.await(client, status -> status.workers().size() == 2);
        client.command(new Command.Rescale(2), _ -> {});
        nodes.await(
                client, status -> status.ranges().size() == 2 && status.plan().finished());
        nodes.pass(Duration.ofSeconds(20));
        job.worker("u:1");
        job.worker("t:1");
        nodes.await(client, status -> status.workers().size() == 4);
        nodes.kill("v:1");
        nodes.await(
                client, status -> status.workers().size() == 3 && status.plan().finished());

        client.command(new Command.Drain("w1"), _ -> {});
        nodes.await(client, status -> status.workers().size() == 2);
        IntStream.range(0, 20).forEach(key -> send("k" + key, "quick"));
        nodes.pass(Duration.ofMillis(500));

        assertThat(requests.size()).as("of the range that only moved").isBetween(1, 19);
    }

    @Test
    void aMoveAfterAFailoverPassesTheWaitOn() {
        Client client = start();
        job.worker("v:1");
        nodes.await(client, status -> status.workers().size() == 2);
        nodes.kill("w:1");
        nodes.await(
                client, status -> status.workers().size() == 1 && status.plan().finished());
        job.worker("u:1");
        nodes.await(client, status -> status.workers().size() == 2);

        assertThat(waitForARequestAfterDraining("v1", client)).isGreaterThan(Duration.ofSeconds(5));
    }

    @Test
    void aMoveThatWaitsForARequestSurvivesTheOldOwnersDeathAndAnotherMove() {
        Client client = start();
        job.worker("v:1");
        job.worker("u:1");
        nodes.await(client, status -> status.workers().size() == 3);
        send("k", SLOW);
        nodes.await(() -> !requests.isEmpty());
        client.command(new Command.Drain("w1"), _ -> {});
        nodes.pass(Duration.ofSeconds(2));
        client.command(new Command.Rescale(2), _ -> {});
        nodes.pass(Duration.ofSeconds(2));

        nodes.kill("w:1");
        nodes.pass(echo.timeout());
        assertThat(requests).containsExactly(SLOW);

        nodes.await(() -> requests.size() == 2);
    }

    @Test
    void aSavepointIsTakenOnceAMoveHasWaitedForARequest() {
        Client client = start();
        job.worker("v:1");
        nodes.await(client, status -> status.workers().size() == 2);
        send("k", SLOW);
        nodes.await(() -> !requests.isEmpty());
        client.command(new Command.Drain("w1"), _ -> {});
        nodes.pass(Duration.ofSeconds(1));
        client.save("", _ -> {});
        nodes.pass(Duration.ofSeconds(5));

        endAll();

        nodes.await(() -> job.hasASavepoint());
        assertThat(requests).containsExactly(SLOW, SLOW);
    }

    @ParameterizedTest
    @ValueSource(ints = {700, 1400, 2500})
    void requestsAreMadeHoweverSlowTheJournalIs(int millis) {
        start();
        job.journalDelay = Duration.ofMillis(millis);
        nodes.pass(Duration.ofSeconds(10));

        IntStream.range(0, 100).forEach(_ -> send("k", "quick"));

        nodes.await(() -> requests.size() >= 100);
    }

    @Test
    void aWorkerThatCannotShowThatItIsNotFencedBeginsNoRequest() {
        start();
        send("k", SLOW);
        send("k", "next");
        nodes.await(() -> !requests.isEmpty());

        job.holdsJournal = true;
        nodes.pass(Duration.ofSeconds(2));
        endAll();

        assertThat(requests).containsExactly(SLOW);
    }

    @Test
    void aRequestOfAFencedWorkerThatOutlastsItsTimeoutHasALowerTokenThanThoseThatOvertakeIt() {
        function = (_, word, context) -> context.call(fenced, word);
        Client client = start();
        job.worker("v:1");
        nodes.await(client, status -> status.workers().size() == 2);
        IntStream.range(0, 20).forEach(_ -> send("k", "quick"));
        send("k", SLOW);
        nodes.await(() -> requests.contains(SLOW));

        nodes.kill("w:1");
        nodes.await(() -> endings.size() == 2);

        assertThatTokensRise();
    }

    @Test
    void aLaterJobsTokensAreHigherAlthoughItsEpochsBeginAgain() {
        function = (_, word, context) -> context.call(fenced, word);
        start();
        IntStream.range(0, 5).forEach(_ -> send("k", "quick"));
        nodes.await(() -> requests.size() == 5);

        nodes.loop.setWallMillis(nodes.loop.wallMillis() + 1);
        Nodes.Deployment later = nodes.new Deployment("test", code, "d:1");
        later.worker("v:1");
        nodes.run(later.controller("d:1").client());
        later.log.add(new Partition("in", 0), Codecs.STRING.encode("k"), Codecs.STRING.encode("quick"));
        nodes.await(() -> requests.size() == 6);

        assertThatTokensRise();
    }

    @ParameterizedTest
    @ValueSource(strings = {"a split", "a move", "a failover"})
    void aServiceThatOnlyReadsWaitsForNothing(String change) {
        Service<String, String> reading =
                fenced.readOnly().withTimeout(Duration.ofMinutes(5)).withMaxInFlight(10);
        function = (_, word, context) -> context.call(reading, word);
        Client client = start();
        job.worker("v:1");
        nodes.await(client, status -> status.workers().size() == 2);
        send("k", SLOW);
        nodes.await(() -> !requests.isEmpty());

        switch (change) {
            case "a split" -> client.command(new Command.Split(Optional.empty()), _ -> {});
            case "a move" -> client.command(new Command.Drain("w1"), _ -> {});
            default -> nodes.kill("w:1");
        }
        nodes.pass(Duration.ofSeconds(3));

        assertThat(endings).as("open requests").hasSize(2);
        assertThatTokensRise();
    }

    @Test
    void aServiceThatMayWriteStillWaitsBesideOneThatOnlyReads() {
        Service<String, String> reading = fenced.readOnly();
        function = (_, word, context) -> {
            context.call(reading, "read");
            context.call(echo, word);
        };
        Client client = start();
        job.worker("v:1");
        nodes.await(client, status -> status.workers().size() == 2);
        send("k", SLOW);
        nodes.await(() -> requests.contains(SLOW));

        nodes.kill("w:1");
        nodes.pass(echo.timeout());

        assertThat(requests).containsExactly("read", SLOW, "read");
        nodes.await(() -> requests.size() == 4);
    }

    @Test
    void callsThatHaveEndedBehindASlowOneKeepNoAnswers() {
        function = (_, word, context) -> {
            Service<String, ?> service = word.equals(SLOW) ? echo : fetch;
            context.call(service, word);
        };
        sendBehindASlowOne(1000);

        assertThat(documents).hasSize(1000);
        System.gc();
        assertThat(documents.stream().filter(held -> !held.refersTo(null)).count())
                .isLessThan(100);
    }

    @Test
    void noMoreIsAskedWhileTheAnswersWouldOnlyWaitInMemory() {
        function = (key, word, context) -> {
            if (word.equals(SLOW)) {
                context.call(echo, word);
            } else {
                context.emit(OUT, key, context.call(fetch, word));
            }
        };
        sendBehindASlowOne(1000);
        assertThat(documents.size()).isLessThan(500);

        endAll();
        nodes.await(() -> documents.size() >= 1000);
        nodes.pass(Duration.ofSeconds(2));
        assertThat(documents).hasSize(1000);
    }

    @Test
    void theAnswersOfCallsThatWaitAgainAreCounted() {
        function = (_, word, context) -> {
            context.call(fetch, word);
            context.call(echo, SLOW);
        };
        sendBehindASlowOne(1000);

        assertThat(documents.size()).isLessThan(500);
    }

    private void assertThatTokensRise() {
        assertThat(tokens).isSorted().doesNotHaveDuplicates();
        assertThat(tokens).map(FencingToken::toString).isSorted().doesNotHaveDuplicates();
    }

    private Duration waitForARequestAfterDraining(String worker, Client client) {
        client.command(new Command.Drain(worker), _ -> {});
        nodes.await(client, status -> status.workers().size() == 1);
        long sentNanos = nodes.loop.nanos();
        send("k", "quick");
        nodes.await(() -> !requests.isEmpty());
        return Duration.ofNanos(nodes.loop.nanos() - sentNanos);
    }

    private void sendBehindASlowOne(int count) {
        start();
        send("first", SLOW);
        IntStream.range(0, count).forEach(key -> send("k" + key, "document"));
        nodes.pass(Duration.ofSeconds(5));
    }

    private Client start() {
        job.tasks = new Handlers();
        Client client = job.controller("c:1").client();
        job.worker("w:1");
        nodes.run(client);
        return client;
    }

    private void send(String key, String word) {
        job.log.add(new Partition("in", 0), Codecs.STRING.encode(key), Codecs.STRING.encode(word));
    }

    private void endAll() {
        endings.forEach(ending -> nodes.loop.schedule(0, ending));
        endings.clear();
        nodes.pass(Duration.ofSeconds(2));
    }

    private final class Handlers implements Tasks {
        @Override
        public <T> void submit(Kind kind, Task<T> task, Consumer<Result<T>> then) {
            nodes.loop.submit(kind, task, then);
        }

        @Override
        public void callService(Callable<?> request, Duration timeout, Consumer<ServiceReply> then) {
            callService(request, timeout, then, () -> {});
        }

        @Override
        public void callService(Callable<?> request, Duration timeout, Consumer<ServiceReply> then, Runnable onEnded) {
            ServiceReply reply = ServiceReply.of(request);
            Runnable answer = () -> {
                then.accept(reply);
                onEnded.run();
            };
            if (SLOW.equals(reply.answer())) {
                endings.add(answer);
            } else if (DEAF.equals(reply.answer())) {
                nodes.loop.schedule(0, () -> then.accept(ServiceReply.failed(new TimeoutException())));
                endings.add(onEnded);
            } else {
                nodes.loop.schedule(Duration.ofMillis(50), answer);
            }
        }
    }
}
