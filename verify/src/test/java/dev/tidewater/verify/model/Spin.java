package dev.tidewater.verify.model;

import dev.tidewater.verify.model.Model.Safeguard;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Generates, compiles and runs a verifier. Each search has a directory of its own, where its trail stays. */
final class Spin {
    private static final int MEMORY_LIMIT_MIB = 1800;

    private final Path scratch;

    Spin(Path scratch) {
        this.scratch = scratch;
    }

    /** Checks every promise and looks for livelocks, and returns the verifier's report. */
    String search(Model model) throws IOException, InterruptedException {
        return search(model, "whole", List.of(), "-O2", true);
    }

    /** Looks for the one failure that the safeguard is there to prevent. */
    String searchWithout(Model model, Safeguard safeguard) throws IOException, InterruptedException {
        List<String> switches = new ArrayList<>(List.of("-DWITHOUT=" + safeguard.name()));
        if (!safeguard.preventsLivelock()) {
            switches.add("-DONLY=" + safeguard.protects());
        }
        // These searches end early, so optimizing would cost more than it saves.
        return search(model, safeguard.name(), switches, "-O0", safeguard.preventsLivelock());
    }

    private String search(Model model, String variant, List<String> switches, String optimization, boolean livelocks)
            throws IOException, InterruptedException {
        Path directory = Files.createDirectories(scratch.resolve(model.name()).resolve(variant));
        List<String> generate = new ArrayList<>(List.of("spin"));
        generate.addAll(switches);
        generate.addAll(List.of("-a", model.file().toString()));
        run(directory, generate);

        String mode = livelocks ? "-DNP" : "-DSAFETY";
        String memory = "-DMEMLIM=" + MEMORY_LIMIT_MIB;
        run(directory, List.of("gcc", optimization, "-w", mode, "-DNOREDUCE", memory, "-o", "pan", "pan.c"));

        String verifier = directory.resolve("pan").toString();
        return run(directory, livelocks ? List.of(verifier, "-n", "-l") : List.of(verifier, "-n"));
    }

    private static String run(Path directory, List<String> command) throws IOException, InterruptedException {
        Path output = directory.resolve("output.txt");
        ProcessBuilder builder = new ProcessBuilder(command)
                .directory(directory.toFile())
                .redirectErrorStream(true)
                .redirectOutput(output.toFile());
        Process process;
        try {
            process = builder.start();
        } catch (IOException e) {
            throw new IOException(
                    "Cannot run " + command.getFirst() + ". Checking the models needs spin and gcc on the PATH"
                            + " (on Debian or Ubuntu: apt-get install spin gcc).",
                    e);
        }
        try {
            if (process.waitFor() != 0) {
                throw new IOException(String.join(" ", command) + " failed:\n" + Files.readString(output));
            }
            return Files.readString(output);
        } finally {
            process.destroyForcibly();
        }
    }
}
