package dev.tidewater.engine.worker;

import dev.tidewater.engine.port.Log;
import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.port.Ports;
import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.protocol.Settings;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * A few input partitions whose leaders this worker does not get through to. It probes each until it does. This outlasts a term, so
 * that a worker which has lost its ranges to a cut is not given them again.
 */
final class UnreachedInputs {
    private static final int MAX_PROBED = 16;

    private final Ports ports;
    private final Settings settings;
    private final Set<Partition> probed = new HashSet<>();
    private final Set<Partition> unreached = new LinkedHashSet<>();

    UnreachedInputs(Ports ports, Settings settings) {
        this.ports = ports;
        this.settings = settings;
    }

    void onReadFailed(Partition input) {
        if (probed.size() < MAX_PROBED && probed.add(input)) {
            probeLater(input);
        }
    }

    List<Partition> partitions() {
        return List.copyOf(unreached);
    }

    private void probeLater(Partition input) {
        ports.loop()
                .schedule(
                        settings.failureTimeout(),
                        () -> ports.log().estimateExtent(input, result -> {
                            if (result instanceof Result.Failed<Log.Extent> failed
                                    && failed.fault() == Result.Fault.UNAVAILABLE) {
                                unreached.add(input);
                                probeLater(input);
                            } else {
                                unreached.remove(input);
                                probed.remove(input);
                            }
                        }));
    }
}
