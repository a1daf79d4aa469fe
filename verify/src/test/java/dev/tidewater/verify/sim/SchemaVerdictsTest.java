package dev.tidewater.verify.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.engine.protocol.Command;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** With event time, both ranges must agree on whether a record's time counts, whatever each of their builds knows. */
class SchemaVerdictsTest extends UnknownSchemas {
    SchemaVerdictsTest() {
        super(true);
    }

    @Test
    void theWholePartitionWaits() {
        sendRound(NEW);

        assertThat(counts()).isEmpty();
        assertThat(rejected() + only(LATE).extent().end()).isZero();
    }

    @Test
    void aVerdictSparesARecordWhoseTimeOneRangeHasGoneBy() {
        teachOnly(0);
        sendRound(NEW);
        order(REJECT);
        pass(20);

        codec.knowsNew = () -> true;
        pass(20);

        assertSettled(1, 0);
    }

    @Test
    void aRecordThatOneRangeHasPassedAsRejectedIsRejectedByABuildThatCanReadIt() {
        for (int worker = 0; worker < 2; worker++) {
            order(REJECT);
            teachOnly(worker);
            sendRound(NEW);
            pass(20);

            assertSettled(worker + 1, worker + 1);
        }
    }

    @Test
    void aVerdictRejectsNothingUntilTheStoreHasIt() {
        ControlCopyOutage outage = new ControlCopyOutage(cluster);
        restart(cluster.controllers());
        pass(20);
        outage.begin();
        sendRound(NEW);
        order(REJECT);
        pass(30);
        assertThat(rejected() + counts().size()).isZero();

        outage.end();
        pass(30);

        assertSettled(1, 1);
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5, 6})
    void rangesAgreeThroughVerdictsUpgradesRescalesAndKills(long seed) {
        Random random = new Random(seed);
        int rounds = 60;
        for (int round = 0; round < rounds; round++) {
            cluster.ensureWorkers(2);
            produceRound(NEW);
            switch (random.nextInt(8)) {
                case 0, 1 -> operator.client().remedy(REJECT, true, _ -> {});
                case 2 -> operator.client().remedy(LIFT, true, _ -> {});
                case 3 -> teachOnly(random.nextInt(2));
                case 4 -> codec.knowsNew = () -> false;
                case 5 -> codec.knowsNew = () -> true;
                case 6 -> operator.client().command(new Command.Rescale(1 + random.nextInt(2)), _ -> {});
                default ->
                    restart(List.of(cluster.machines()
                            .get(random.nextInt(cluster.machines().size()))));
            }
            pass(1 + random.nextInt(10));
        }
        codec.knowsNew = () -> true;
        restart(cluster.machines());
        pass(120);

        assertSettled(rounds, rejected());
    }

    @Override
    void assertSettled(long rounds, long rejected) {
        long accepted = rounds - rejected;
        assertThat(problems()).isEmpty();
        assertThat(rejected()).isEqualTo(rejected);
        assertThat(only(LATE).extent().end()).as("late events").isEqualTo(accepted * KEYS);
        assertThat((long) counts().size()).isEqualTo(accepted + rejected * KEYS);
    }

    private void teachOnly(int worker) {
        String host = cluster.workers().get(worker).host();
        codec.knowsNew = () -> world.timeline().speaker().equals(host);
    }
}
