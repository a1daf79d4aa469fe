package dev.tidewater.engine.worker.call;

import dev.tidewater.api.Output;
import dev.tidewater.api.Stage;
import dev.tidewater.api.spi.KeyLayout;
import dev.tidewater.engine.port.Records;
import dev.tidewater.engine.protocol.problem.InputProblem;
import dev.tidewater.engine.protocol.problem.Problem;
import dev.tidewater.engine.storage.schema.KeyFieldChecks;
import dev.tidewater.engine.storage.schema.Trust;
import java.util.Arrays;
import java.util.Optional;

/**
 * Keeps one stage from passing an input's key on without a field that its sender wrote, which could make one key of two. A stage
 * that has always done that goes on, and reports the field. See {@link KeyFieldChecks}.
 *
 * <p>A front cannot tell whether a stage that declares no state will use the key. It passes the record on, and that stage waits if it does.
 */
public final class UnreadKeyFields {
    private final Stage<?, ?> stage;
    private final boolean isPossible;
    private final boolean waits;
    private Optional<Problem> problem = Optional.empty();

    public UnreadKeyFields(Stage<?, ?> stage, Trust trust) {
        this.stage = stage;
        boolean isRekeyed = stage.keyLayout() == KeyLayout.REKEYED;
        this.waits = trust.keyFieldChecks().contains(isRekeyed ? KeyLayout.frontOf(stage.name()) : stage.name());
        this.isPossible = KeyFieldChecks.arePossibleIn(stage) && !(waits && stage.isFront() && !stage.isFrontOfState());
    }

    /**
     * Whether a record could be taken for another sender's. A job that makes a key of its own has chosen what that leaves out.
     *
     * @param isInputsKey whether it has the very key that the job's function was given
     */
    boolean concern(Output<?, ?> output, boolean isInputsKey) {
        return isPossible && problem.isEmpty() && (stage.isFront() || (isInputsKey && goesByKey(output)));
    }

    static boolean goesByKey(Output<?, ?> output) {
        return output.isInternal() || output.upserts();
    }

    /** Why the record must wait, if it must. */
    Optional<RuntimeException> objectionTo(Emitted emitted, Records records, int index) {
        int start = records.keyStarts()[index];
        int length = records.keyLengths()[index];
        if (emitted instanceof Emitted.Encoded sent
                && Arrays.equals(sent.key(), 0, sent.key().length, records.data(), start, start + length)) {
            return Optional.empty();
        }
        Optional<String> field = stage.keyCodec().unreadFieldIn(records.data(), start, length);
        if (waits) {
            return field.map(this::refusal);
        }
        problem = field.map(name -> InputProblem.KEY_FIELD_UNREAD.of(
                stage.input(), "reads keys of " + stage.input() + " that have " + describe(name)));
        return Optional.empty();
    }

    /** The same for a call of a re-keyed stage that uses its key. It is always asked, since the front may have had other code. */
    Optional<RuntimeException> objectionToUsing(byte[] key, byte[] asSent) {
        return waits && !Arrays.equals(key, asSent)
                ? stage.keyCodec().unreadFieldIn(asSent, 0, asSent.length).map(this::refusal)
                : Optional.empty();
    }

    Optional<Problem> problem() {
        return problem;
    }

    private RuntimeException refusal(String field) {
        return new IllegalStateException("its key has " + describe(field));
    }

    private String describe(String field) {
        return KeyFieldChecks.describe(field, waits) + ", and start a new job, since stored keys cannot gain a field";
    }
}
