# TP2. A `joinAsOf` that became a `join` of the same name stopped the windows behind it

**Fixed.** Rank 3, hang.

## How it showed
Found in an outside test of the fixes for graph changes. After that upgrade no window closed, and `status` said healthy. d85756c7 does the same.

## Cause
The old timers stayed in the stage. A join's stage never fires those in event time, and holds its watermark at the first.

## Fix
A join deletes such timers since [GL2](bug-GL2-dropped-timers-in-a-later-join.md). This change is still refused, and the refusal says to give the join a new name. The old operator's held records could not be finished by the new one anyway.

## Test
`ClosingCutTest.aJoinAsOfBecomesAPlainJoinOnlyUnderANewName`.
