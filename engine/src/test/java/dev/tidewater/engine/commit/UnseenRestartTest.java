package dev.tidewater.engine.commit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.engine.memory.MemoryLog;
import dev.tidewater.engine.migration.ManualLoop;
import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.port.Ports;
import dev.tidewater.engine.port.Position;
import dev.tidewater.engine.port.Receipt;
import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.port.TopicId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** An output's broker keeps its leader epoch through a restart, as one of Kafka 3.9 can, and its log has grown since. */
class UnseenRestartTest implements ReceiptWatch.Holder {
    private static final TopicId TOPIC = new TopicId(1, 1);
    private static final Receipt RECEIPT =
            new Receipt(new Partition("out", 0), new Position(TOPIC, 5, 0), Optional.of(new Receipt.Batch(7, 4)));

    private final ManualLoop loop = new ManualLoop();
    private final List<Receipt> lost = new ArrayList<>();
    private long restarts;
    private int checks;
    private boolean cutBack;

    @Test
    void eachRestartCostsOneCheckWhichFindsALoss() {
        new ReceiptWatch(new Ports(loop, new OldBroker(), null, null, null, null, new Random(1)), this)
                .start(Duration.ofSeconds(1));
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
        OwnReceipts own = new OwnReceipts(new Ports(loop, new OldBroker(), null, null, null, null, new Random(1)));
        own.watch(Duration.ofSeconds(1));
        own.add(RECEIPT);

        restarts++;
        cutBack = true;
        own.add(new Receipt(RECEIPT.partition(), new Position(TOPIC, 8, 0), Optional.of(new Receipt.Batch(7, 5))));
        run();

        assertThat(own.lost()).containsExactly(RECEIPT);
    }

    @Test
    void aReceiptWithNoBatchGetsOneAndThenShowsALoss() {
        OwnReceipts own = new OwnReceipts(new Ports(loop, new OldBroker(), null, null, null, null, new Random(1)));
        own.watch(Duration.ofSeconds(1));
        restarts++;
        own.add(new Receipt(RECEIPT.partition(), RECEIPT.end(), Optional.empty()));
        run();

        restarts++;
        cutBack = true;
        run();

        assertThat(own.lost()).containsExactly(RECEIPT);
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
            then.accept(Result.ok(List.of(new Position(TOPIC, 8, 0))));
        }

        @Override
        public void hasLost(Receipt receipt, Consumer<Result<Boolean>> then) {
            checks++;
            then.accept(Result.ok(cutBack && receipt.equals(RECEIPT)));
        }

        @Override
        public void findBatchOf(Receipt receipt, Consumer<Result<Optional<Receipt.Batch>>> then) {
            then.accept(Result.ok(RECEIPT.batch()));
        }
    }
}
