package dev.tidewater.node.cli;

import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that name one record or timer. */
final class SiteOptions {
    @Option(names = "--stage", required = true, paramLabel = "STAGE", description = "The stage that is blocked.")
    String stage;

    @Option(names = "--topic", required = true, paramLabel = "TOPIC", description = "The topic that it reads.")
    String topic;

    @Option(names = "--partition", required = true, paramLabel = "N", description = "The topic's partition.")
    int partition;

    @Option(names = "--offset", paramLabel = "N", description = "The record's offset.")
    @Nullable
    Long offset;

    @Option(names = "--timer", paramLabel = "ID", description = "A timer, in place of an offset.")
    @Nullable
    String timer;
}
