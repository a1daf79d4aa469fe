package dev.tidewater.engine.worker.lsm;

import dev.tidewater.engine.port.Backoff;
import dev.tidewater.engine.port.CoverageMark;
import dev.tidewater.engine.port.Ports;
import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.port.Tasks;
import dev.tidewater.engine.storage.sst.ColumnFamily;
import dev.tidewater.engine.storage.sst.DraftDisk;
import dev.tidewater.engine.storage.sst.SstFile;
import dev.tidewater.engine.storage.sst.SstView;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * Runs in the making: written to the disk, uploaded, and only then fit for a lineage, which
 * takes all or none. A run with no cells is no file.
 */
final class SstDraft {
    /** Writes one file, away from the loop. */
    interface Recipe {
        Optional<SstFile> write(String name, ColumnFamily family) throws IOException;
    }

    /** Writes files under some of these names, away from the loop. */
    interface JointRecipe {
        List<SstFile> write(List<String> names) throws IOException;
    }

    record File(String name, ColumnFamily family, DraftDisk.Checked content) {}

    private final Ports ports;
    private final Tasks.Kind kind;
    private final DraftFiles files;
    private final Backoff backoff;
    private final BooleanSupplier wanted;
    private Tasks.Kind kindOfWriting;
    private Runnable settle;
    private Consumer<List<SstView>> onWritten = _ -> {};
    private Consumer<List<SstView>> onSaved = _ -> {};
    private Runnable onFailed = () -> {};
    private Consumer<Runnable> turn = Runnable::run;
    private int uploading;
    private Optional<String> damage = Optional.empty();

    SstDraft(Ports ports, Tasks.Kind kind, DraftFiles files, Backoff backoff, BooleanSupplier wanted) {
        this.ports = ports;
        this.kind = kind;
        this.kindOfWriting = kind;
        this.files = files;
        this.backoff = backoff;
        this.wanted = wanted;
        this.settle = files::release;
    }

    /** For runs that events wait for before they are saved, and that are written from memory. They then wait behind no upload. */
    SstDraft writtenApartFromUploads() {
        kindOfWriting = kind == Tasks.Kind.RECOVERY ? Tasks.Kind.LOCAL_WORK : kind;
        return this;
    }

    SstDraft onWritten(Consumer<List<SstView>> action) {
        onWritten = action;
        return this;
    }

    /** Runs only if the run is still wanted. */
    SstDraft onSaved(Consumer<List<SstView>> action) {
        onSaved = action;
        return this;
    }

    /** Hands over the last step, which makes the runs saved, to be taken later. The draft is not settled until then. */
    SstDraft finishVia(Consumer<Runnable> queue) {
        turn = queue;
        return this;
    }

    /** Runs after a pause, if the run has to be made again from the start. */
    SstDraft onFailed(Runnable action) {
        onFailed = action;
        return this;
    }

    /** Runs however it ends. */
    SstDraft onSettled(Runnable action) {
        Runnable before = settle;
        settle = () -> {
            before.run();
            action.run();
        };
        return this;
    }

    void write(Recipe recipe) {
        writeAndUpload(() -> writeAll(recipe));
    }

    void writeJointly(JointRecipe recipe) {
        writeAndUpload(() -> recipe.write(files.list().stream().map(File::name).toList()).stream()
                .map(SstView::of)
                .toList());
    }

    private void writeAndUpload(Tasks.Task<List<SstView>> writing) {
        ports.tasks().submit(kindOfWriting, writing, result -> {
            switch (result) {
                case Result.Ok<List<SstView>>(List<SstView> layers) -> {
                    onWritten.accept(layers);
                    upload(layers);
                }
                case Result.Failed<List<SstView>> failed -> fail(failed.detail());
            }
        });
    }

    /** Only writes. The action is given the runs, unless that failed, and their files, which it must release. */
    void writeLocally(Recipe recipe, BiConsumer<Optional<List<SstView>>, DraftFiles> then) {
        ports.tasks()
                .submit(
                        kind,
                        () -> writeAll(recipe),
                        result -> then.accept(
                                result instanceof Result.Ok<List<SstView>>(List<SstView> layers)
                                        ? Optional.of(layers)
                                        : Optional.empty(),
                                files));
    }

    private List<SstView> writeAll(Recipe recipe) throws IOException {
        List<SstView> layers = new ArrayList<>();
        for (File file : files.list()) {
            recipe.write(file.name(), file.family()).map(SstView::of).ifPresent(layers::add);
        }
        return layers;
    }

    /** Side by side, since processing may be waiting for them. One that fails for good fails all, once the others have ended. */
    void upload(List<SstView> layers) {
        uploading = layers.size();
        if (layers.isEmpty()) {
            finish(layers);
        }
        for (SstView layer : layers) {
            upload(layer.run(), () -> {
                if (--uploading == 0) {
                    damage.ifPresentOrElse(this::fail, () -> finish(layers));
                }
            });
        }
    }

    private void upload(SstFile run, Runnable ended) {
        if (!wanted.getAsBoolean()) {
            ended.run();
            return;
        }
        DraftDisk.Checked file = files.list().stream()
                .filter(each -> each.name().equals(run.name()))
                .findFirst()
                .orElseThrow()
                .content();
        Tasks.Task<Result.Done> upload = () -> {
            ports.store().upload(run.name(), file, run.size());
            return Result.Done.DONE;
        };
        ports.tasks().submit(kind, upload, result -> {
            switch (result) {
                case Result.Ok<Result.Done> _ -> ended.run();
                case Result.Failed<Result.Done> failed
                when file.isDamaged() -> {
                    ports.witness().saw(CoverageMark.RUN_DAMAGED_BEFORE_UPLOAD);
                    damage = Optional.of(failed.detail());
                    ended.run();
                }
                case Result.Failed<Result.Done> failed -> backoff.retry(failed.detail(), () -> upload(run, ended));
            }
        });
    }

    private void finish(List<SstView> layers) {
        turn.accept(() -> {
            if (wanted.getAsBoolean()) {
                backoff.succeeded();
                onSaved.accept(layers);
            } else {
                ports.witness().saw(CoverageMark.RUN_ABANDONED);
            }
            settle.run();
        });
    }

    private void fail(String why) {
        settle.run();
        backoff.retry(why, onFailed);
    }
}
