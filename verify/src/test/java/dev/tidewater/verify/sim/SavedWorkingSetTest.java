package dev.tidewater.verify.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.engine.journal.JournalRecord;
import dev.tidewater.engine.port.CoverageMark;
import dev.tidewater.engine.protocol.Settings;
import dev.tidewater.engine.storage.checkpoint.Restatement;
import dev.tidewater.engine.storage.sst.ColumnFamily;
import dev.tidewater.verify.sim.cluster.Cluster;
import dev.tidewater.verify.sim.world.Timeline;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Nested;
import org.junit.jupiter.api.Test;

/** The range begins with large maps in files, and no saved working set. */
class SavedWorkingSetTest {
    private static final int KEYS = 100;
    private static final int PLACE = 500;
    private static final long SLOW_REQUEST_MILLIS = 2_000;
    private static final Settings SETTINGS =
            Sizes.settings(Settings.DEFAULTS.commitBytes(), Settings.DEFAULTS.cacheBytes(), 1 << 20);

    @Nested
    class AtRest extends Using {
        AtRest() {
            super(SETTINGS);
        }

        @Test
        void statusSaysThatItIsLackingUntilItIsSaved() {
            use(0, KEYS);
            runMillis(2_000);
            assertThat(countersOfOwner().rangesLackingWorkingSet()).isOne();
            assertThat(countersOfOwner().unsavedKeys()).isEqualTo(KEYS);

            runMillis(60_000);

            assertThat(countersOfOwner().rangesLackingWorkingSet()).isZero();
            assertThat(countersOfOwner().unsavedKeys()).isZero();
        }

        @Test
        void aSingleKeyIsNotLackingForGood() {
            use(1, KEYS);
            runMillis(60_000);
            use(0, 1);
            runMillis(150_000);

            owner().kill();
            runMillis(20_000);
            use(0, KEYS);
            runMillis(2_000);

            assertThat(countersOfOwner().misses()).isZero();
        }

        @Test
        void aFailoverWaitsForOneRequestToASlowStore() {
            use(0, KEYS);
            runMillis(60_000);
            for (int round = 0; round < 3; round++) {
                use(0, KEYS);
                runMillis(35_000);
            }
            long restored = count(CoverageMark.WORKING_SET_RESTORED);

            cluster.store().slowDown(SLOW_REQUEST_MILLIS * Timeline.MILLIS);
            owner().kill();
            for (int key = 0; key < KEYS; key++) {
                send(key, PLACE, 1);
            }

            assertThat(millisUntilAnswered()).isBetween(SLOW_REQUEST_MILLIS, 2 * SLOW_REQUEST_MILLIS);
            assertThat(count(CoverageMark.WORKING_SET_RESTORED)).isGreaterThan(restored);
        }

        @Test
        void aRangeDoesNotReadItsOwnBack() {
            long saved = count(CoverageMark.WORKING_SET_SAVED);
            long restored = count(CoverageMark.WORKING_SET_RESTORED);

            use(0, KEYS);
            runMillis(60_000);

            assertThat(count(CoverageMark.WORKING_SET_SAVED)).isGreaterThan(saved);
            assertThat(count(CoverageMark.WORKING_SET_RESTORED)).isEqualTo(restored);
        }
    }

    @Nested
    class InASlowMove extends Using {
        InASlowMove() {
            super(Sizes.transferring(10_000, SETTINGS));
        }

        @Test
        void itIsSavedBeforeTheFilesHaveLanded() {
            moveToAnotherWorker();
            long saved = count(CoverageMark.WORKING_SET_SAVED);

            use(0, KEYS);
            runMillis(60_000);

            assertThat(hasLanded()).isFalse();
            assertThat(count(CoverageMark.WORKING_SET_SAVED)).isGreaterThan(saved);
            assertThat(countersOfOwner().rangesLackingWorkingSet()).isZero();
        }
    }

    private abstract static class Using extends StagedMaps {
        private boolean hasStarted;

        Using(Settings settings) {
            super(settings);
        }

        @BeforeEach
        void start() {
            cluster.kafka().observe((partition, _, entry) -> {
                if (partition.topic().equals(Cluster.TOPICS.journal())
                        && JournalRecord.FORMAT.decode(entry.value()) instanceof JournalRecord.Commit commit) {
                    commit.restatement().ifPresent(this::loseTheFirstOwnersSets);
                }
            });
            startWithColdMaps(KEYS, 1_000);
            hasStarted = true;
        }

        private void loseTheFirstOwnersSets(Restatement restatement) {
            var _ = cluster.store()
                    .lose(restatement.wholeCheckpoints().stream()
                            .flatMap(checkpoint -> checkpoint.layers().stream())
                            .filter(layer -> !hasStarted && layer.run().family() == ColumnFamily.WORKING_SET)
                            .map(layer -> layer.run().name())
                            .toList());
        }

        void use(int fromKey, int untilKey) {
            for (int key = fromKey; key < untilKey; key++) {
                send(key, PLACE, 1);
            }
            millisUntilAnswered();
        }

        long count(CoverageMark mark) {
            return world.coverage().count(mark);
        }
    }
}
