# N13. Seven small faults of commands, tokens and settings

**Fixed.** Rank 2, wrong answer.

## How it showed
Found by an outside tester of `6bfbb9f`, who tested the node's API, commands and defences.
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
1. A 404 or a 200 counts as a key's answer only with the `Tidewater-Epoch` header.
2. Only what a token file lists now is valid. A file that cannot be read lists nothing, a bad line is left out, and a token in both files only reads.
3. `up` refuses to change `--unflushed` while the broker runs.
4. Any request goes on past a node that is starting. A GET also goes on past one running node that answers 503; not past more, since each tries for four seconds.
5. `/v1/ready` is open from the start. What the node waits for is still told only to a caller with a token.
6. `transfer-chunk-bytes` and `block-bytes` may be 4MiB at most.
7. A commit that somebody waits for is sealed within a sixth of `failure-timeout`.

The costs: a token file that cannot be read locks its users out until it can; a command that fails for lack of a leader takes eight seconds instead of four; and reads shorten a long commit interval.

## Test
Each of these was an expected failure before the fix, except the second of item 2, which is new.

1. `ApiServerTest.aPathThatDoesNotExistIsNotTakenForAKeyWithNoState`
2. `DefencesTest.aReplacedTokenEndsEvenIfTheOtherFileIsGone` and `aReplacedTokenEndsEvenIfItsSuccessorIsMistyped`
3. `LocalClusterBugsIT.aRunningClusterDoesNotPretendThatItsBrokerHasBegunToFlush`
4. `ApiServerTest.aReadGoesOnToTheNextNodeIfTheFirstIsStarting`
5. `DefencesTest.aNodeThatIsStartingTellsAProbeWithNoTokenThatItIsNotReady`
6. `OverridesTest.aChunkThatNoMoveCouldUseIsRefused`
7. `LongCommitIntervalTest`, in the simulator

## Attacked
On real processes, with 100 MB of state: a chunk of 1GiB is refused. With chunks and blocks of 4MiB, and with `commit-interval=10s`, every read was answered before and after a grow and a restart.
