package dev.tidewater.engine.worker.term;

import dev.tidewater.engine.port.Ports;
import dev.tidewater.engine.protocol.Admission;
import dev.tidewater.engine.protocol.Feature;
import dev.tidewater.engine.protocol.FeatureGate;
import dev.tidewater.engine.protocol.JobTopology;
import dev.tidewater.engine.protocol.RpcEndpoint;
import dev.tidewater.engine.protocol.Settings;
import dev.tidewater.engine.protocol.TermCounters;
import dev.tidewater.engine.worker.cache.CacheBudget;
import dev.tidewater.engine.worker.lsm.LocalSstFiles;
import dev.tidewater.engine.worker.lsm.SstLoads;
import dev.tidewater.engine.worker.state.StateMemory;

/** What all the ranges of one term share. */
public record TermContext(
        Ports ports,
        Settings settings,
        String instance,
        Admission admission,
        FeatureGate features,
        RpcEndpoint exchange,
        StateMemory memory,
        LocalSstFiles localFiles,
        SstLoads runLoads,
        TermCounters counters) {

    public static TermContext open(
            Ports ports, Settings settings, JobTopology layout, Admission admission, RpcEndpoint exchange) {
        FeatureGate features = new FeatureGate(layout.featureLevel());
        LocalSstFiles localFiles = new LocalSstFiles(ports, settings, layout.instance(), admission.term());
        TermContext context = new TermContext(
                ports,
                settings,
                layout.instance(),
                admission,
                features,
                exchange,
                new CacheBudget(settings.cacheBytes()),
                localFiles,
                new SstLoads(ports, localFiles.files()),
                new TermCounters());
        context.raiseLevelTo(layout.featureLevel());
        return context;
    }

    /** Hears which feature level is in force. */
    public void raiseLevelTo(int level) {
        features.raiseTo(level);
        if (features.has(Feature.DENSE_BLOCKS)) {
            localFiles.files().allowDenseBlocks();
        }
    }
}
