package dev.tidewater.engine.port;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;

/** Makes one answer of one or more: all their values in order, or the first failure. */
public final class AllOf<T> {
    private final int parts;
    private final Consumer<Result<List<T>>> then;
    private final Map<Integer, T> values = new TreeMap<>();
    private boolean failed;

    public AllOf(int parts, Consumer<Result<List<T>>> then) {
        this.parts = parts;
        this.then = then;
    }

    public Consumer<Result<T>> part(int index) {
        return result -> {
            if (result instanceof Result.Ok<T>(T value)) {
                values.put(index, value);
                if (values.size() == parts) {
                    then.accept(Result.ok(List.copyOf(values.values())));
                }
            } else if (!failed) {
                failed = true;
                then.accept(result.map(List::of));
            }
        };
    }
}
