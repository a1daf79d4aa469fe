package dev.tidewater.bench.scenario;

import java.util.Map;
import picocli.CommandLine.Command;

@Command(
        name = "demo",
        description = "Starts a small cluster, grows and shrinks it under load, and checks every answer.")
final class Demo extends Everyday {
    @Override
    Map<String, String> defaults() {
        return Map.ofEntries(
                Map.entry("--meters", "4000"),
                Map.entry("--rate", "1500"),
                Map.entry("--workers", "2"),
                Map.entry("--peak", "3"),
                Map.entry("--partitions", "3"),
                Map.entry("--worker-heap", "768m"),
                Map.entry("--warm-up", "15s"),
                Map.entry("--steady", "15s"),
                Map.entry("--window", "15s"),
                Map.entry("--tail", "5s"),
                Map.entry("--control", "0s"),
                Map.entry("--bill", "1000"),
                Map.entry("--relay", "false"),
                Map.entry("--progress", "2s"));
    }

    @Override
    Narrator narrator() {
        return new DemoNarrator(options);
    }
}
