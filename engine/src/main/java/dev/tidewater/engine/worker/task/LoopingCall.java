package dev.tidewater.engine.worker.task;

import dev.tidewater.engine.protocol.CallSite;
import dev.tidewater.engine.protocol.problem.CallProblem;
import dev.tidewater.engine.protocol.problem.Problem;

/** A call that keeps reading state or calling services, and does not end. It holds no thread, so it is named and left to run. */
record LoopingCall(CallSite site, String place) {
    Problem problem() {
        String text =
                "the job's code has been reading state or calling services again and again for longer than call-timeout, on "
                        + site + ", at " + place + ". It may be in an endless loop; mend the code and upgrade, or run: "
                        + site.skipCommand();
        return CallProblem.CALL_LOOPING.of(site.partition(), text).withRemedy(site.skipCommand());
    }
}
