package dev.tidewater.engine.worker.call;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.MapState;
import dev.tidewater.engine.protocol.Mend;
import dev.tidewater.engine.protocol.Mend.Answer;
import dev.tidewater.engine.protocol.Mend.Verdict;
import java.util.Arrays;
import java.util.Optional;

/**
 * What a key remembers of one request. A version is no guard against a copy that comes late, since the value may have changed back: the copy
 * would then be made a second time, or be made although the operator was told that it had been refused.
 *
 * <p>A change that was made has its fingerprint under its id. A refusal lies under both, so that its id can be used again.
 */
record MendReceipts(Mend mend, MapState<byte[], byte[]> receipts) {
    Optional<Answer> find() {
        byte[] made = receipts.get(idBytes());
        if (Arrays.equals(made, fingerprint())) {
            return Optional.of(new Answer(Verdict.MADE_BEFORE, ""));
        }
        if (made != null) {
            return Optional.of(new Answer(
                    Verdict.REFUSED,
                    "another change of this key was made under the id " + mend.id() + ", so nothing was changed"));
        }
        return Optional.ofNullable(receipts.get(nameOfRefusal()))
                .map(Answer.FORMAT::decode)
                .map(earlier -> new Answer(
                        earlier.verdict(),
                        "this very change was refused before, and that stands; to try it afresh, give another id"));
    }

    /** A refusal's reason is not kept, since the job's code may have put a value in it. */
    void add(Answer answer) {
        if (answer.verdict().isMade()) {
            receipts.put(idBytes(), fingerprint());
        } else {
            receipts.put(nameOfRefusal(), Answer.FORMAT.encode(new Answer(answer.verdict(), "")));
        }
    }

    private byte[] idBytes() {
        return Codecs.STRING.encode(mend.id());
    }

    private byte[] fingerprint() {
        return Codecs.LONG.encode(mend.fingerprint());
    }

    /** No id has a space. */
    private byte[] nameOfRefusal() {
        return Codecs.STRING.encode(mend.id() + " " + Long.toHexString(mend.fingerprint()));
    }
}
