# C7. A job kept the input topic of its first controller, and was healthy while it ignored the topic that its code named

**Fixed.** Rank 1, wrong answer.

## How it showed
Found by an outside tester of `6bfbb9f`, who tested the control plane, savepoints and operators' procedures.
A controller was started once with `in=test-in`. Then every node was started with `in=in`. The job read `test-in`, published one of its records to the real output, and was healthy.
If the first code had no timers and the second had, each worker crashed.

## Cause
The first controller fixes the layout. A worker was compared only with other workers, of which a new job has none, and a controller with nothing.

## Fix
A controller [leads only if its code fits the layout](bug-C2-controller-with-other-code.md), and `Vetting` refuses a worker that is not wired as the leader is. Both name the difference.

The cost is that a job which was created with the wrong code is not laid out again by itself. It has no state yet, and the refusal says to give it a new `--name`. A job of an earlier build that already runs
on another topic than its code names can be led by no controller of this build.

## Test
`OtherCodeTest.aJobThatHasNeverRunIsNotLedByCodeThatDiffersFromItsFirstControllers` and `theFirstWorkerIsRefusedIfItsCodeDiffersFromTheControllers` fail without the fix.
Run again on real processes, with another topic and with other timers, the controller refused and said why, and nothing was published.

## Attacked
Run again on real processes with another topic, nothing was published, and both `status` and a rescale gave the reason. Such a controller was ready for a moment, which is [U5](bug-U5-wrong-controller-ready-at-first.md).
