# Late outputs, and floors that were too high

**Problem.** Four seeds in about 40,000 at `241617f` published an output out of order or twice. We had filed three under the caveat that a skipped record
can come late, and one under the caveat about a copy that is on its way. Logging each send, answer and search of the publishers showed three different causes.

| seeds | what happened | fix |
| --- | --- | --- |
| 522766, 528256 | A worker slept for 55 s. An operator skipped its last record, and its successor published newer ones. It woke, searched, found that the partition lacked the record, and sent it. | A search is evidence only once a commit has counted after it. For a finisher that is a record in the control log. |
| 533755 | The same, but the worker slept for three seconds, so the evidence of its last commit was still good. | A skip takes effect only 30 s after the fence. |
| 519519 | An unclean election took a log back below the end that a worker had learnt. That end went into its next commit as a floor, and its batches landed below it. | A floor has a leader epoch. |

In the last case the finisher counted two deleted offsets after the floor, and took them for the first two of four records. They were the last two, so a skip that
"duplicates none" duplicated both. It needed no operator either: if nothing is deleted, the finisher finds nothing after the floor and sends the batch again. `LateOutputTest` stages that.

## Options
- **Bump the producer's epoch when an output is resumed.** A broker then refuses the old epoch, with no clock involved. But it learns of the new one only from a batch, and after a skip there may be
  none left to send. It also forgets the epoch when it forgets the id, which is just when operators are asked. We did not build it.
- **Only the fence check.** It leaves the ten seconds for which evidence keeps. A person is seldom that quick, but a script is, and a stale total that replaces a newer one is a wrong answer.
- **Wait for every resumption.** A resend under the same id needs no wait, since the broker takes each sequence once. So only a skip or a new id waits. A worker that has been dead for 30 s costs nothing more.
- **Wait for a live worker too.** We built this first, in `c7c3d43`. Two seeds in 10,000 then did not catch up within their minute: one skip's wait ended, a successor met
  another partition's lost tail, and that took 30 s more. A blocked worker knows that it is not sending, so its commits now say so, and its finisher does not wait.
- **Search from the log's start when the producer is unknown**, in place of the leader epoch. Every term's first batch is from an unknown producer, so a failover could read whole partitions.
- **Take the lowest floor of all the unpublished commits.** That would have shown the loss in seed 519519, but not when there is only one commit.

## What it costs
A failover that has outputs to finish makes one more append to the control log. A search for an unknown producer makes one more request. A live worker that
has had to search publishes nothing while its journal is down.

A journal that takes over ten seconds for each commit now makes every search slow. So the longer life of evidence no longer ends with each acknowledgement, but only once ten seconds have been enough.

Kafka trims its list of leader epochs with the log. If a leader has changed and the log starts where the new one began, a clean election looks like an unclean one whose
traces were deleted. A finisher then blocks if the broker does not know the producer, where it used to send.

## The checks are stricter for it
`OrderChecker` no longer excuses any record. The model of outputs no longer lets a skipped record come late, and has three more safeguards. The simulated operator now
sometimes skips a refused record and raises the topic's limit as well, which the guarantees used to warn against.
