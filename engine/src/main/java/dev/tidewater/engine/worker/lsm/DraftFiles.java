package dev.tidewater.engine.worker.lsm;

import java.util.List;

/**
 * New files that may yet be uploaded. While anybody uses them, the disk keeps them, their checksums are remembered, and the collector
 * spares their names.
 */
final class DraftFiles {
    private final List<SstDraft.File> files;
    private final Runnable onUnused;
    private int users = 1;

    DraftFiles(List<SstDraft.File> files, Runnable onUnused) {
        this.files = files;
        this.onUnused = onUnused;
    }

    List<SstDraft.File> list() {
        return files;
    }

    /** Whether an upload has found that one no longer holds what was written. */
    boolean isAnyDamaged() {
        return files.stream().anyMatch(file -> file.content().isDamaged());
    }

    void retain() {
        users++;
    }

    void release() {
        if (--users == 0) {
            onUnused.run();
        }
    }
}
