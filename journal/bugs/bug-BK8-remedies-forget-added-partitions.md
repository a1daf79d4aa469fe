# BK8. Remedies forgot the partitions that an input had gained

**Fixed.** Found in an outside test of d85756c7.

**How it showed.** A refusal named half the loss, `--skip-lost-input` left the job blocked, and `status` asked for a new topic of 2 partitions in place of 4.

**Cause.** `StageStart` and `InputProblems` went by the homes of keys. So did `RecordSkipper`, for the ends before which late records are dropped.

**Fix.** All three go by the topic's partitions, and a start checks and moves the offsets of added sources.

**Test.** `RestoreOfAGrownInputTest`. The change to `RecordSkipper` has no test.

**Cost.** A start makes no further request, since it had those extents already.
