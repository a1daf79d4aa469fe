package dev.tidewater.bench.check;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class RejectsTest {
    private static final Rejects.Place PLACE = new Rejects.Place(3, 17);
    private static final byte[] VALUE = {1};

    private final Findings findings = new Findings();
    private final Rejects rejects = new Rejects(findings);

    @Test
    void aRejectMayComeBeforeItsRecordIsAcknowledged() {
        rejects.received(PLACE, null, VALUE);
        rejects.sent(PLACE, null, VALUE);
        assertThat(settled()).isEmpty();
    }

    @Test
    void catchesAMissingRejectAndAGoodRecordRejected() {
        rejects.sent(PLACE, null, VALUE);
        rejects.received(new Rejects.Place(3, 18), null, VALUE);
        assertThat(settled()).hasSize(2);
    }

    @Test
    void catchesADoubledReject() {
        rejects.sent(PLACE, null, VALUE);
        rejects.received(PLACE, null, VALUE);
        rejects.received(PLACE, null, VALUE);
        assertThat(settled()).singleElement().asString().contains("twice");
    }

    @Test
    void tellsNoKeyFromAnEmptyOne() {
        rejects.sent(PLACE, null, VALUE);
        rejects.received(PLACE, new byte[0], VALUE);
        assertThat(settled()).singleElement().asString().contains("expected");
    }

    private List<String> settled() {
        rejects.settle();
        return findings.examples();
    }
}
