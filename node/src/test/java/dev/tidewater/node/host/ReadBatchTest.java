package dev.tidewater.node.host;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.engine.keyspace.Epoch;
import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.protocol.ReadAnswer;
import dev.tidewater.node.http.AnswerRoom;
import dev.tidewater.node.http.Response;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class ReadBatchTest {
    private static final int MIB = 1 << 20;

    private final AnswerRoom room = new AnswerRoom(3 * MIB);
    private final List<Integer> codes = new ArrayList<>();

    @Test
    void aBatchEndsAsSoonAsItsAnswersAreTooLarge() {
        ReadBatch batch = batch(128, 2 * MIB);

        for (int i = 0; i < 4; i++) {
            batch.add(i, answerOf(MIB));
        }

        assertThat(codes).containsExactly(400);
        assertThat(batch.isOpen()).isFalse();
    }

    @Test
    void whileOthersFillTheRoomOnlySmallAnswersAreTaken() {
        batch(1, Long.MAX_VALUE).add(0, answerOf(4 * MIB));
        batch(1, Long.MAX_VALUE).add(0, answerOf(MIB));
        batch(1, Long.MAX_VALUE).add(0, answerOf(1000));

        assertThat(codes).containsExactly(200, 503, 200);
    }

    private ReadBatch batch(int count, long mostBytes) {
        return new ReadBatch(
                count,
                mostBytes,
                room.newClaim(),
                result -> codes.add(Response.unlessFailed(result, _ -> Response.ok("", new byte[0]))
                        .code()));
    }

    private static Result<ReadAnswer> answerOf(int bytes) {
        return Result.ok(new ReadAnswer(Optional.of(new byte[bytes]), new Epoch(1), 0));
    }
}
