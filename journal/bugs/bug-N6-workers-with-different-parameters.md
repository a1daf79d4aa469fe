# N6. Workers of one local cluster get different parameters

**Fixed.** Rank 2, wrong answer.

## How it showed
Found by an outside tester of `6bfbb9f`, who tested the node's API, commands and defences.
`rescale 2` exited with 0 and `status` said healthy, but half the keys got `?` where the job's parameter had `€`. With `TIDEWATER_PARAM` set in the shell, the new worker took that parameter too.
With no locale, `get` of a key that is not ASCII also says that it has no state.

## Cause
The JVM decodes and encodes command lines by the locale, and the launcher sets none. `Starter.start` removes only `TIDEWATER_CONFIG` from its children's environment.
The controller takes a worker with other parameters for an upgrade, and nothing reports a job that stays mixed.

## Fix
The launcher sets `LC_ALL=C.UTF-8` unless the locale has UTF-8. A command refuses an argument or a variable that did not decode, and `Starter` refuses to pass on what its locale cannot encode,
which covers a machine with no such locale. `Starter` removes every `TIDEWATER_` variable from its children's environment, except the launcher's own and two options that change no result.
Workers that are started by hand can still differ, as they must in an upgrade, so `status` names them when ten minutes pass with no plan.

It costs one more short process for each start. Arguments in Latin-1 are now refused. Other things that a job's code may read from its environment, such as `TZ`, are still those of the shell that starts the worker.

## Test
`LocalClusterBugsIT`: `aWorkerThatIsStartedWithNoLocaleGetsTheClustersParameters` and `aWorkerTakesNoParameterFromTheShellThatRescales`, which were expected failures before the fix, and `anArgumentThatIsNotUtf8IsRefused`.
On real processes, both first reproductions now give every key the same parameter.

## Attacked
Every variable that the documents name for a node or a broker is either handed down or recorded by `up`. A variable of the job's own that begins with `TIDEWATER_` is not handed down.
`MixedBuildsTest` was added for the problem that `status` shows after ten minutes, and fails without it.
