# A16. Abandoned state came back, as timers in the job's own function and as old values

**Fixed.** Rank 2, wrong answer.

## How it showed
Found by an outside tester of `6bfbb9f`, who tested what a job's author relies on.
A job dropped `inTimeOrder()` and abandoned its states. Nine seconds after an order, its function reported "no order for 30 days".
In another job a state gained a time to live, and a later upgrade took that away. A key that had gone from `gold` to `cancelled` meanwhile read `gold` again.

The tests found two more ways: the last time to live of a stage is removed, or a plain stage replaces an operator. Both gave the leftover timers to the job's `onTimer`.

## Cause
Abandoning a state deletes neither its cells nor its timers. Nothing kept later code from declaring the name again, and a timer that nobody claimed went to the function.

## Fix
`Processing` ignores every operator's timer. For any other stage, `AbandonedTimers` drops a timer whose tag is that of an abandoned time to live or operator, unless the stage still declares state of that name.

`Compatibility.ofState` refuses code that declares a state which a writer has abandoned. So after going back from an upgrade, the workers of that upgrade are outdated as well.

The cost is that a name is used up. To try an upgrade again after going back, or to change a window back to an earlier size, the state or the operator needs a new name.
An earlier build let such a state be declared again, and its savepoints must still restore, so what it abandoned counts only once this build has run without the state. Code that declares it again in a start from a savepoint of that build is [not refused](bug-U4-code-that-described-no-fields.md).

## Test
The four tests of `AbandonedStateTest` fail without the fix. Run again on real processes, the first job published nothing, and the second was refused its last upgrade and went on from `cancelled`.

## Attacked
The timers still fired if a state or another operator had the name of the one that was removed, which is [Z4](bug-Z4-timers-of-a-namesake.md).
