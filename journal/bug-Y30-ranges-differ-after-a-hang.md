# Y30. After a hang, the ranges of a partition differed on which events were late

**Open.** Rank 2, wrong answer. If the job's code hangs as a record's time is read on one worker but not on another, their ranges can differ on which of the events behind it are late. Put steps that hang only now and then, such as calls to other systems, into a service, and keep them out of codecs and timestamp functions.

## How it showed
Who found it is not recorded.
In the simulator two workers shared a partition, and the function hung on one record before it used its context. The other range passed the record without its time, and counted its 4 older events.
After an upgrade, a `retry-record` or a start from a savepoint, the record's own range read its time, and found its 16 events of the same age late. The job was healthy. PR32 forbids that.

## Cause
A record gave no time only while its hung call stood, and only to workers of the build that had hung. Some ranges had passed it by then, and others had not.

## Fix
A record that has hung or exhausted the heap as its time was read now gives no time to any range, for good. It is still processed, with its own event time, once it is let through.
A retry leaves a **lifted** hung call, which blocks nothing. Workers of other builds are sent one, and a savepoint lists such records for a job that resumes the same topic.
To hold every range before the record, as for [Y21](bug-Y21-kills-decide-the-watermark.md), would have let one record stop a whole partition until an operator came, which PR58 forbids.

Windows that this record would have closed wait for the next record, or for idleness. A hung call, the record that clears one, and a savepoint's manifest each have a new field, which may be absent.

What is left is a hang that only some workers meet, because it is a matter of chance or because they run different builds. A range that read the time before the hang was logged has used it, and the others cannot have it.
Nothing has been tried for that. The direction is that of [Y20](bug-Y20-a-hang-restarts-every-worker-of-a-partition.md), or to let a range take the record's time from one that has read it.

## Test
`DeadlyDryCallsTest.rangesAgreeOnWhatIsLateAfterARetry`, `rangesAgreeOnWhatIsLateAfterAnUpgrade` and `rangesAgreeOnWhatIsLateInAJobThatStartsFromASavepoint` each have 16 of 20 events late without the fix, and none with it.
`aRetriedCallThatHangsAgainBlocksItsRangeAgain` checks that a lifted call hides no later hang. `rangesAgreeOnWhatIsLateIfOnlyOneWorkerHangs` is what is left, and is expected to fail.
