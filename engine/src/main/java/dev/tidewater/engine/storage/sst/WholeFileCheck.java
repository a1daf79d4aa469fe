package dev.tidewater.engine.storage.sst;

import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.Optional;

/** Goes through all the checksums of a file in a store, with a few large reads. It blocks. */
public final class WholeFileCheck {
    private static final int PIECE_BYTES = 4 << 20;

    private final SstFile file;
    private final SstVerifier.Copy stored;

    /** Two are kept, since a segment's index comes after its blocks and is read before them. */
    private final LinkedHashMap<Long, byte[]> piecesByStart = new LinkedHashMap<>();

    private WholeFileCheck(SstFile file, SstVerifier.Copy stored) {
        this.file = file;
        this.stored = stored;
    }

    /** A second reading tells damage in the store from damage on the way. */
    public static Optional<Damage> findDamage(SstFile file, SstVerifier.Copy stored) throws IOException {
        WholeFileCheck check = new WholeFileCheck(file, stored);
        SstVerifier verifier = new SstVerifier(SstView.of(file), (_, position, length) -> check.read(position, length));
        while (!verifier.isDone()) {
            Optional<Damage> damage = verifier.step();
            if (damage.isPresent()) {
                check.piecesByStart.clear();
                if (verifier.step().equals(damage)) {
                    return damage;
                }
            }
        }
        return Optional.empty();
    }

    private byte[] read(long position, int length) throws IOException {
        byte[] bytes = new byte[length];
        for (int done = 0; done < length; ) {
            int skipped = (int) ((position + done) % PIECE_BYTES);
            int taken = Math.min(length - done, PIECE_BYTES - skipped);
            System.arraycopy(pieceAt(position + done - skipped), skipped, bytes, done, taken);
            done += taken;
        }
        return bytes;
    }

    private byte[] pieceAt(long start) throws IOException {
        byte[] piece = piecesByStart.get(start);
        if (piece == null) {
            if (piecesByStart.size() == 2) {
                piecesByStart.pollFirstEntry();
            }
            piece = stored.read(file.name(), start, (int) Math.min(PIECE_BYTES, file.size() - start));
            piecesByStart.put(start, piece);
        }
        return piece;
    }
}
