# SO1. A worker that had waited for a refusing output was replaced as slow

**Fixed.** It cost a needless move and a probation. No answer was wrong.

## How it showed
In seed 1373 of `LEDGER` on a556b636d, an output was deleted and created again, and one worker waited 56 s for an operator. Just as it could go on, it lost its ranges, "since each event takes it far longer than it takes its peers".

## Cause
`SlowProcessors` blames a machine whose calls are dear once it has been late at 30 looks in a row. It counted the looks at which the worker only waited for its output.

## Fix
A worker whose output refuses its results is not looked at, so its count begins again afterwards. The fence for slow checkups already spared such a worker.

## Test
That seed fails without the fix. There is no scripted test, so a later change may redraw the only one.
