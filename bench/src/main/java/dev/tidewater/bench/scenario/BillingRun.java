package dev.tidewater.bench.scenario;

import dev.tidewater.bench.load.Cue;
import java.time.Duration;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "billing-run",
        description = "A billing run starts with each rescale, and reads whole meters as they move.")
final class BillingRun extends Scenario {
    @Option(names = "--bills-per-second", defaultValue = "1000", description = "On top of the live traffic.")
    int billsPerSecond;

    @Option(names = "--billing", defaultValue = "20s", description = "How long each billing run lasts.")
    Duration billing;

    @Override
    void play(Run run) throws InterruptedException {
        run.settleIn();
        bill(run);
        run.rescale(options.workers, options.peak);
        bill(run);
        run.rescale(options.peak, options.workers);
        // The control has its billing run too, to tell the cost of billing from that of moving.
        if (options.control.isPositive()) {
            bill(run);
            run.control();
        }
    }

    private void bill(Run run) throws InterruptedException {
        int bills = Math.toIntExact(billsPerSecond * billing.toSeconds());
        run.load().give(new Cue.Sweep(bills, true, run.nextMicros(), billing.toMillis()));
    }
}
