package dev.tidewater.verify.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.BroadcastTable;
import dev.tidewater.api.Codec;
import dev.tidewater.api.Codecs;
import dev.tidewater.api.Job;
import dev.tidewater.api.Timer;
import dev.tidewater.api.UnknownSchemaException;
import dev.tidewater.engine.port.OutputRecords.Entry;
import dev.tidewater.engine.protocol.Remedy;
import dev.tidewater.engine.storage.checkpoint.JoinOrder;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A broadcast table's keys and values begin with a digit, their schema's id. A result is the length of its key's row, or 0. */
class BroadcastKeysTest extends StagedCounts {
    private static final String TABLE = "plans";
    private static final String LARGE = "1" + "x".repeat(1 << 20);

    private final Map<Character, UnknownSchemaException> unknownIds;

    BroadcastKeysTest() {
        Map<Character, UnknownSchemaException> ids = new HashMap<>();
        super(lookingUp(ids));
        unknownIds = ids;
    }

    private static Job lookingUp(Map<Character, UnknownSchemaException> unknownIds) {
        Codec<String> framed = new Codec<>() {
            @Override
            public byte[] encode(String text) {
                return Codecs.STRING.encode("0" + text);
            }

            @Override
            public String decode(byte[] bytes, int offset, int length) {
                if (unknownIds.containsKey((char) bytes[offset])) {
                    throw unknownIds.get((char) bytes[offset]);
                }
                return Codecs.STRING.decode(bytes, offset + 1, length - 1);
            }
        };
        BroadcastTable<String, String> plans = new BroadcastTable<>(TABLE, framed, framed);
        return Job.reading(INPUT, Codecs.STRING, Codecs.STRING)
                .readingBroadcast(plans)
                .writing(COUNTS)
                .onTimer((key, _, context) -> context.emit(COUNTS, key, lengthOf(context.rows(plans), key)))
                .process((key, value, context) -> {
                    if (value.equals("timer")) {
                        context.timers().set(Timer.inProcessingTime(0));
                    } else {
                        context.emit(COUNTS, key, lengthOf(context.rows(plans), key));
                    }
                });
    }

    private static long lengthOf(BroadcastTable.Rows<String, String> rows, String key) {
        return rows.get(key).orElse("").length();
    }

    @BeforeEach
    void start() {
        startOneWorker();
        write(0, "1promo", "1half");
        assertThat(ask()).containsExactly(4L);
    }

    @Test
    void aTombstoneWhoseSchemaIsBeingLookedUpIsAwaited() {
        unknownIds.put('2', UnknownSchemaException.pending("the registry is down"));
        write(0, "2promo", null);
        assertThat(ask()).containsExactly(4L);
        assertThat(problems().toString()).contains("tombstone at offset 1", "the registry is down");

        unknownIds.clear();

        assertThat(ask()).containsExactly(4L, 0L, 0L);
    }

