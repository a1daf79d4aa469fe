package dev.tidewater.node.document;

import dev.tidewater.engine.protocol.Command;
import java.util.Optional;

/** The body of {@code POST /v1/repartition}. */
public record Repartition(String action, Optional<String> target, Optional<Boolean> dryRun) {
    public Repartition(String action, Optional<String> target) {
        this(action, target, Optional.empty());
    }

    /** Throws {@link IllegalArgumentException} if it makes no sense. */
    public Command toCommand() {
        return switch (action) {
            case "split" -> new Command.Split(target);
            case "merge" -> new Command.Merge(target.map(Repartition::partition));
            case "drain" ->
                new Command.Drain(target.orElseThrow(() -> new IllegalArgumentException("name the worker to drain")));
            case "rebalance" -> {
                if (target.isPresent()) {
                    throw new IllegalArgumentException("rebalance takes no target");
                }
                yield new Command.Rebalance();
            }
            default ->
                throw new IllegalArgumentException(
                        "there is no action '" + action + "'; use split, merge, rebalance or drain");
        };
    }

    private static long partition(String name) {
        if (!name.matches("p?[0-9]{1,9}")) {
            throw new IllegalArgumentException("'" + name + "' is not a partition; write it as 7 or p7");
        }
        return Long.parseLong(name.replace("p", ""));
    }
}
