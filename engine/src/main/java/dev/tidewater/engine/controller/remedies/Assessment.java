package dev.tidewater.engine.controller.remedies;

/** What a handler makes of a remedy. Making one changes nothing, unless the remedy is confirmed. */
sealed interface Assessment {
    record Refused(String reason) implements Assessment {}

    /**
     * @param consequence what it gives up, in whole sentences that are true both before and after it is applied
     * @param decide makes the handler's own decisions, if it has any. It runs only if the remedy is confirmed, at once, and
     *     those decisions go into the same record of the control log as the remedy.
     */
    record Possible(String consequence, Runnable decide) implements Assessment {}
}
