# UW2. An accepted upgrade that gives a source its first state blocks every partition

**Fixed.** From feature level 4, in an upgrade. [UW2a](bug-UW2a-a-first-state-that-cannot-be-rekeyed.md) is what is left.

## How it showed
It was found in an outside test of 47b3386f1, on real processes. A job read JSON keys and went straight to a `keyBy`. Its next release first dropped repeats by key. The dry run warned of nothing and `upgrade` succeeded. 8 of the next 10 readings had no result.

## Cause
`KeyLayouts.chooseFor` makes a source with no state `CHECKED` for good. `KeyCheck.fails` begins to refuse other spellings with its first state, when the new code already runs.

## Fix
A checked source of which no code has declared state or timers has no layout worth keeping, so the first code that declares some gets the layout of a new stage. That upgrade is a change of the graph.
The source's ranges become its front's, with their offsets, watermarks and growths, and the stage behind begins empty. `GraphDiff` judges the change as if the source had been a front all along.

A function of the job's own may have kept state without declaring it. The ranges' notes show that, and such code is refused, since `--same-key-bytes` keeps that state.

| option | verdict |
| --- | --- |
| Sample the input, and refuse | A sample proves nothing, and a right answer can be had. |
| Re-key every source from the start | Each job that only passes records on would pay a trip through Kafka. |
| Drop the source, and resume it as a new stage | It asks for `--drop` and `--start`, and a kept join would seem to lose its table. |
| Rename its ranges in the change | Chosen. |

It costs such an upgrade the steps of a change of the graph, where a rolling one did.

## Test
`FirstStateTest`.
