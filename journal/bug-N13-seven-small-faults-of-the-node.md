# N13. Seven small faults of commands, tokens and settings

**Open.** Rank 2, wrong answer. Among seven small faults, `get` with a wrong `--url` says that a key has no state, a replaced operate token goes on working if `read.token` is deleted too, and `up --unflushed=false` is ignored by a running cluster. Give `--url` no path, empty a token file and do not delete it, and run `down` before you change `--unflushed`.

## How it showed
Each was seen on real processes.

1. `get` takes any 404 for "the job has no state for the key", as with `/v1` at the end of `--url`, or from a proxy.
2. A replaced operate token goes on working if `read.token` is deleted at the same time. Only the log says so.
3. `up --unflushed=false` on a running cluster exits with 0 and is recorded, but the broker still does not flush.
4. With `--url A,B`, a 503 from a node A that is starting ends the command with "No node could answer", although B answers.
5. With `--secrets`, `/v1/ready` answers 401, and not 503, while a node is starting.
6. `--set transfer-chunk-bytes=1GiB` is accepted. Then no move ends, and after a restart workers crash with "/ by zero".
7. With `--set commit-interval=10s`, about half of all reads fail while the job is called healthy.

## Cause
1. `RemoteJob.read` looks only at the code.
2. `Keyring.reread` keeps both old lists when either file cannot be used.
3. `LocalCluster.recordFor` does not compare that option.
4. `RemoteJob.call` goes on to the next URL only if it gets no answer at all.
5. The route is added only by `ApiServer.serve`, and an unknown path needs a token.
6. `RunCopy` multiplies that `int` by 4.
7. A read waits for the next commit, and its caller gives up after `failure-timeout`.

## Fix
Nothing has been tried yet.

1. Require the `Tidewater-Epoch` header, as the console does.
2. Read the two files apart, and take a missing one as empty.
3. Refuse it, as a changed `--set` is refused.
4. Go on to the next URL for a GET.
5. Add the route from the start.
6. Refuse a value over a few MiB in `Overrides`.
7. Let a waiting read bring the commit forward, or refuse an interval that is not well below `failure-timeout`.

## Test
Each has a test that is expected to fail.

1. `ApiServerTest.aPathThatDoesNotExistIsNotTakenForAKeyWithNoState`
2. `DefencesTest.aReplacedTokenEndsEvenIfTheOtherFileIsGone`
3. `LocalClusterBugsIT.aRunningClusterDoesNotPretendThatItsBrokerHasBegunToFlush`
4. `ApiServerTest.aReadGoesOnToTheNextNodeIfTheFirstIsStarting`
5. `DefencesTest.aNodeThatIsStartingTellsAProbeWithNoTokenThatItIsNotReady`
6. `OverridesTest.aChunkThatNoMoveCouldUseIsRefused`
7. `LongCommitIntervalTest`, in the simulator
