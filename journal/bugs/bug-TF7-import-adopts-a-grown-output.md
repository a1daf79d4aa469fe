# TF7. A job from an imported export adopted a grown output unasked

**Fixed.** Rank 2, wrong answer.

## How it showed
Found by a tester of earlier fixes, who had written none of the code. A job stopped at a savepoint, its output grew from one partition to four, and the savepoint was exported and imported.
With `--allow-repeats` the new job spread its keys over all four at once, and was healthy. A reader that was behind could see a key's new results before its old ones.

## Cause
The fix of [E41](bug-E41-restore-adopts-a-grown-output.md) keeps the sizes of the outputs in the manifest, and an export left them out.

## Fix
An export's first line now has them as `outputs`, and an import puts them in its manifest. So the job waits for `resume-output --adopt-partitions`.
An import keeps nothing else of what was published: it names no outputs and has stopped no job, so it needs `--allow-repeats` as before.

It costs a field in the export, which older builds skip. Their exports lack it, and are imported as before.

## Test
`ImportTest.theSizesOfOutputsComeBackButNothingElseAboutWhatWasPublished` fails without the fix. The tester's case was run again, and the job waited until the partitions were adopted.

## Attacked
A new tester, on real processes, reran the first case, and tried an unchanged output and an empty larger one. They held.
