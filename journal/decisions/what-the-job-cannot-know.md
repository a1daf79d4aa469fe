# Stating a rule where no answer can be known

## The problem
The README of 9d552cb60 listed 17 wrong answers. The design of their fixes found that most keep a part which no system could get right, and gave each such remainder a letter and an argument.
A list of bugs is the wrong place for those, since it promises a fix. But a list of things that cannot be known is a good place to hide a bug. So a reader who had written neither the arguments nor the fixes checked each one.

## The test for an argument
An argument stands if two runs agree in all that any client of Kafka could have seen, and need different answers. It is not enough that they agree in what our job has recorded.
If the two runs differ only in what we do not look at, the case is a bug or a choice. A choice must name the cost that we refuse.

## What the check found
| remainder | bug | verdict |
| --- | --- | --- |
| A | [BV6a](../bugs/bug-BV6a-a-wrong-clock-that-nobody-saw.md), [KN2a](../bugs/bug-KN2a-arrival-in-a-backlog.md) | It stands where no node ran. Four other kinds of gap are choices. |
| B | [KN1a](../bugs/bug-KN1a-delivery-later-than-rows-are-kept.md) | It stands. |
| C | [TX4a](../bugs/bug-TX4a-another-writers-later-changes.md) | It stands, but the argument covered only half. |
| D | [ER1](../bugs/bug-ER1-erasure-without-a-sound-mark.md), [LX3](../bugs/bug-LX3-keys-take-their-watermark-along.md) | It stands. Two more cases came under its name, and were fixed instead. |
| F | [LX2](../bugs/bug-LX2-is-late-after-a-growth.md) | It stands. |
| H | [CL13](../bugs/bug-CL13-spellings-of-a-key.md) | It stands for stages that keep the senders' bytes, and for no others. |
| G | [KN6](../bugs/bug-KN6-senders-that-cannot-send.md) | It stands. One of its three triggers could be narrowed. |
| E | [KN12](../bugs/bug-KN12-results-that-depend-on-timing.md) | A choice. |
| I | [E6](../bugs/bug-E6-lost-commits-results-arrive-late.md) | A choice. |

**A.** With no node running, nothing in Kafka orders two topics: offsets are per partition, and a broker indexes records only by their own timestamps. So the two runs agree.
But the job has gaps at other times too, and there the order could have been known. The design accepts the first three, and the manual lists them beside the rule.
`BroadcastClocksTest.inAGapTheStampOfAClockThatHasNewlyFallenBehindDecides` and `JoinWindowsTest.inAGapTheStampsDecide` assert it.

| gap | what it would take |
| --- | --- |
| From a savepoint until its restore, although the old job's controllers may have ticked on. | The new job would have to read another job's topic, while a savepoint is meant to need nothing else of its job. |
| Ticks are lost or refused. | The job would have to stop until they are back, and lost ones never are. |
| A node's clock leaps, for a `join`. | The join compares nodes' times. It would have to compare offsets, as a lookup does. |
| Controllers have restarted, and none leads yet. That lasts some seconds. | A controller would have to tick without the job's clock, which only a leader has. |

**B.** The job that keeps up has read the same in both runs, and any wait is a threshold that some sender exceeds. The old bug's other half, an event that is older than a swept deletion, could be known, and was fixed.
`JoinOrderTest.aJoinThatKeepsUpDoesNotWaitForAChangeThatIsHeldUpEvenByStamps` asserts the rule.

**C.** The design's two runs are a held event and a slow sender who answers the change. They agree in the log and in every arrival, and PR86 demands the new row for the second. That settles an event whose arrival a node has seen.
It does not settle the bug's own test, in which the event arrives before anybody can read again. A clock that newly goes wrong in a gap is excused there, so a job might go by each change's timestamp, and pass over the first writer's.
That half needs another pair. A writer whose clock is 25 s fast, followed by a sound one, leaves the same timestamps, and a job cannot tell an outage of Kafka from being cut off itself.
9d552cb60 gives that run the right row, so passing over the change would trade one wrong answer for another. The test now has both halves.

**D.** Kafka's controller logs a growth, but no client can read that log, and it has no offsets of the topic. So with no node running the two runs do agree.
The first version of the fix had two more remainders. Only the leader watched, so its death just before a growth lost the cut although a standby ran. And from the second growth on a late event could count, although the log decides that.
Both could be known, so neither was stated, and both were then fixed. `GrowthCutTest.withNoControllerAtTheGrowthTheRangesOwnWatermarkCounts` asserts the rule.
The last 100 ms are a matter of resolution. Twins could agree even there if a job that keeps up waited for each poll, but the answer would be no truer, and every event would wait.

**F.** This is less a doubt than two questions that one method answered. A job could hold the late event until the range's watermark has passed it, but a quiet partition would then stop its key.
With `isLateEvent()` each question has an exact answer. `IsLateAfterAGrowthTest` asserts both.

**H.** The two runs agree only in what one range reads. The job as a whole reads both partitions, which is why a new stage can be re-keyed. What stays is that state which lies under two spellings cannot be merged without its owner's word.
The fix names another remainder: a join that loads a table with two spellings of a key can keep the older row. That one is not stated, since sound timestamps do order the two rows. It was the bug [CL16](../bugs/bug-CL16-two-spellings-of-a-row.md), which is fixed.
`KeyLayoutsTest.aStageThatBeganWithTheSendersBytesKeepsAStateForEachSpelling` asserts the rule.

**G.** A sender that is cut off leaves no trace anywhere in Kafka, and nor does one that is slow to reconnect. A coordinator whose partition is offline does leave one, and that was the trigger in the outside test.
A job could hold every idle watermark while any partition of `__transaction_state` is offline. It would need the right to describe that topic, and would stop the windows of jobs whose senders have no transactions.
It would also leave the case of a sender that cannot reach a healthy coordinator, so the rule would read the same. We did not build it, and the manual says that the job does not watch the coordinators.

**E.** The bug's page said that two runs look alike. That is true only for the job that keeps up, which cannot know that a row will follow. The job that is behind could be made to agree with it, and two attempts did so.
Both lost the right prices of a backfill. Ticks would not save those, since the snapshot really does arrive after the watermarks have passed. So this is a choice, and the manual calls it one.

**I.** The manual had it among the things that cannot be known. The job indeed cannot tell the two runs apart, but waiting is safe in both, so it is a choice.
The design proposed a setting for that wait. There is none: whoever would turn it on can instead keep the journal on three replicas, which costs no time.
