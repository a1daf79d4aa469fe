# C15. An import took a misspelt state name if the value was given as bytes

**Fixed.** Rank 2, wrong answer.

## How it showed
Found by an outside tester of `6bfbb9f`, who tested the control plane, savepoints and operators' procedures.
A line with the state `nn` for `n`, and its value as bytes, was imported. The job started with `n` empty.

## Cause
The import took any unknown name with bytes for state that the job keeps without declaring it.

## Fix
In a stage that declares any state, another name needs `--undeclared-state NAME`. Lines of a real export get no exception, since they may have been edited. So an export with undeclared
or abandoned state now needs that option. A stage that declares nothing still takes any name.

## Test
`ImportTest.aBadLineIsRefusedByItsNumberAndLeavesNothing` has the case, which fails without the fix. The first reproduction now refuses both lines.

## Attacked
A map's entry, another stage's state, a name in another case, the stored name of a time to live, and bytes in `value_bytes` were all refused.
