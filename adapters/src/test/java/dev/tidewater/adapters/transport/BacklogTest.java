package dev.tidewater.adapters.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class BacklogTest {
    private static final byte[] MIB = new byte[1 << 20];

    private final Backlog.Total total = new Backlog.Total();

    @Test
    void stuckPeersHoldABoundedAmountEachAndTogether() {
        assertThat(IntStream.range(0, 4).map(_ -> fill(new Backlog(total)))).containsExactly(64, 64, 1, 1);
    }

    @Test
    void stuckPeersLeaveRoomForABurstToAHealthyOne() {
        IntStream.range(0, 4).forEach(_ -> fill(new Backlog(total)));
        Backlog healthy = new Backlog(total);
        assertThat(IntStream.range(0, 100).allMatch(_ -> healthy.offer(new byte[1000])))
                .isTrue();
    }

    @Test
    void whatIsSentOrDroppedFreesItsRoom() {
        Backlog sent = new Backlog(total);
        Backlog dropped = new Backlog(total);
        fill(sent);
        fill(dropped);
        while (!sent.isEmpty()) {
            sent.take();
        }
        dropped.clear();
        assertThat(List.of(fill(sent), fill(dropped))).containsExactly(64, 64);
    }

    private static int fill(Backlog backlog) {
        return (int) IntStream.range(0, 1000).filter(_ -> backlog.offer(MIB)).count();
    }
}
