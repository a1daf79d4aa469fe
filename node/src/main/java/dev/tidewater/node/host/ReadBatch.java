package dev.tidewater.node.host;

import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.protocol.ReadAnswer;
import dev.tidewater.node.http.AnswerRoom;
import java.util.List;
import java.util.TreeMap;
import java.util.function.Consumer;

/** Gathers the answers to some reads on the loop, and lets go of them as soon as they are of no use or take too much. */
final class ReadBatch {
    private final int count;
    private final long mostBytes;
    private final AnswerRoom.Claim room;
    private final Consumer<Result<List<ReadAnswer>>> then;
    private final TreeMap<Integer, ReadAnswer> answers = new TreeMap<>();
    private long bytes;
    private boolean open = true;

    ReadBatch(int count, long mostBytes, AnswerRoom.Claim room, Consumer<Result<List<ReadAnswer>>> then) {
        this.count = count;
        this.mostBytes = mostBytes;
        this.room = room;
        this.then = then;
    }

    boolean isOpen() {
        return open;
    }

    void add(int index, Result<ReadAnswer> result) {
        if (!open) {
            return;
        }
        switch (result) {
            case Result.Failed<ReadAnswer>(Result.Fault fault, String detail) -> end(Result.failed(fault, detail));
            case Result.Ok<ReadAnswer>(ReadAnswer answer) -> {
                answers.put(index, answer);
                bytes += answer.bytes();
                if (bytes > mostBytes) {
                    end(Result.failed(
                            Result.Fault.REFUSED, ReadAnswer.TOO_LARGE + "ask for fewer keys, or with a lower limit"));
                } else if (!room.take(answer.bytes())) {
                    end(Result.failed(Result.Fault.UNAVAILABLE, AnswerRoom.FULL));
                } else if (answers.size() == count) {
                    end(Result.ok(List.copyOf(answers.values())));
                }
            }
        }
    }

    private void end(Result<List<ReadAnswer>> result) {
        open = false;
        answers.clear();
        then.accept(result);
    }
}
