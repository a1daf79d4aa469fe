package dev.tidewater.engine.lineage;

import dev.tidewater.engine.port.Backoff;
import dev.tidewater.engine.port.Ports;
import dev.tidewater.engine.port.Rare;
import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.port.Tasks;
import dev.tidewater.engine.run.Layer;
import dev.tidewater.engine.run.Run;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** A run in the making: written to the disk, uploaded, and only then fit for a lineage. A run with no cells is no file. */
final class RunDraft {
    /** Writes the file, away from the loop. */
    interface Recipe {
        Optional<Run> write(String name) throws IOException;
    }

    private final Ports ports;
    private final Tasks.Kind kind;
    private final String name;
    private final DraftDisk.Checked file;
    private final Backoff backoff;
    private final BooleanSupplier wanted;
    private final Runnable settle;
    private Consumer<List<Layer>> onWritten = run -> {};
    private Consumer<List<Layer>> onSaved = run -> {};
    private Runnable onFailed = () -> {};

    RunDraft(
            Ports ports,
            Tasks.Kind kind,
            String name,
            DraftDisk.Checked file,
            Backoff backoff,
            BooleanSupplier wanted,
            Runnable settle) {
        this.ports = ports;
        this.kind = kind;
        this.name = name;
        this.file = file;
        this.backoff = backoff;
        this.wanted = wanted;
        this.settle = settle;
    }

    RunDraft onWritten(Consumer<List<Layer>> action) {
        onWritten = action;
        return this;
    }

    /** Runs only if the run is still wanted. */
    RunDraft onSaved(Consumer<List<Layer>> action) {
        onSaved = action;
        return this;
    }

    /** Runs after a pause, if the run has to be made again from the start. */
    RunDraft onFailed(Runnable action) {
        onFailed = action;
        return this;
    }

    void write(Recipe recipe) {
        ports.tasks().submit(kind, () -> recipe.write(name), result -> {
            switch (result) {
                case Result.Ok<Optional<Run>>(Optional<Run> run) -> {
                    List<Layer> layers =
                            run.map(it -> new Layer(it, it.slice())).stream().toList();
                    onWritten.accept(layers);
                    upload(layers);
                }
                case Result.Failed<Optional<Run>> failed -> fail(failed.detail());
            }
        });
    }

    private void upload(List<Layer> layers) {
        if (layers.isEmpty() || !wanted.getAsBoolean()) {
            finish(layers);
            return;
        }
        Tasks.Task<Result.Done> upload = () -> {
            ports.store().upload(name, file, layers.getFirst().run().size());
            return Result.Done.DONE;
        };
        ports.tasks().submit(kind, upload, result -> {
            switch (result) {
                case Result.Ok<Result.Done> _ -> finish(layers);
                case Result.Failed<Result.Done> failed
                when file.isDamaged() -> {
                    ports.witness().saw(Rare.RUN_DAMAGED_BEFORE_UPLOAD);
                    fail(failed.detail());
                }
                case Result.Failed<Result.Done> failed -> backoff.retry(failed.detail(), () -> upload(layers));
            }
        });
    }

    private void finish(List<Layer> layers) {
        if (wanted.getAsBoolean()) {
            backoff.succeeded();
            onSaved.accept(layers);
        } else {
            ports.witness().saw(Rare.RUN_ABANDONED);
        }
        settle.run();
    }

    private void fail(String why) {
        settle.run();
        backoff.retry(why, onFailed);
    }
}
