# Running on a hosted Kafka

## The problem
A broker with a policy plug-in that imitates hosted services showed that no job could start there. With messages capped at 8 MiB, the journal's
`max.message.bytes=17825792` was refused, and topics made by hand were refused by us. With segments of at least 50 MiB, creation failed too.
OAUTHBEARER lacked a library, no login plug-in could be added, and a name that moved stayed stale for 22 to 28 s.

## Large records
| option | for | against |
| --- | --- | --- |
| Keep commits under 1 MiB | no new record | One event may write 8 MB, and a restatement cannot be cut. It would limit what jobs can do. |
| One batch of many records | atomic | Kafka's limit is on the batch. |
| A transaction | atomic | It brings back the coordinator that [commits do without](commit-without-transactions.md). |
| Parts, one after another | a simple reader | A round trip for each part. |
| **Parts, all at once** | The round trips overlap. | The reader takes them in any order. |

Only the last was built. The writer does not read the topic's limit. It cuts a record when Kafka refuses it, and remembers the size. That needs no right, follows a limit that is
lowered, lets compression count, and leaves a job on an open Kafka with exactly the appends that it had. It costs a term one to five refused requests.

One worker drained a backlog that wrote 200 MB of random state, in commits of 2 MiB, to one broker on loopback. Three rounds on each of two journals, in turn, gave these times from sealing to counting:

| the journal's limit | ms for 2 MiB |
| --- | --- |
| 17 MiB: whole | 14.0, 12.0, 16.1 |
| 1 MiB: three parts | 13.1, 16.8, 14.6 |

So parts cost nothing that shows there. A worker has two connections to a broker for its journal, so three parts take two round trips. That was not measured on a slow link. Commits under 1 MB, which are those of a job that keeps up, are never cut.

A record is handed to a reader at its last part, with the offset of its first. The first half makes every reader's rule for fences right with no change, and the second makes every stored offset safe to trim to.

What the model and the tests found:
- A standby took the first whole batch of a trimmed log for its head. With parts, a late copy can lie among those of the restatement, and be complete first (`awaitTheHead` in `parts.pml`).
- A replay of spans rested between reads and began a new scan, which would have lacked the parts read so far.
- A review found that consecutive offsets prove nothing once a part has been resent. The log may have lost the first part, and put a fence in its place. Such a record is now read back.
- The first draft of the workload `PARTS` lowered the limits when feature level 1 was ordered, and not when it was in force. Seeds 4, 34 and 39 then stalled, as a job at level 0 always has under such a limit.

## Settings
Naming only the settings that differ from the brokers' defaults would leave a topic open to a later change of those defaults. So a controller still asks for all of them first.
On a refusal it tries each by itself with `validateOnly`, since a policy's message is free text. Kafka's answer has the settings that the topic would get, and those are judged before anything is created.

A retention of a week is still refused. It is Kafka's default, so it says that nobody has thought about the topic, and a job that is stopped over a holiday would be lost.

## Names
The JVM believes DNS for 30 s, and a missing name for 10 s. Both are now 1 s. A node resolves a name only when it dials, so that adds no steady load.
The JDK's own `java.security` overrides the option for missing names, which is why `Main` sets that one again.
With a controller, and then a broker, brought back under its name at another address, the next reading showed after 95 and 70 ms, where it had taken some 20 s.
