package dev.tidewater.engine.worker.lsm;

import dev.tidewater.engine.storage.sst.Purge.Replacement;
import dev.tidewater.engine.storage.sst.SstFile;
import dev.tidewater.engine.storage.sst.SstView;
import dev.tidewater.engine.storage.sst.SstViews;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.IntFunction;

/**
 * Carries out the pieces of one compaction, a few at a time. Each joins the lineage as soon as the store has its files, and frees its
 * inputs. So a compaction needs little room, and a move wastes only the pieces that are running.
 */
final class Compaction {
    /** One can be uploaded while another is written. */
    private static final int PIECES_AT_ONCE = 2;

    interface Work {
        /** It blocks. */
        List<Replacement> write(List<String> names) throws IOException;
    }

    /**
     * @param inputs the layers that it may replace
     * @param reads those, and any others that it needs
     */
    record Piece(List<SstView> inputs, List<SstView> reads, int mostFiles, Work work) {}

    private record Waiting(Piece piece, Runnable release) {}

    private final IntFunction<SstDraft> drafts;
    private final Consumer<List<Replacement>> onSaved;
    private final Deque<Waiting> waiting = new ArrayDeque<>();
    private final Set<SstFile> files = new HashSet<>();
    private final int depth;
    private int running;

    /** @param drafts gives a draft of so many files */
    Compaction(
            List<Piece> pieces,
            LocalSstFiles localFiles,
            IntFunction<SstDraft> drafts,
            Consumer<List<Replacement>> onSaved) {
        this.drafts = drafts;
        this.onSaved = onSaved;
        this.depth = SstViews.depth(
                pieces.stream().flatMap(piece -> piece.inputs().stream()).toList());
        for (Piece piece : pieces) {
            waiting.add(new Waiting(piece, localFiles.holdAll(piece.reads())));
            piece.inputs().forEach(layer -> files.add(layer.run()));
        }
    }

    /** Pieces begin only here, so that they give way to a move as a new compaction does. */
    void startMore() {
        while (running < PIECES_AT_ONCE && !waiting.isEmpty()) {
            start(waiting.remove());
        }
    }

    /** Drops the pieces that have not begun. */
    void abandon() {
        waiting.forEach(each -> each.release().run());
        waiting.clear();
    }

    boolean hasEnded() {
        return running == 0 && waiting.isEmpty();
    }

    /** Whether a file is one of its inputs or outputs. */
    boolean involves(SstFile file) {
        return files.contains(file);
    }

    /** Of its inputs. */
    int depth() {
        return depth;
    }

    private void start(Waiting next) {
        running++;
        // Filled by the task, and read on the loop once that has ended.
        List<Replacement> replacements = new ArrayList<>();
        drafts.apply(next.piece().mostFiles())
                .onSaved(outputs -> {
                    running--;
                    outputs.forEach(layer -> files.add(layer.run()));
                    onSaved.accept(replacements);
                })
                .onFailed(() -> {
                    running--;
                    abandon();
                })
                .onSettled(next.release())
                .writeJointly(names -> {
                    replacements.addAll(next.piece().work().write(names));
                    return replacements.stream()
                            .flatMap(each -> each.output().stream())
                            .toList();
                });
    }
}
