package dev.tidewater.engine.journal.output;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.port.Ports;
import dev.tidewater.engine.port.Position;
import dev.tidewater.engine.port.ProducerTrace;
import dev.tidewater.engine.port.Receipt;
import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.port.TopicId;
import dev.tidewater.engine.port.memory.MemoryLog;
import dev.tidewater.engine.worker.migration.ManualLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** An output's broker keeps its leader epoch through a restart, as one of Kafka 3.9 can, and its log has grown since. */
class UnseenRestartTest implements TruncationMonitor.Holder {
    private static final TopicId TOPIC = new TopicId(1, 1);
    private static final Receipt RECEIPT =
            new Receipt(new Partition("out", 0), new Position(TOPIC, 5, 0), Optional.of(new Receipt.Batch(7, 4)));

    private final ManualLoop loop = new ManualLoop();
    private final List<Receipt> lost = new ArrayList<>();
    private final Ports ports = new Ports(loop, new OldBroker(), null, null, null, null, new Random(1));
    private Runnable afterTrace = () -> {};
    private int traces;
    private int epoch;
    private long restarts;
    private int checks;
    private boolean cutBack;

    @Test
    void eachRestartCostsOneCheckWhichFindsALoss() {
        new TruncationMonitor(ports, this).start(Duration.ofSeconds(1));
        run();
        assertThat(checks).isZero();

        restarts++;
        run();
        assertThat(checks).isEqualTo(1);
        assertThat(lost).isEmpty();

        restarts++;
        cutBack = true;
        run();
        assertThat(lost).containsExactly(RECEIPT);
    }

    @Test
    void aReceiptThatALaterOneReplacesAfterARestartIsStillChecked() {
        OwnReceipts own = watching();
        own.add(RECEIPT);

        restarts++;
        cutBack = true;
        own.add(later(own));
        run();

        assertThat(own.lost()).containsExactly(RECEIPT);
    }

    @Test
    void ifItIsStillThereTheLaterOneStandsForIt() {
        OwnReceipts own = watching();
        own.add(RECEIPT);
        restarts++;
        Receipt later = later(own);
        own.add(later);
        run();

        assertThat(own.all()).containsExactly(later);
        assertThat(checks).isEqualTo(1);
    }

    @Test
    void whoeverTakesOverFromAPublisherThatDiesAtOnceFindsTheLoss() {
        OwnReceipts dead = new OwnReceipts(ports);
        restarts++;
        dead.add(new Receipt(RECEIPT.partition(), RECEIPT.end(), RECEIPT.batch(), dead.visitOfAnswer(restarts)));
        Receipts journal = new Receipts();
        dead.takeForCommit(false).forEach(journal::add);
        restarts++;
        cutBack = true;
        dead.add(later(dead));
        dead.takeForCommit(false).forEach(journal::add);

        OwnReceipts heir = watching();
        run();
        journal.all().forEach(heir::add);
        run();

        assertThat(heir.lost()).extracting(Receipt::end).containsExactly(RECEIPT.end());
    }

    @Test
    void anAnswerThatMayBeFromBeforeARestartIsNotOfTheVisitAfterIt() {
        OwnReceipts own = watching();
        long whenSent = ++restarts;
        restarts++;

        assertThat(own.visitOfAnswer(whenSent)).isNotEqualTo(own.visitOfAnswer(restarts));
    }

    @Test
    void aCrashRightAfterAnElectionIsSeen() {
        OwnReceipts own = watching();
        restarts++;
        own.add(RECEIPT);
        epoch++;
        while (own.receipts().contains(RECEIPT)) {
            loop.runFor(Duration.ofMillis(100).toNanos());
        }

        restarts++;
        cutBack = true;
        run();

        assertThat(own.lost()).extracting(Receipt::batch).containsExactly(RECEIPT.batch());
    }

    @Test
    void aCrashRightAfterASearchIsSeen() {
        OwnReceipts own = watching();
        restarts++;
        search().forEach(found -> own.add(found.receipt()));

        restarts++;
        cutBack = true;
        run();

        assertThat(own.lost()).extracting(Receipt::batch).containsExactly(RECEIPT.batch());
    }

    @Test
    void aSearchDuringWhichTheBrokerMayHaveRestartedBeginsAgain() {
        restarts++;
        afterTrace = () -> {
            restarts++;
            afterTrace = () -> {};
        };

        assertThat(search()).hasSize(1);
        assertThat(traces).isEqualTo(2);
    }

    private List<EndSearch.Found> search() {
        List<EndSearch.Found> all = new ArrayList<>();
        EndSearch.run(
                ports,
                RECEIPT.partition(),
                7,
                Position.END,
                result -> all.add(((Result.Ok<EndSearch.Found>) result).value()));
        return all;
    }

    private OwnReceipts watching() {
        OwnReceipts own = new OwnReceipts(ports);
        own.watch(Duration.ofSeconds(1));
        return own;
    }

    private Receipt later(OwnReceipts own) {
        return new Receipt(
                RECEIPT.partition(),
                new Position(TOPIC, 8, 0),
                Optional.of(new Receipt.Batch(7, 5)),
                own.visitOfAnswer(restarts));
    }

    @Test
    void aReceiptWithNoBatchGetsOneAndThenShowsALoss() {
        OwnReceipts own = watching();
        restarts++;
        own.add(new Receipt(RECEIPT.partition(), RECEIPT.end(), Optional.empty()));
        run();

        restarts++;
        cutBack = true;
        run();

        assertThat(own.lost())
                .usingRecursiveFieldByFieldElementComparatorIgnoringFields("visit")
                .containsExactly(RECEIPT);
    }

    private void run() {
        loop.runFor(Duration.ofSeconds(10).toNanos());
    }

    @Override
    public List<Receipt> receipts() {
        return lost.isEmpty() ? List.of(RECEIPT) : List.of();
    }

    @Override
    public void onLost(Receipt receipt) {
        lost.add(receipt);
    }

    @Override
    public void onSuperseded(Receipt receipt, Optional<Receipt> renewed) {
        throw new AssertionError("the epoch has not changed");
    }

    private final class OldBroker extends MemoryLog {
        OldBroker() {
            super(loop, 1, _ -> false);
        }

        @Override
        public long unseenRestarts() {
            return restarts;
        }

        @Override
        public void estimateEnds(String topic, int partitions, Consumer<Result<List<Position>>> then) {
            then.accept(Result.ok(List.of(new Position(TOPIC, 8, epoch))));
        }

        @Override
        public void hasLost(Receipt receipt, Consumer<Result<Boolean>> then) {
            checks++;
            then.accept(Result.ok(cutBack && receipt.batch().equals(RECEIPT.batch())));
        }

        @Override
        public void findBatchOf(Receipt receipt, Consumer<Result<Optional<Receipt.Batch>>> then) {
            then.accept(Result.ok(cutBack ? Optional.of(new Receipt.Batch(8, 0)) : RECEIPT.batch()));
        }

        @Override
        public void traceProducer(
                Partition partition, long producerId, Position floor, Consumer<Result<ProducerTrace>> then) {
            traces++;
            afterTrace.run();
            then.accept(Result.ok(ProducerTrace.remembered(RECEIPT.end(), 4)));
        }
    }
}
