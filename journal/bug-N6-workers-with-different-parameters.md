# N6. Workers of one local cluster get different parameters

**Open.** Rank 2, wrong answer. A worker that `rescale` or `up` adds to a local cluster gets `?` for a parameter's non-ASCII characters if the command has no UTF-8 locale, and takes on any `TIDEWATER_PARAM` of its shell, so some keys get other results. Run these commands with `LC_ALL=C.UTF-8` and without that variable.

## How it showed
`rescale 2` exited with 0 and `status` said healthy, but half the keys got `?` where the job's parameter had `€`. With `TIDEWATER_PARAM` set in the shell, the new worker took that parameter too.
With no locale, `get` of a key that is not ASCII also says that it has no state.

## Cause
The JVM decodes and encodes command lines by the locale, and the launcher sets none. `Starter.start` removes only `TIDEWATER_CONFIG` from its children's environment.
The controller takes a worker with other parameters for an upgrade, and nothing reports a job that stays mixed.

## Fix
Nothing has been tried yet. Have the launcher choose a UTF-8 locale when there is none, and refuse an argument that holds U+FFFD. Remove every variable that stands for an option from the children's environment.
Let `status` say when the active workers have had more than one build for some minutes.

## Test
Two tests of `LocalClusterBugsIT` are expected to fail: `aWorkerThatIsStartedWithNoLocaleGetsTheClustersParameters` and `aWorkerTakesNoParameterFromTheShellThatRescales`.
