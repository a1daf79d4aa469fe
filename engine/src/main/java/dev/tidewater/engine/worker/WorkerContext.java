package dev.tidewater.engine.worker;

import dev.tidewater.api.Job;
import dev.tidewater.engine.port.Address;
import dev.tidewater.engine.protocol.Readiness;
import dev.tidewater.engine.protocol.RpcEndpoint;
import dev.tidewater.engine.protocol.Settings;
import dev.tidewater.engine.protocol.Topics;
import dev.tidewater.engine.storage.schema.Code;
import dev.tidewater.engine.worker.call.CallTrace;
import java.util.List;
import java.util.function.Supplier;

/**
 * What a {@link Worker} gives to each of its terms, and which outlives them.
 *
 * @param onGranted runs whenever a term is told of ranges that it is to hold
 */
record WorkerContext(
        Settings settings,
        Topics topics,
        Job job,
        Code code,
        CallTrace trace,
        RpcEndpoint exchange,
        List<Address> controllers,
        Supplier<Readiness> readiness,
        DiskWatch disk,
        UnreachedInputs unreachedInputs,
        Runnable onGranted) {}
