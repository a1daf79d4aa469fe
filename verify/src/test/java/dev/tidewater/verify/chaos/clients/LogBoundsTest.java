package dev.tidewater.verify.chaos.clients;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.engine.journal.JournalRecord;
import dev.tidewater.engine.keyspace.Term;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class LogBoundsTest {
    @Test
    void theLastFenceAndWhatCameTooLateMayStay() {
        assertThat(LogBounds.isVoid(List.of(fence(5), commit(5), new JournalRecord.Probe(), fence(5), commit(2))))
                .isTrue();
    }

    @Test
    void aCommitBeforeTheFenceMustGo() {
        assertThat(LogBounds.isVoid(List.of(commit(5), fence(5)))).isFalse();
    }

    @Test
    void anEarlierFenceDoesNotExcuseTheTermThatFollowedIt() {
        assertThat(LogBounds.isVoid(List.of(fence(2), commit(5), fence(5)))).isFalse();
        assertThat(LogBounds.isVoid(List.of(fence(2), commit(5)))).isFalse();
        assertThat(LogBounds.isVoid(List.of(fence(2), fence(5)))).isFalse();
    }

    private static JournalRecord fence(long term) {
        return new JournalRecord.Fence(new Term(term));
    }

    private static JournalRecord commit(long term) {
        return new JournalRecord.Commit(new Term(term), 1, 0, Optional.empty(), List.of(), List.of(), List.of());
    }
}
