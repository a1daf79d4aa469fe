# AU1b. In a gap, the timers of an input that has grown get later rows

**Open.** All clocks are right, and the job is healthy. It is what remains of [AU1](bug-AU1-windows-of-a-full-stop-get-later-rows.md).

## How it showed
The check of twins found it as soon as it no longer excused timers in a gap: `TWINS` seeds 23, 27 and 75, which all have a growth. So has seed 22, by a disturbance.

## Cause
A range of such an input reads several partitions. `CutOrder` interleaves them by their windows, and a whole gap is one window. So one partition's events run ahead while the other holds the watermark back, and a timer sees no less than its key's events have.

## What was tried
eb72ae808 has `CutOrder` go by the cuts that the timestamps chose. The later rows of the test fell from 34 and 31 to 18 and 16, and seeds 23 and 27 still failed, so it was taken back. The likely rest is the `GenerationGate`: in a gap nothing proves that a new partition's record came before the old one's, so the old partition goes first.

## Test
`GapsInTheTicksTest.alsoIfTheInputGrows` is expected to fail. The twins still excuse later rows in a gap for such jobs.

## A way around it
Leave a controller running.