    @ParameterizedTest
    @ValueSource(strings = {"event", "timer"})
    void aRowWhoseSchemaIsBeingLookedUpIsNoBadRow(String caller) {
        unknownIds.put('2', UnknownSchemaException.pending("the registry is down"));
        write(0, "1promo", "2third");
        send("promo", caller);
        pass(5);
        assertThat(problems())
                .singleElement()
                .asString()
                .contains("the registry is down")
                .doesNotContain("skip-record");

        unknownIds.clear();

        assertThat(ask()).containsExactly(4L, 5L, 5L);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aTombstoneWithAnUnknownSchemaHoldsLookupsUntilEitherAdviceIsFollowed(boolean isGarbage) {
        unknownIds.put('9', new UnknownSchemaException(new byte[] {'9'}, List.of()));
        write(0, "9promo", null);
        assertThat(ask()).containsExactly(4L);
        assertThat(problems().toString()).contains("let the job read that schema", "any value and then a tombstone");

        if (isGarbage) {
            write(0, "9promo", "any");
            write(0, "9promo", null);
        } else {
            unknownIds.clear();
        }

        assertThat(ask()).hasSize(3).endsWith(isGarbage ? 4L : 0L);
    }

    @Test
    void aRowThatWasDeletedUnderOtherBytesStaysDeletedAfterARestartAndTheAdviceMakesThatLast() {
        write(0, "2promo", null);
        restart(cluster.workers());
        assertThat(ask()).containsExactly(4L, 0L);
        assertThat(problems().toString()).contains("Send a tombstone to partition 0, key bytes 3170726f6d6f");

        write(0, "1promo", null);
        pass(5);
        assertThat(problems()).isEmpty();

        assertThat(askAfterCompactionAndARestart()).containsExactly(4L, 0L, 0L);
    }

    @Test
    void aRowThatWasDeletedUnderOtherBytesStaysDeletedWhenKafkaHasRemovedTheTombstone() {
        write(0, "2promo", null);

        List<Long> results = askAfterCompactionAndARestart();

        assertThat(results).containsExactly(4L, 0L);
        assertThat(askAfterCompactionAndARestart()).containsExactly(4L, 0L, 0L);
        assertThat(problems().toString()).contains("Send a tombstone to partition 0, key bytes 3170726f6d6f");
        write(0, "1promo", "1third");
        assertThat(askAfterCompactionAndARestart()).containsExactly(4L, 0L, 0L, 5L);
        assertThat(problems()).isEmpty();
    }

    @Test
    void soItDoesForAWorkerThatReadsTheTableAgainAfterALongPause() {
        write(0, "2promo", null);
        write(0, "1other", "1any");
        pass(10);
        Runnable resume = cluster.workers().getFirst().loop().pause();
        only(TABLE).clean(world.timeline().wallMillis());
        pass(700);
        resume.run();

        assertThat(ask()).containsExactly(4L, 0L);
    }

    @Test
    void withMoreSuchRowsThanAreRecordedANewWorkerWaitsOnceTheirTombstonesAreGone() {
        IntStream.range(0, 70).forEach(key -> write(0, "1k" + key, "1any"));
        IntStream.range(0, 70).forEach(key -> write(0, "2k" + key, null));
        pass(10);
        restart(cluster.workers());
        assertThat(ask()).containsExactly(4L, 4L);
        assertThat(askAfterCompactionAndARestart()).containsExactly(4L, 4L);
        assertThat(problems().toString()).contains("Delete the topic, create it again");

        cluster.kafka().recreate(TABLE, 1);
        write(0, "1promo", "1half");
        write(0, "1other", "1any");

        assertThat(ask()).containsExactly(4L, 4L, 4L, 4L);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void aTableThatWasFarTooLargeGoesOnOnceItsRowsAreDeleted(int partitions) {
        cluster.kafka().grow(TABLE, partitions);
        IntStream.range(0, 70).forEach(key -> write(0, "1k" + key, LARGE));
        assertThat(ask()).containsExactly(4L);
        assertThat(problems().toString()).contains("delete some");

        IntStream.range(0, 70).forEach(key -> write(partitions - 1, "1k" + key, null));

        assertThat(ask()).containsExactly(4L, 4L, 4L);
    }

    @Test
    void aRowFromBeforeAGrowthIsNotTrustedOnceItsTombstoneMayBeGoneUntilThatIsSentAgain() {
        List<String> moved = keysOfTheSecondPartition();
        write(0, "1promo", null);
        write(0, moved.getFirst(), "1gold");
        // A worker that saw the deletion would record it.
        cluster.workers().forEach(worker -> worker.kill());
        cluster.kafka().grow(TABLE, 2);
        write(1, moved.getFirst(), null);
        moved.stream().skip(1).forEach(key -> write(1, key, "1any"));
        pass(10);
        cluster.kafka()
                .partitions(TABLE)
                .get(1)
                .electCleanedReplica(world.timeline().wallMillis());
        restart(cluster.workers());
        send(moved.getFirst().substring(1), "event");
        assertThat(ask()).containsExactly(4L);
        assertThat(problems().toString()).contains("a tombstone for each deleted key");

        write(1, moved.getFirst(), null);

        assertThat(ask()).containsExactly(4L, 0L, 0L, 0L);
    }

    @Test
    void aWorkerThatHasFollowedATableGoesOnThroughAGrowthAndRemembersItsDeletions() {
        List<String> moved = keysOfTheSecondPartition();
        moved.forEach(key -> write(0, key, "1gold"));
        cluster.kafka().grow(TABLE, 2);
        write(1, moved.getFirst(), null);
        pass(10);
        cluster.kafka().partitions(TABLE).get(1).clean(Long.MAX_VALUE);

        cluster.kafka().grow(TABLE, 3);
        pass(10);
        send(moved.getFirst().substring(1), "event");

        assertThat(ask()).containsExactly(4L, 0L, 4L);
    }

    @Test
    void aRowThatAnotherPartitionerHasPlacedIsNoSignOfAGrowth() {
        List<String> keys = keysOfTheSecondPartition();
        write(0, "1promo", null);
        cluster.kafka().grow(TABLE, 2);
        write(1, keys.getLast(), "1old");
        write(1, keys.getLast(), "1new");
        pass(10);
        write(0, keys.getFirst(), "1stray");
        cluster.kafka().partitions(TABLE).get(1).compactByKey();

        restart(cluster.workers());
        send(keys.getFirst().substring(1), "event");

        assertThat(ask()).containsExactly(4L, 5L, 0L);
    }

    @Test
    void aBacklogSeesTheRowsOfItsTime() {
        cluster.workers().forEach(worker -> worker.kill());
        send("promo", "event");
        pass(3);
        write(0, "1promo", "1quarter");
        cluster.workers().forEach(cluster::boot);
        pass(20);

        assertThat(counts()).containsExactly(4L, 4L);
    }

    @Test
    void deletedRowsOfATableWithTwoPartitionsDoNotCountTowardsItsSize() {
        cluster.kafka().grow(TABLE, 2);
        pass(10);

        IntStream.range(0, 70).forEach(key -> write(key % 2, LARGE + key, null));

        assertThat(ask()).containsExactly(4L, 4L);
        assertThat(problems()).isEmpty();
    }

    @Test
    void eventsWaitWhileATopicThatWasCreatedAgainIsEmptyOrFilling() {
        write(0, "1other", "1any");
        assertThat(ask()).hasSize(2);
        cluster.kafka().recreate(TABLE, 1);
        assertThat(ask()).hasSize(2);
        assertThat(problems().toString()).contains("created again, and has 0 rows where it had 2");

        write(0, "1other", "1any");
        pass(4);
        write(0, "1promo", "1third");

        assertThat(ask()).containsExactly(4L, 4L, 5L, 5L);
        assertThat(problems()).isEmpty();
    }

    @Test
    void anyTombstoneSaysThatATopicThatWasCreatedAgainIsToStayEmpty() {
        cluster.kafka().recreate(TABLE, 1);
        assertThat(ask()).containsExactly(4L);

        write(0, "1any", null);

        assertThat(ask()).containsExactly(4L, 0L, 0L);
    }

    @Test
    void aWorkerThatStartsBeforeATopicHasBeenFilledAgainWaitsToo() {
        cluster.kafka().recreate(TABLE, 1);
        restart(cluster.workers());

        List<Long> results = ask();

        assertThat(results).containsExactly(4L);
        write(0, "1promo", "1third");
        assertThat(ask()).containsExactly(4L, 5L, 5L);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aPauseInTheFillingIsNotItsEndButATombstoneIs(boolean restarts) {
        List.of("1other", "1gone").forEach(key -> write(0, key, "1any"));
        pass(10);
        cluster.kafka().recreate(TABLE, 1);
        write(0, "1other", "1any");
        restart(restarts ? cluster.machines() : List.of());
        assertThat(ask()).containsExactly(4L);
        write(0, "1promo", "1third");
        assertThat(ask()).containsExactly(4L);
        assertThat(problems().toString()).contains("send it a tombstone for a key that it lacks");

        write(0, "1gone", null);

        assertThat(ask()).containsExactly(4L, 5L, 5L, 5L);
        assertThat(askAfterCompactionAndARestart()).hasSize(5);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aTableThatWasFilledAgainIsShownThoughItKeepsGainingKeys(boolean hasFewerRows) {
        IntStream.range(0, hasFewerRows ? 500 : 0).forEach(key -> write(0, "1gone" + key, "1any"));
        pass(10);
        cluster.kafka().recreate(TABLE, 1);
        write(0, "1promo", "1third");
        send("promo", "event");

        gainKeys("1new", 1);
        if (hasFewerRows) {
            assertThat(counts()).containsExactly(4L);
            write(0, "1absent", null);
            gainKeys("1newer", 1);
        }

        assertThat(counts()).containsExactly(4L, 5L);
    }

    @Test
    void aLongFillingIsAwaitedBeyondTheRowsThatTheTableHad() {
        cluster.kafka().recreate(TABLE, 1);
        send("promo", "event");

        gainKeys("1new", 50);
        write(0, "1promo", "1third");

        assertThat(ask()).containsExactly(4L, 5L, 5L);
    }

    @Test
    void aBacklogSeesTheRowsOfItsTimeAfterALoadInSeveralPasses() {
        List<String> keys = IntStream.range(0, 20).mapToObj(key -> "k" + key).toList();
        cluster.kafka().grow(TABLE, 2);
        keys.forEach(key -> write(0, "1" + key, "1half"));
        IntStream.range(0, 70).forEach(key -> write(key % 2, LARGE + key, null));
        pass(20);
        cluster.workers().forEach(worker -> worker.kill());
        keys.forEach(key -> send(key, "event"));
        pass(3);
        keys.forEach(key -> write(0, "1" + key, "1quarter"));

        cluster.workers().forEach(cluster::boot);
        pass(30);

        assertThat(counts()).hasSize(21).containsOnly(4L);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aRowWithAnOlderIdDoesNotStandInForOneThatKafkaHasCompacted(boolean wasCounted) {
        if (wasCounted) {
            write(0, "2promo", "1third");
            pass(20);
        }
        restartAround(() -> {
            if (!wasCounted) {
                write(0, "2promo", "1third");
            }
            askAndChangeAndCompact();
        });
        assertThat(counts()).containsExactly(4L);
        Remedy.OrderJoin advice = new Remedy.OrderJoin(INPUT, JoinOrder.ARRIVAL);
        assertThat(problems().toString()).contains("Kafka has compacted it", advice.command());

        order(advice);

        assertThat(ask()).containsExactly(4L, 7L, 7L);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aRowWithAnOlderIdIsNoQuestionIfTheGapsCannotHaveHeldItsSuccessor(boolean isGapOlder) {
        Runnable changeTwice = () -> List.of("1one", "1two").forEach(row -> write(0, "1other", row));
        if (isGapOlder) {
            changeTwice.run();
            pass(20);
        }
        restartAround(() -> {
            if (!isGapOlder) {
                changeTwice.run();
                write(0, "1promo", "1full");
            }
            askAndChangeAndCompact();
        });

        assertThat(counts()).containsExactly(4L, 4L);
    }

    private void restartAround(Runnable sends) {
        cluster.workers().forEach(worker -> worker.kill());
        pass(3);
        sends.run();
        pass(30);
        cluster.workers().forEach(cluster::boot);
        pass(30);
    }

    private void askAndChangeAndCompact() {
        pass(1);
        send("promo", "event");
        pass(3);
        write(0, "2promo", "1quarter");
        pass(1);
        only(TABLE).compactByKey();
    }

    private void gainKeys(String prefix, int perSecond) {
        for (int second = 0; second < 40; second++) {
            IntStream.range(second * perSecond, (second + 1) * perSecond)
                    .forEach(key -> write(0, prefix + key, "1any"));
            pass(1);
        }
    }

    private List<Long> askAfterCompactionAndARestart() {
        write(0, "1other", "1any");
        pass(1);
        only(TABLE).electCleanedReplica(world.timeline().wallMillis());
        restart(cluster.workers());
        return ask();
    }

    private List<Long> ask() {
        send("promo", "event");
        pass(20);
        return counts();
    }

    private List<String> keysOfTheSecondPartition() {
        return IntStream.range(0, 30)
                .mapToObj(number -> "1k" + number)
                .filter(key -> scenario.partitionOf(key, 2) == 1)
                .toList();
    }

    private void write(int partition, String key, String value) {
        byte[] bytes = value == null ? null : Codecs.STRING.encode(value);
        List<Entry> row = List.of(new Entry(Codecs.STRING.encode(key), bytes, List.of()));
        cluster.kafka()
                .partitions(TABLE)
                .get(partition)
                .produce(row, world.timeline().wallMillis(), 0);
    }
}
