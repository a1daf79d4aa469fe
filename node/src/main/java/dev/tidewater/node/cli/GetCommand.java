package dev.tidewater.node.cli;

import dev.tidewater.node.problem.ProblemException;
import java.nio.charset.StandardCharsets;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(description = "Prints a key's committed state.")
final class GetCommand implements Runnable {
    @Parameters(paramLabel = "KEY", description = "Sent as UTF-8.")
    private String key;

    @ArgGroup(multiplicity = "1")
    private Target target;

    @Option(names = "--stale", description = "Accepts a faster answer that may be older than one already seen.")
    private boolean stale;

    @Override
    public void run() {
        byte[] view = target.job()
                .read(key.getBytes(StandardCharsets.UTF_8), stale)
                .orElseThrow(() -> new ProblemException("the job has no state for the key '" + key + "'"));
        System.out.writeBytes(view);
        System.out.println();
    }
}
