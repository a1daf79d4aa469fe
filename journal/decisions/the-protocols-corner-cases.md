# The protocol's corner cases

This is the protocol in full detail at `47b3386f1`, with its constants, its bookkeeping and its rules for lower feature levels. It is not kept up to date.
[The manual](../../docs/protocol.md) has the present rules and their reasons. Read the section here too before you change one of them.

## Commits and checkpoints

### The end of a partition
A broker that has lost touch with Kafka's controller does not hear that it was deposed. It acknowledges no new write, but it answers reads and
questions about offsets from a log that no longer grows. What it returns is true. That there is nothing more is not.

So an end is **confirmed** before anything is concluded from it. The client asks the leader which of the partition's replicas are alive, and asks each of
those for the leader epoch that it knows. If none knows a newer one, and they are at least half of all the replicas, it asks the leader for the end under that epoch.
Any successor would be one of those replicas, so the end is past every record that was acknowledged before the question.

| what depends on an end | how it is safe |
| --- | --- |
| a savepoint's cut; where a new or restored job starts; where a term's journal starts; the search for an output; "deleted" and "past the end" | a confirmed end |
| an idle watermark | it takes the time of day first, and counts only if the confirmed end is then where the range has read to; a failed or slow answer starts the wait for idleness again; each second that any partition of the topic waits for a follower or takes no writes, at any time while the partition is quiet, sets that wait back by 45 s; a shorter wait in the last ten seconds keeps the watermark back by ten times its length |
| fencing, and reading a gap back | the scan ends at a record that the reader wrote itself |
| a standby's "the log has stopped growing" | it only decides when to claim, and a claim is a write |
| lag | it is an estimate |

Every node asks a different broker each second what has changed, and never returns to an older leader epoch, so a reader leaves a deposed leader
within seconds of the election.

A job's own topics have no transactions, so every offset has a record. A reader that meets a gap stops there and says so.

### Terms and the journal
A **term** is one life of a worker. The controller admits it by logging its number, its journal partition, that
partition's end offset and a Kafka producer id. The worker draws a nonce for each life and accepts only an
admission that carries it, so no term is lived twice. Partitions are reused by later terms, so every record names its term. A commit also names its topic's id, as a batch of the control log does, and readers skip a copy from another topic.

A term has one **commit** in flight at a time, numbered 1, 2, 3. For each range that advanced, a commit holds the epoch,
the next input offset and the changed cells. It also holds the outputs with their sequence numbers, and the number of
the last commit whose outputs are all published. About once a second, and whenever a lineage changes, a commit
**restates** the checkpoint of every epoch that the term holds, released ones included until the controller has logged
them as closed.

On an unknown outcome the writer resends the same bytes. If the acknowledged offset is the one it expected, the commit
counts. Otherwise it reads the gap back; on a fence for its term, or if the gap was trimmed, it stops for good.
If the journal has lost its tail, a fence can leave no gap. So after a silence of three failure timeouts, a commit counts only once the writer has found its last one still in its place.
That silence runs until the commit is acknowledged, and a later term's commit counts as a fence. A leader holds its control log to the same rules.

### Records in parts
A commit can have 16 MiB, and a hosted Kafka may take only 1 MiB. When Kafka refuses a record for its size, the writer cuts it into **parts** and sends them all at once.
It keeps to that size for later records. The control log's writer does the same. Each part names its writer, the offset at which the writer expected the record, its index, and how many parts there are.

- **A record counts only if every part precedes the first fence.** The writer waits until all parts are acknowledged, and reads back any gap up to the last of them.
  If a part had to be sent again, or after a silence, it also looks for every part, since the log may have lost a tail with the first ones.
  A reader takes the record when it meets the part that completes it, so it meets a fence among the parts first.
- **Repeated parts are ignored.** A part whose outcome is unknown is sent again. If the limit is lowered meanwhile, the record is cut again, and the first cut that is complete counts.
  Any other is a copy, like a whole commit that lands twice.
- **Trimming never splits a record.** Spans, recovery points and the control log's trims all use an offset that is not after the record's first part.
  A standby that starts at such a part skips the late batches that lie among the others.

A reader keeps one unfinished record for each of the last four writers. A record of over 2.4 MB always goes in parts, since Kafka never serves a batch of over ten seconds of a read quota. Parts need feature level 1. At level 0 a record that is too large waits, and `status` says which limit it needs.

### Checkpoints
A **checkpoint** is a range's input offset with its **lineage**: runs in the snapshot store, and the journal spans since,
each with its hash bounds. A span is (term, epoch, first and last commit number). Checkpoints can be narrowed and joined,
so splits and merges are only metadata. A joined checkpoint starts at the lower offset and remembers which slices are
ahead; their records are skipped until it has caught up.

A **range deletion** is a cell whose name holds two bounds. It deletes what older commits and layers have between them, and not the cells
beside it. A merge applies it to its older inputs and keeps it, unless nothing lies beneath. A read leaves out the layers under one.

A compaction replaces layers within one slice, and what they hold outside it stays in the lineage. A **purge** drops deletions although older layers remain. In the same change
of the lineage it replaces every older layer whose bounds of names a dropped deletion touches, with a copy that lacks the cells which newer layers hide.

## Moves

### Epochs
A plan is one record in the control log. Each changed range gets a new **epoch**, unique in the job, that names its owner
and the epochs it succeeds. Workers do not read the control log: the controller sends each its whole **assignment**,
versioned, once the records behind it are durable. An assignment lists every epoch of that worker that is not known to be
closed, so none is ever skipped. Versions count control-log events across leaders, and a worker ignores any
that is not newer than its own.

An epoch starts only when each of its predecessors is **closed**, which takes one of three things:

1. **Release.** The owner sees that the epoch has successors and stops processing. Its next commit marks the checkpoint
   as released. Once that commit counts and the term's outputs up to it are published, it sends the checkpoint to
   the successors and to the controller, which logs it and passes it on in case the first message was lost. If the outputs take longer than a tick, it hands over
   without them, and [names the partitions that are pending](../../docs/protocol/stalled-outputs.md).
   An epoch that was succeeded before it began waits for its own predecessors, and is then released like any other.
2. **Fence.** The controller appends a fence for the term, then reads the journal from the term's **recovery point**,
   a restatement before which all outputs are published or [carried](../../docs/protocol/outputs.md), taking consecutive numbers up to the *first* fence. It publishes the outputs that are left, or [logs them as pending](../../docs/protocol/stalled-outputs.md), and logs the
   term's end with the last checkpoint of each of its epochs.
   A term is fenced when a [call hangs](../../docs/protocol/calls.md#calls-that-hang), or when it goes silent, cannot hear the controller, or has a commit or a release stuck while its journal
   partition takes the controller's probes. For a release, the controller must also reach the outputs that it waits for, and Kafka must not be refusing them. One whose broker is sick is left alone, and so is one that a client quota throttles. The slower the probes,
   the longer a commit may take. A new term's silence counts only from when its admission is durable. A new leader fences nobody for silence, or
   for not hearing it, until a timeout has passed with no first contact. When many go silent together,
   the later ones get up to seven times as long, because they are likelier slow than dead.
3. **Never begun.** An epoch that its fenced term never mentioned closes with its predecessors' checkpoints, once they
   have them.

### State after a move
The new owner processes at once. A miss asks the oldest earlier owner whose frozen copy is still right for the key. That owner answers once its release counts, and may itself ask
one before it. What arrives only fills gaps in what the new owner knows, so it can never replace a newer write. Once
the new owner has dropped a key's own writes from memory (they are then in its own run), it no longer asks the old owner
about that key, so until it has landed it lets written pages take up to a quarter of its cache. An old owner that cannot read its runs, which may have been collected, declines at once. A new owner that has all its
runs stops waiting for answers.

A miss that has waited for about 50 ms, or for four times what answers usually take, is **hedged**: it is read from the runs as well, and the first answer counts. An old owner that leaves a fetch
unanswered for half of `failure-timeout` is only pinged from then on. When it answers a ping, it is asked again for every miss that is still open.

An old owner can also be slow without ever timing out. Once events have been late for state for 400 ms, and the new owner has time to spare, it hedges every miss after about 50 ms.
It then also reads the spans from the journal and the saved working set from the store, as after a failover. Whichever copy of a span is complete first counts.
A range that is held until its next flush also reads its spans from the journal, since it cannot flush without them.

In the background the new owner takes the old owner's working set, takes the spans and folds them into runs, and
copies the runs, values first and then newest first. Whatever an old owner cannot give is read from its twin: the journal, or the store. An old
owner keeps its copy until the controller sees that all present owners of those keys have **landed**.

After a move's first seconds, a strained old owner is **spared** the runs, which then come from the store. It is strained if it says that its own events are short of time,
if fetches have queued at it for 200 ms, or if it keeps a piece waiting for 300 ms while events or the move's deadline need that piece. It is tried again after 3 s.
Nobody is spared for 30 s after a read of the store has failed, nor when `transfer-bytes-per-second` is set.

A range may move again before it has landed. While an earlier owner has a frozen copy, an epoch notes the hashes of the keys that it changes, and its
hand-over carries those notes with the ones that it was handed. So a new owner knows which frozen copies of a key are still right. If a hand-over or its
notes are missing, it trusts only the copy of the owner just before it. When a right copy is on the new owner's own worker, as it is for a range that
comes home and for the part of a cut range that stays, the key is taken straight from that cache. This too ends once the key's own writes have left memory.

A lineage may also have a **working set**: a run that holds, for each key, the pages of its maps that were in use. Its place among the
layers is fixed before the pages are copied, and it is uploaded only when every write that it may hold counts. Within a page's bounds it stands for all
older layers, so no merge crosses it, and none above it drops a deletion. It is only a copy: one that cannot be read is dropped.

### Reads
Only an epoch that has begun and has not seen its successors answers. It evaluates a read on its current state and holds the answer until a commit sealed after that counts. So the
answer is committed, and the owner was not fenced when the request came. A stale read skips the wait if the key has
nothing uncommitted. A read of a named state is the same with cells in place of the view. An owner declines reads while 32 MiB of answers wait, loads for eight reads at a time,
and gives up on a read that has not had its pages within 5 s. A few views then load on with no reader, so that a later read can be refused. An answer that is too large is declined in words that the client does not try again.

## Outputs

Outputs are published after their commit counts, in order, with one batch in flight for each partition, under the term's
producer id. A broker takes each sequence number once, but only while it remembers the id. So a batch leaves only on evidence,
under ten seconds old, that the partition lacks it. A commit that counted is such evidence, since nobody else publishes for a term
that is not fenced. A jump between a node's monotonic clock and its time of day, which is how a suspension shows, makes all evidence old.
The Kafka client drops a batch that has waited in it for ten seconds, or through such a jump, so a quota cannot hold one back unnoticed.
Evidence keeps longer only while one commit or search after another takes over ten seconds, or nothing would ever be sent. One slow one is not enough, since a pause looks the same, and nor are two commits that were on their way together.
Records that a worker has never sent need no search. If their commit was too slow, they wait for the next.

Otherwise the publisher **searches**. So does whoever finishes a fenced term, and any publisher that is told "out of sequence".
A search confirms the partition's leader, reads its end, and asks for its producer state (`DescribeProducers`). That state outlives deleted
and compacted records. It also covers batches that are not replicated yet, so the search waits until they are.
On a compacted topic, state that is a day old, or past the brokers' expiry if that is shorter, counts as none: a new replica can have it from a batch that was not the last.
If the broker then keeps refusing the next sequence, that is a doubt, whose resumption takes a new producer id.

A search does not show that the publisher is still the one to send, and an operator may have told its successor to go on without those records.
So a search counts as evidence only once a **fence check** has followed it: a commit that counts for a worker, or a durable record in the control log for a finisher.

If the broker does not know the id, the search reads batch headers from a **floor**: an offset, with its topic id and leader epoch, that the partition
had reached before the commit. Each commit records one with each batch. A worker learns floors from its acknowledgements, and by asking for
the ends of its outputs when its term begins and every ten failure timeouts (less often above 128 partitions). If a partition is offline then, the term [goes on without its floor](../../docs/protocol/stalled-outputs.md#a-partition-with-no-floor).
An unclean election can take a log back below a floor, and in an emptied log nothing shows that. So a batch goes only to the leader that its floor was read from,
and to no leader whose log ends below a floor of the term's commits. In that case the controller first logs a lower floor, by itself. No record is then ever written below its floor,
which is **firm** across any number of elections. A finisher relies on that from feature level 1. At level 0 it starts where the first later epoch began
(`OffsetsForLeaderEpoch`), should that be lower, and if that place has been deleted, every offset before the log's start counts as missing.

| the search finds | the publisher |
| --- | --- |
| producer state, at or past the last acknowledged sequence | goes on after that sequence |
| no producer state, and no offset missing after the producer's last batch (or the floor) | goes on after that batch (or from the first record) |
| no producer state, and offsets missing, a shorter log or another topic id | is in **doubt**, unless its term is not fenced and those records have never left its Kafka client. Records that were committed [with ids](../../docs/kafka-records.md#results-with-ids) are sent again |
| producer state that is behind what was acknowledged | is in doubt, since the partition has lost its tail |

A publisher in doubt sends nothing to that partition, reports it, and searches again every second. An operator's answer is a **resumption** in the
control log: a sequence to go on from, a producer id, and the end of the doubtful search as a new floor. It therefore settles nothing that
happens after that end. The controller fences a term that has a resumption, so finishers carry it out (unless [the journal is lost](../../docs/protocol/store.md#a-lost-journal-or-control-log)), and it ends when the term's outputs are published.
The producer id is new only if the broker expects a sequence that will never come. A finisher ignores a resumption that the old id has already passed.
One that skips records or changes the id is carried out only after a search that began when no earlier batch could still be taken. The finisher reads the topic's limit on old stamps (see below),
and waits twice that long, but at least 30 s, from the fence and from its own last unanswered request. A stamp can be ahead by one limit.
A worker that was alive and blocked spares its finisher that wait. Its commits list the partitions that are **silent**: it has no batch on its way to them, and will send none
until a later commit counts. The finisher goes by the last commit before the fence, if that fence is its own.

Before the leader fences stopping workers whose ranges nobody can take, it tells them to **quit**. They publish what they have and commit once more, so a finisher has nothing to find out, however late it comes.

A term spreads keys over one number of partitions for all its life. When an output has more, the controller logs that in the layout, and a term that writes results to it processes nothing.
An operator's order changes the number and has every earlier term fenced. A term that is given a range also gets the layout, and processes nothing if the number is not its own, so a key never goes back to the old one.

A topic between stages is trimmed only below every term's floors, so that a trim never puts a batch in doubt. Every five minutes a term notes the floors that new batches would get. It reports them once all earlier batches
are published, and its recovery point has passed every commit that could carry one. While any term that can still publish has not reported, only records that are a week old are trimmed.

One blocked record would hold the recovery point, and with it the trimming of the journal. So once the journal is 16 times `commit-bytes` past that point, a restating commit **carries** all the term's
unpublished batches again, with their sequences and floors, and says that no earlier commit is needed. It is then the recovery point. A large backlog is carried only after eight times its own size.
Once the point has stood still for `snapshot-age`, the larger of twice the backlog and `commit-bytes` is enough. A failover therefore reads little of what was written long ago. A finisher keeps at most 8 times `commit-bytes` of outputs while it reads
up to the fence, and all finishers together 64 MiB, besides one commit each. While they hold over 128 MiB, none takes another commit. If there are more, it reads the journal again for each partition that can take them. It then knows where each partition's records end, so a doubt covers them all.

Batches are cut when they are sent, to fit the topic's `max.message.bytes`: by their plain size, or while answers are slow by their size under gzip. Publishers may cut differently: of all the batches that start at
one sequence a broker takes one, and the others' senders search. A batch that is refused for its size or contents is halved. A single record that is
refused, and that a search does not find, is a doubt too. That is rare, because a record that is too large fails its call or is truncated before the commit.

Those ten seconds cannot stop a batch that waits in a socket, or in a process that is frozen with its clocks. The broker does that. A batch is **stamped with the time of its evidence**,
by the brokers' clocks, and every topic that the job writes is **guarded**: it refuses a stamp that is older than a limit, of at most a quarter of the time for which brokers remember a producer.
A batch with the stamp S is taken until S + limit. Any copy of it was written after S, so it has a stamp of at least S - limit, and is remembered until S - limit + expiry, which is later.
A publisher whose stamp is refused searches. A term processes nothing until it has read the expiry or been told it, and has seen that each topic is guarded, and looks again every ten failure timeouts. It lowers a limit that is too high, and never raises one.

A node learns the brokers' time from the answers to its appends: a job's own topics are set to `LogAppendTime`, and a term's first commit has no outputs. It takes the time of its evidence
before the commit or the search, and lowers it if the answer shows that its clock had run ahead. A clock that stands still only makes a stamp older.
After a jump or a refused stamp, a publisher sends nothing until an append has told it the time afresh.
The journal's broker may itself be ahead. A lead of up to the limit is allowed for. If its time is further than that ahead of the node's, the publisher stamps the batch with the node's time,
and the output's broker decides between them: only a prompt refusal of that stamp has the publisher go by the journal's.
Both may be wrong, so the Kafka client also reads the clock of each broker that it publishes to, from its refusal of a batch that can never be written. A stamp that is over two seconds ahead of that broker is lowered to its time.
A reading counts only for evidence that came after it. Otherwise the batch is not sent, and the publisher searches.

Before an unanswered batch is sent again, the publisher asks where the partition starts, and searches if that is past the floor.
A batch names the topic id of its floor. If the topic has been created again, the Kafka client refuses the batch once it knows, and so does a broker from Kafka 4.1 on. The publisher then searches.

An emptied partition forgets its producers early, when its broker restarts or it is moved. So a batch is **bound**: it leaves only on a connection that was open before its evidence,
and on which the broker has said who leads what. No such connection leads to a restarted broker or a new replica. Connections are opened ahead of need.
After a reconnection or an election, records that were never sent wait for one more commit, and others for a search.

A partition that is emptied, leaves its broker and returns under one connection would still take a **late copy**. So a publisher notes where the records of each unanswered request end, and a finisher where all of its records do. Commits carry those notes, and a term's end logs them. So does each release and fallback, in case the journal is lost. Notes that a restatement has no room for are logged again before the control log is trimmed.
The term, and then the leader, watches until the stamps have expired. Under a new leader epoch or topic id it asks whether the producer is known, and if so reads the batch headers since its last look. A batch that begins with one of those sequences is logged as a repeat, until an operator accepts it.

## Stalled outputs

One output partition can take nothing for a long time: it has no leader, it has too few replicas, or its publisher is in [doubt](../../docs/protocol/outputs.md). Only the
results that go to it wait. Ranges still move and fail over, and each key's results still arrive once and in order. A job does this from feature level 1.

Say that worker A has committed results 1 and 2 of a key, and their partition stalls. The key moves to B, which processes at once and commits result 3.
B publishes to all other partitions, but keeps 3 back. When the partition returns, A publishes 1 and 2 under its own producer id and says so. Then B publishes 3.

### Backpressure
A term's unpublished outputs, committed or not, share a budget of six times `commit-bytes`. A partition is **full** when it holds twice as much as is still free, so any number
of stalled partitions leave room for the rest. A range stops after an event that has written to a full partition, until that partition has room again.
The unit is the range, so a range that writes to every partition stops whichever one fills up. A full partition is sent no watermarks, since the next one replaces them.

### Pending outputs and holds
An epoch may close with **pending outputs**: a set of partitions that may still lack some of its results. The set only shrinks. The handover carries it, with the sets
that the old owner had inherited for those keys. The control log has it no later than the epoch's closing, and assignments pass it on. An earlier epoch that is
not logged as closed counts as pending everywhere, until its handover says otherwise. With no controller, the old owner tells the later ones itself, from feature level 2.

An epoch that begins while other terms have pending outputs for any of its keys puts a **hold** on those partitions. The term sends them nothing of that commit or any later one,
watermarks included, until the hold ends. A hold never covers an earlier commit, and a released epoch owes only what was committed up to its release. Records therefore
wait only for older records, and two workers that swap ranges cannot wait for each other.

Results never change their producer id or their sequences. A living term publishes its own, and is not dismissed until it has. If it alone cannot reach the partition, it is fenced.
A savepoint is cut only when the outputs that its ranges inherited are published.

### Unfinished terms
Only a fenced term is published for, by a **finisher** in the leading controller. If the finisher completes no partition for a tick, the term ends all the same, and is logged as **unfinished**.
Its journal partition is then neither trimmed nor given to another term, and every new leader reads it and goes on. Restating commits list a term's holds, so its finisher keeps them too.
At most 1,024 terms are unfinished at once. Beyond that, or when the finishers' memory is used up, a failover waits for its outputs.

If the journal had an election, a pending partition also gets [its last check for a lost tail](../../docs/protocol/lost-tails.md) before any hold on it ends.
If Kafka loses that part of the journal after the worker is gone, the results cannot be published. Holds then last until an operator gives those results up.

### A partition with no floor
A term that begins during the stall cannot learn the partition's [floor](../../docs/protocol/outputs.md). It commits records for the partition all the same, and its journal says that none has been sent.
It sends them once a commit that has the floor counts. If the term is fenced first, its finisher finds a floor and logs it before it sends anything.

### Held records are not in doubt
A finisher must assume that its term has sent every committed record. If the partition then lost its evidence, all that the term had held back would be in [doubt](../../docs/protocol/outputs.md).
So once a hold has lasted a quarter of `failure-timeout`, and the partition has acknowledged the term's earlier records, the journal says from which sequence nothing is sent.
When the hold ends, the term sends only after a commit that no longer says so. If it is fenced first, its finisher passes over the earlier records, and treats the rest as having no floor.
The model is [unsent.pml](../../verify/model/unsent.pml).

## Lost tails

A publisher keeps a **receipt** for its furthest batch under each leader epoch of each partition. Commits carry the receipts, and a term's end logs them, so the term watches them while it lives and the leader after that.
A watcher asks for the partitions' ends every few failure timeouts. If the epoch has changed or the end is lower, it confirms the leader and asks where the receipt's epoch ends. A write's answer names no epoch, so if that is
before the receipt's offset, the header of the batch there decides. A receipt that holds is renewed under the new epoch. One that does not is logged as a loss until an operator accepts it, and the leader makes a receipt for what is left.
A term whose journal is being replaced reports its receipts instead. For those of dead terms, the replacement logs that every output partition is owed a receipt for its end, which any leader then makes.
With a broker that is older than Kafka 4.1, every receipt names a batch, and replaces another only if their publisher opened no socket in between. A watcher compares that batch after each new socket, and drops a receipt
that holds if another reaches as far.

A restating commit has the term's next sequence for every output partition. If the journal's leader has changed since the last commit, whoever closes a term that has an open epoch searches each partition in the term's scope for its producer.
Otherwise one broker took both that commit and the fence, so nothing between them is lost, and no output is asked. A sequence past the journal's shows that commits are lost, as does a gap in their numbers, a missing recovery point, or a report that counts more commits. That is logged, and the term does not end until an operator accepts it.
If no partition has shown a loss, and the rest stay silent for a failure timeout, the term ends [unfinished](../../docs/protocol/stalled-outputs.md#unfinished-terms). Its ranges go on, but hold their results for each silent partition until that has been searched and fenced.
Below feature level 3 the term waits instead. An operator can end either wait, and a partition that does not exist or may not be read is given up after 40 failure timeouts. Those are logged as unchecked, up to 4,096 in all.

A term's **scope** is the output partitions that it may publish to. The control log has it, and it never shrinks. It has the partitions that the keys of the term's ranges hash to, and all of any topic between stages.
A term holds back a result for any other partition. It reports an output as **scattered** once a result has another key than its event, or from the start if an input has another partitioner.
The leader logs that, which puts all of the output in every scope for good.
If no leader does so within half a failure timeout, the term leaves a note in the store, and publishes once a later commit has shown that it is not fenced. After an election, a closer fences first and then looks for such notes.
The collector logs each note that it finds, and then deletes it.
One listing of the store serves all the terms that were fenced before it began. If none succeeds within ten failure timeouts, the closer asks every partition. So an output's first such results wait only while neither a controller nor the store can be reached.
A term that began at feature level 0 may publish anywhere. Questions and fences that wait for the same broker share a request.
Where a broker does not remember the producer, the first search reads the records from the term's last [floor](../../docs/protocol/outputs.md) on. With wide scopes that can take long.

A lost commit's batch may still be on its way. With unclean elections off, a tail is lost only after a time with no leader, so only if the fence is two or more leader epochs after the last commit. The closer then evicts the worker, and searches only when its address has refused
connections, an operator has said that its machine is off, a new process has asked to join in its place, the old one has done so 20 s ago, or the term's stamps are too old to be taken.
After any change of leader, once the outputs have all that the journal holds, the closer **fences the producer**: each partition's leader refuses every later sequence from then on. It then searches once more. Only that broker knows of the fence, and a job may lack the right to place it.
So the leader goes on searching until the stamps are too old, and logs what it finds as a loss.
The control log holds up to 262,144 such pairs of term and partition. When it is full, the leader moves them all to one file in the store, and the log names only the file and its terms.
The leader reads one file at a time to search, and reports a file that is lost. A term waits for room until the store has taken the file, or below feature level 3 until the earlier stamps are too old.
A refusal from before the fence counts, and the stamps' age counts from the term's first fence. A broker before Kafka 4.1 can restart with no new epoch, so there every failover is taken to follow one change of leader.

## Control

### The controller
A controller claims the control log by appending a claim and reading up to it. Its records carry its claim's offset and
consecutive numbers; a later claim is its fence, seen just as a worker sees one. It applies a decision in memory at once,
but lets no effect out until the decision is durable. The leader appends a record now and then even when idle; a standby
claims when the leader has gone quiet, and three probes of its own, one after another, have got into the log meanwhile. So a slow or
throttled log deposes nobody. Nor does its recovery, which may reach the standby first: a standby also waits three times as long as the
leader has lately taken between records, up to 30 s. From time to time the leader restates all it knows and trims the log to there.

A controller **knocks** at the address of a node that has missed two heartbeats: it opens a connection, and closes it. If nobody is there, and the controller hears half the workers, it does not wait out its timeout.
A standby then claims after its probes, and a leader fences. A standby keeps each worker's last heartbeat, and knocks at the quiet ones before it leads. None of this affects safety.

In a fleet of 500 or more, a worker that has no news sends a **pulse** in place of every second heartbeat, and from 1,000 on in place of three in four. A pulse has its checkup, and no report.
The leader answers one only if it has the worker's last report, and a worker that is not answered reports with every beat. So the figures in `status` are then up to a second old, and trouble is no later than before.

A worker says in its heartbeats when no controller has answered it for two failure timeouts. A standby also claims the log when, for six timeouts, more workers say so (or ask in vain to join)
and answer its own calls than are left, while the leader writes the log briskly. If the leader's records say that it hears no worker at all, one is enough. Each such claim doubles that standby's next wait. The leader fences a worker for not hearing it only while another does hear it:
at once if at least half do, and otherwise after twenty timeouts. It waits for each worker for the longer of their two failure timeouts, and logs the worker's with its admission.

The leader's records also name a few partitions that its failovers wait for and its probes do not reach. A standby whose own probes have reached one of them for six timeouts claims the log, and that wait doubles too.

A term is given ranges only if a commit of it has counted, none is stalled, it hears the leader, its store and disk work, and it is not known to be cut off from an input that the leader reaches; unless that holds for no worker at all.

A job is known by its name and the topic id of its control log, which differs on another Kafka and for an earlier job of the name. Each node asks its own
Kafka for that id before it joins, and again after every two failure timeouts. A leader keeps the id of the log that it claimed. Joins, heartbeats, reports of a hang and all
calls to a controller name the sender's job, and a controller drops or declines another job's. All that it sends to a worker carries that worker's nonce or the job's instance.

A standby whose code has other stages, inputs, timers, partitioners or keys than the log neither probes nor claims. If it learns that only from the records before its own claim, it does not lead.

### Remedies
A **remedy** is an operator's way out for a blocked job. The controller logs it only if it is confirmed, and answers once it is durable. The request's
nonce is logged with it, so no leader applies a repeat. It then **stands** until the controller logs it as spent, and every assignment carries all that
stand. A new owner therefore has each remedy no later than its ranges.

A **skip** names one record by stage, topic, partition and offset, or one timer by a hash of its cell's name. The owner does not call the job's code for it,
not even ahead of its turn. The commit that moves past the record, or deletes the timer, holds its dead letter too, so a skip counts once as any call does.
A record's skip is spent when every current range of its partition has reported a committed offset beyond it, and a timer's when its owner reports the
commit. That commit names the skip, and checkpoints keep the name, so a later owner reports it too and never uses it again. An owner that has not heard of a skip yet may still run the record. Either way it is applied or skipped, and never both.

## The store

### Garbage
With its heartbeats a worker reports its last committed restatement, with the lowest run number that, as of that commit, it
might still add to a lineage. A report from before the logged recovery point is ignored. The roots are the reported checkpoints of open epochs, and the checkpoints of closed epochs that have a successor
which is neither closed nor logged as **adopted** (seen in a report). A run is garbage if no root has it and its writer is
closed or past its number. A journal partition is trimmed to whichever comes first: the oldest span of any root in
it, and its open term's logged recovery point (with no open term, the last fence).
An adopted, open epoch that its term has not reported to this leader is **unheard**. It holds back the runs of its partition, the runs that no report has placed in a partition,
and the journals that were logged with its adoption: its own, and those that it inherited spans in. Below feature level 3 it holds back every journal. While there is any such epoch the marker is not replaced,
and topics between stages are not trimmed. A term that has not reported keeps its whole journal. The model is [silence.pml](../../verify/model/silence.pml).
The collector acts only after a record appended since it decided is durable, which proves that it still led then.
During an attempt to cut a savepoint the collector deletes and trims nothing, and it catches up after each that fails. While a savepoint is being copied its checkpoints are roots.

### Copies on disks
A worker may do without a run for which its disk has no room. It deletes its copy, and a range lands without the run, only after the store has shown the object at its full length, and never
while the run is reported as lost or damaged. A worker that has been asked to stop may exit before its successors have landed. It does so only when all its releases are logged and the store has shown every one of their runs.

### The store's identity
The control log names a **marker**: an empty object whose name has the job's instance, a number and the leader's generation. A store is the job's if it has that
marker or a later one. The leader writes the next marker, checks that it and a marker which was already good are both there, logs it, and only then tells the workers. A worker is admitted once it has found
the latest marker or the one before. An upload counts only if the marker, and then the object at its full length, are found after it. A deletion needs the marker too.

A copy has the latest marker until that is replaced. So the leader also writes **challenges**: empty objects that are numbered by its generation and a serial, and never logged. A worker is admitted
once it has found one that was begun after it asked to join. If the leader cannot write one, the worker is admitted without, and uploads nothing until it has found one. In each collection interval in which the marker
was not replaced, the leader challenges all workers. One that finds neither the challenge, nor a later one, nor a marker that is two later, counts no upload until it does or is told of a later marker.

Each node also remembers **where** it last found the marker: a directory's device and inode, or an object's time of writing. A worker that finds it elsewhere counts no upload until a marker or a challenge appears there that was not there at first.
A leader that is new, or finds it elsewhere, challenges its workers, and neither deletes, replaces the marker nor writes a manifest until they **share** its store. They do when each has met the challenge or reports a problem, none
disputes it, and either one has met it or all have a wrong store. A worker disputes a challenge that its store lacks, if that store has the marker, has met an earlier challenge, and has not changed since.

Before each listing the collector notes the roots, apart from a savepoint's. The listing is **clean** if it has the marker and all their runs. Only after a clean listing is the marker replaced
or any run deleted, and the noted roots are spared along with the newer ones. Otherwise the workers are told which runs are lost. They keep the files of their earlier
terms until a confirmed leader tells them that none is lost or damaged, and that every range's owner has read its inherited runs in the store. They keep a run that compaction has replaced until a restatement without it counts.
Workers report the blocks that fail their checksums in the store, and the leader passes those on to all. A loss is reported only by a confirmed leader, since a deposed one has old roots. Listings go on while a savepoint is being cut.
A savepoint fails if it has yet to copy a lost run that no range has any more. Its manifest is written only if a listing has all its runs.

No worker can tell an exact replica from the store. So a checkpoint whose layers have changed has a **way back**: the last layers that a leader has seen, without working sets, and the spans folded since. It is inherited like the lineage,
is void under another journal, and is a root. After a listing, a confirmed leader that shares its store sends each worker those of its checkpoints whose newer runs were all there, and their ways back move up to them. That news can be late,
so a worker calls none of its runs settled that a way back might yet move to. If three listings in a row lack a newer run but have the whole way back, and the owner has it neither on its disk nor in its own store, and finds the spans untrimmed, it restates the way back as its lineage and ends its term.

### A lost journal or control log
The control log has the journal's topic id, and every call for a journal partition names it. A controller does the same for the control log, with the id that it
first read. Before Kafka 4.1 a write cannot name the id, so the client asks the same broker for it after each append.
A writer whose record lands below the offset it expects waits for good. While the journal topic is missing or has another id, the leader admits and fences nobody.

`replace-journal` is logged as a remedy. A term that is told of it stops processing, and counts its commits without the journal. That is safe because the term
has not ended, so no successor has begun, and no fence can close it any more. It snapshots each epoch until that has no spans, and releases it. No finisher can come either, so it carries out its own resumptions. When every epoch is closed
and no root has a span, one record ends all terms and logs the new topic id.

Every collection interval a term reports a **fallback** for each open epoch: its runs, less the working sets, with the position before its oldest change that they lack. It does so once the outputs up to there are published.
The leader logs one whose runs are all in the same report's restatement, and it is a root until the next or until the epoch closes. A moved range has its predecessors' until it reports its own. A recovery of the control log keeps only those whose runs are among the job's objects.
`replace-journal --go-back` closes the epochs of terms that are not heard at their fallbacks.

The leader copies its durable state to the store when it has changed, and once a minute if only fallbacks have, while every epoch is adopted or closed and no savepoint is under way. On an operator's order, a controller starts an empty control log from that copy.
It first reads the whole journal. That must have no later epoch, and each partition must still have a restatement of the last term that the copy has there, or start no later than the copy allows. It fences every term
that is not known to have ended, reads again, and skips enough numbers that no lost term or epoch is used twice. A final stop leaves a note in the store before its savepoint's manifest, and a recovery that finds one logs the stop again.

A controller creates a job only if no job has written to the journal, and an operator has given up every job of its name, on whichever Kafka, that has a marker in the store.
The creation is logged before the first marker is written, so a crash in between leaves no such evidence.

## Inputs

An offset belongs to a **topic id**, which the layout and savepoints keep. Every read names it, so Kafka never answers with the records of a later topic of the same name.

A checkpoint also has **read ends**: for each leader epoch, how far its owners have read in it, at or beyond its offset. A join keeps those of all its parts. Every read names the oldest of those
epochs, and the broker refuses it if that epoch is gone or ends before the read's offset. A read returns batches of one epoch, and the range takes them only if that epoch can lie there, given the
other read ends. A range takes the answer to another range's read only if it is of that oldest epoch, or the read named it at the same offset. So a lost tail is found before any record is passed over.
A range with no read end asks for the record before its offset. A reset after a lost tail forgets the read ends.

A broker that is older than Kafka 4.1 can lose a tail and keep its epoch. A read end from such a broker also has a fingerprint of the last batch. If the broker may have restarted since the range last read, or the range
has a new owner, the range fetches that batch again after its next read. It takes the read only if the batch is still there, or retention or compaction has removed it.

A read tells which offsets hold nothing at all, not even an aborted record or a marker. Only compaction leaves those, and a range stops there unless its stage accepts compaction.
It passes those before the partition's *backlog end*, which is where the partition ended when the job was created, and is in the layout. Between stages, a range also stops at a batch
that has no producer id or belongs to a transaction, since no publisher writes one, or whose producer id lacks the job's **tag**: a digest of its instance, in bits 48 to 62.

A stage with event time uses a read, even an empty one, only after all brokers but one have said that the topic has no further partition, in answer to a
question asked after that read. A record that a new partition acknowledged earlier is on two brokers, so one of them says otherwise. If the topic can acknowledge a record on one replica,
all brokers that Kafka has not fenced must say so. A stage without
event time asks one broker every second. A stage that finds growth does nothing more until it has [followed](../../docs/protocol/inputs.md#growth).

One broker is enough to tell a producer of a growth. So any stage rejects a record as misplaced only after every broker has denied a further partition. If the last broker is late, Kafka's controller may answer for it.
`verify/model/denials.pml` models that.

A **reset** maps some offsets of a partition to another. The controller logs it in one record with a plan that gives every range of that partition a new
epoch, and with the new topic id if there is one. The mapping is applied to a closing checkpoint, and to each of its leads, wherever an epoch from before that plan
hands over to one that is not. So every key meets it exactly once, and offsets from both sides of it are never compared. An operator's `reset-input` is
a reset. So is moving a new job's start, which the controller does by itself when every range of a partition reports that its very first offset is gone.
None is made while a savepoint is under way, and no savepoint is begun while a partition is logged as having lost its tail. The same record withdraws
each skip whose offset may now be another record's, and a worker that was stuck before the reset no longer counts as evidence for a skip.

### Reads from followers
With `client.rack`, a read that names a leader epoch may go to an in-sync follower in that rack. The follower checks the topic id and that epoch as the leader would, and gives only records below its high watermark.
Its answer is used only if it has passed some offset and shows no gap from compaction. Any other answer, and any failure, is thrown away, and the leader is asked. So no end, loss or error is ever a follower's word.

Tables are read from leaders, since their loads compare several reads of one replica. So are journals and the control log, and everything while any broker is known to be older than Kafka 4.1.

### Growth
A key's **home** is its partition by the number that the job began with. Ranges, state and timers go by homes, so a growth moves nothing. A range reads several **sources**: its home partition, which is **generation** 0, and for each growth
the partitions to which that brought some of its keys. A checkpoint has an offset, a watermark, leads and read ends for each source, so a commit is an exact prefix of each, and splits and joins treat each source by itself.

Workers report the numbers that they see, and whether they had seen the one before at their last look, on time and with no pause since. The leader logs a growth together with a plan that gives every range of the stage a new epoch. Those epochs wait until all earlier ones
are closed and the leader has logged the growth's **starts**: for each older partition and key hash, the furthest offset that any range had passed. New sources begin there, or at 0 in a new partition.

A number counts for a record only from its start on, so a record belongs to the same source whenever it is read. That is the source of its key's home, in the generation in which the key last came to the partition.
A record that fits no number belongs to one fixed source of the partition, which rejects it.

A source of a later generation takes its records only up to an offset that it had seen **before** it asked for the confirmed ends of all earlier sources, and only once those have been taken up to there. So a record that was acknowledged
before another of its key was sent has its turn first. A stage that has grown checks for further partitions after any read with a record that the present number does not put there.

An operator can log a number that **all producers use**. A gate of a generation up to that number then asks for the confirmed ends once more, after it has heard of that, and opens for good when they are reached. Each new epoch does so again.

A key can come back to a partition, unless each later number is a multiple of the one before. Its records there from the start on, or from the cut if that is later, count as the later generation. That is right if the earlier growths are **complete**: 20 minutes have passed,
and every range has passed the ends that were taken then. Otherwise the leader waits for an operator. `verify/model/growth.pml` models this section.

A number between two known ones is **in doubt** until a later growth is complete, or an operator has given the numbers up to a higher one. A record that fits only such a number blocks the range that would reject it.
If the topic did have that number, the leader appends it, and then the present one again. The missed number places only records
that fit no other, and starts where the sources that take those had stopped. The model leaves this out.

A range's watermark is the lowest of its sources'. It is fixed for each batch when that gets its turn. Its [progress for a join](../../docs/protocol/joins.md#what-the-sides-send) is the lowest too. A table's new source begins with the range's age of unread records.

#### The cut of a growth
Every controller confirms the ends of each input with event time every 100 ms, and then has the brokers deny that it has grown. The ends from the last denial are the growth's **cut**. The leader logs the cut as soon as it sees the growth,
whether or not a worker has. A controller that has later ends offers them to the others, and the leader takes them until it has proposed the growth. Savepoints keep it, and a reset after a lost tail lowers it.

From the cut on, a new source has at least the highest of three watermarks:

1. The one that its range had when it followed the growth.
2. The lowest that the range's earlier sources have at the cut. This is its **floor**, which its checkpoints keep.
3. That of its own partition at its start, which the leader logs with the starts. For that, an added source also keeps the watermark that its partition's records alone would give it.

Each earlier source pauses at the cut until its own records are processed, is counted, and goes on. It never waits there for another source. The new source pauses at the cut too, until all have been counted.
Before the cut it goes by its partition's own records, and takes none that an earlier number explains. So a key that has come back keeps its order.
A cut that lies beyond a partition's confirmed end counts as that end. A growth that was followed below feature level 3 has only the first watermark. From level 3 on its sources keep their partitions' own, by the records that they have read since their range last changed hands below that level. `verify/model/cuts.pml` models this.

### The load of a table
The controller samples the oldest keys of each partition of a table before it creates the job. If they show that the topic has grown, it reads the whole topic. A partition's **older part** ends with its last record whose
key now belongs elsewhere. The controller sorts all older parts into one **preload file** for each partition, and logs the files with the job's creation. A controller that fails before then leaves only garbage.

A record in a preload file has a negative offset, which holds its place in Kafka and its rank among its key's partitions. A range reads its file, and then goes on in Kafka after the older part. So checkpoints, splits
and merges need no rule for it. The files are deleted once no checkpoint that a range could go back to lies within them.

Each replica is compacted by itself. One can still have a deleted row while another has lost both the row and its tombstone. So a loading table that accepts compaction first scans the replica for tombstones, up to the
**load end** in its checkpoint. A read is used only with a scan of the same leader epoch. A table for plain joins leaves out the rows that were deleted before the job was created, which no event could see.
Every other row is taken. The commit that takes it also records the **pending tombstones**: the span of their offsets, and the leader epoch. A gap in that span blocks the range if it is read in another epoch, unless the job's creation shows that it is young.

The leader asks for each table's `delete.retention.ms` every 10 s, and logs each change. It keeps the latest value, and the time up to which a tombstone may have expired under an earlier one. Savepoints and exports keep both.
Below feature level 2 none of this is recorded: a load leaves out every deleted row, and a gap is judged by the present setting.

## Calls

### Calls that wait
A range's calls may run in any order, but **retire** in log order, each after the timers that are due before it. Until a call retires, nothing
sees its writes, outputs or timers, and a release or a fence discards them. If another
call of its key retires after a call was started, that call is **stale**: it is never resumed, and is run again.

A call makes a request to a service only if it cannot become stale: no earlier event of its key is pending, and none of the key's timers can fire
before it. To make that knowable, a pending event keeps the time of day at which it was found, and its place on the [input clock](../../docs/protocol/time.md). Only the processing-time timers that were due by
those go before it. While such timers are pending, the range's watermark and time of day stand still, and its marks say no more than that watermark.
A call is shown only the state that it will see in its turn. Once a key has missed, its later events are **rehearsed** one after another: each runs over the writes of those before it, which loads its
pages, and its outcome is thrown away. A rehearsal ends at a timer that may be due, at a request, at a call that fails, and after eight calls without a miss.
Any other call only **peeks**: it is run once, up to its first read, whose page is loaded.

Once a range's timers have called a service, one in event time may ask before it is due. A pending event's watermark must have reached it, and nothing else of its key may come first
but the event that sets it. It then runs over that event's writes, and its outcome is taken in its turn.

A call on a key that has nothing in memory first waits for the **usual misses**: up to three small loads that the last two sampled calls on such keys both made. It then
seldom has to be parked. A wrong guess costs only the load.

When a second call of a key misses in a map and at least five are pending, the map is loaded **in bulk**: up to 16 KiB for each pending call, and 16 MiB in all. Those pages lie beside the cache, answer only for
its gaps, and are dropped when the key has no pending call, or before one of its written pages is evicted.

A call that cannot be parked, under a native frame or inside `synchronized`, is unwound and run again. It is then given the replies that it
has had, each for an equal request to the same handler. If the call has changed the hash of a request or an answer, it asks again.
A call that is parked keeps only its first 1,000 replies, so if it is unwound after those it makes the later requests once more.

A request is open until its handler has returned, even after its timeout or when its call is discarded. Until then it counts against its service's limit, and the
term makes no other request for its key. If it fails after the process has stood still for a tenth of its time, the call is not told, but begins again.

An epoch whose successor is on another worker is released only when none of its keys has a request open. A term begins a key's request only within one **lease** of sealing a commit that
counts, which was before any fence. The lease starts as `failure-timeout`, and doubles when two commits in a row have each taken longer. The term's checkpoints state a bound, which never falls, and a request begins only once a commit that counts has stated at least the lease plus its timeout.
A timeout of over an hour counts as a minute. A handover says how long ago an earlier owner of its keys was fenced. For a predecessor that sent none the assignment's time counts, which is that of the last fence of any owner, or of the leader's start.
An epoch makes no request until its predecessors' bound has passed since the latest of these, and until then its own checkpoints state that bound too. A fallback states the bound as of its offer. A release that replaces the journal waits for no request, and states the bound if one is open. An older build states none, so it also waits for `failure-timeout` and the longest timeout that its term has seen, up to a minute.

A request to a read-only service takes no part in any of that. It needs no lease, adds nothing to the bound, and waits only for its key's read-only requests in its own epoch.
Every request has a **fencing token**: the job's creation time, the epoch, and a count within the epoch. A key's epochs rise, and only one of its calls asks at a time, so its tokens rise.

A key may have many loads in flight. A written page leaves memory only if every one of them began after a snapshot held that write, and went to
this epoch's own runs.

### Calls that hang
A second thread looks at a worker's engine once in each heartbeat interval. If the engine has sent no heartbeat since the last look, that thread tells the controllers that the term
is **busy**. This puts off every reason to fence the term, but its last report gets no younger, so `status` still shows a stall.

If the engine stays in one call for `call-timeout`, the thread reports that it has **timed out**, with the call's record or timer and its stack. Only the time between looks that
were punctual counts, less the collector's pauses. The leader logs a **hung call** and then fences the term, so every assignment that lets a successor begin carries the call. It evicts the worker
once that is durable. The worker repeats its report until then, and exits. A report counts only from a term that is not fenced, and not if its input has been reset since its newest epoch.

A hung call applies to workers whose build is the one that hung. They do not run it, not even ahead of its turn, and its range is blocked when that turn comes. It stands until every range of the partition has committed past it, or it is skipped or retried, or a reset gives its offset to another record. A timer's also ends when other builds own the whole partition.

A call that hung as its record's event time was read opens an **inquiry**, numbered by the nonce of the term that hung. Each range of that build that has not read past the record stops before it, and says so in
its reports, under that number. What a range has queued, or has inherited as a lead, counts as read. If every current epoch of the partition says so, the leader logs that the record gives no time.
Ranges act on that only after a second entry, which the leader logs once the store's copy of the control state has the first. Otherwise some range may have gone by the time, and the
others wait until a retry or an upgrade lets them read it too. A skip ends that wait only with `--force`.
The decision is a **lifted** hung call: it blocks nothing, it is sent to all builds, and a retry leaves it. While 256 stand no more are made, and ranges wait. It does not end while a savepoint is under way, whose manifest lists it for a job that resumes that topic.

A view's applies to reads of its key, which are declined; and to all views of its stage once three keys have one. Every worker with that build is told of these.
A worker that asks to join first reports the call in which the last process in its directory ended, if that had the same build. The report has the nonce of the term that died, so a death counts once.
When a leader hears that memory has run out twice in one call, or in the views of one stage, it logs a hung call. After other deaths in one call it logs one with a pause, and clears that itself.
If those came as the record's time was read, every range of the partition stops before the record until then. If the record is skipped meanwhile, an inquiry decides whether it gives a time.
One that died while it could still become stale is only kept from running ahead.
A call that returns after all may still commit before the fence. Apart from a record's time, none of this bears on safety, since a hung call only stops a range.

## Time and stages

A checkpoint has a **watermark**, which every record of its partition may raise, other ranges' too. A joined checkpoint has
the highest among its parts at the lowest offset, and takes up that of each part that is ahead when it reaches that part's offset.
Whether a record raises it follows from the record alone: not if it is bad by its key, its partition or its bytes, nor if its time is too far ahead of its Kafka timestamp, nor if `copy-unread` has marked it as mixed with another partition's records.
Nor does it if the function rejects it before using state, timers or a service. A **dry call** runs the function that far. In a stage with no dead letters, every range makes one for each record that would raise the watermark by over a minute.
If the job limits the step, a record raises the watermark by at most that, unless there is none yet.
A record that is ahead of the clocks makes its ranges wait before it, so a clock never decides what the watermark is. Each commits the record's offset and time, and later owners wait before a record that has both, whatever the clocks say by then. So do the partition's other ranges, once the leader has passed it on from a heartbeat. One that an operator skips with `--force` raises it only for ranges that had read it by then.

A range also waits before a **leap** of over a minute if the records that follow go back (`TimeLeaps`). It reads past the end of its batch to see them, so ranges that find the same log do the same.
What it sees never decides the watermark. If one range asks although another of its partition has committed past the record, the leader logs that the time is believed.

In a stage with dead letters the watermark is **lazy** (`Watermark`). A record that may raise it is kept as a candidate. When a check for lateness, a timer, the function, a mark or a commit needs the watermark,
the candidates get their dry calls from the highest down, until one is accepted. A real call that has succeeded stands for its record's dry one. The watermark is also settled after 64 candidates, and when a batch leaves the queue.
Such a stage's dry calls see its broadcast tables, and a range reads a record's time only when those are confirmed for it (`DryCallGate`). A call that cannot read a row counts as accepted.
If the deciding row changes meanwhile, two ranges of a partition can differ, as they can by idleness. Each one's timers and marks follow its own watermark, and a joined checkpoint takes the higher.
Checkpoints hold only settled watermarks, and every answer is the one that a dry call for each record would give.

If the job's code hangs where any range might have to run it, the leader opens an **inquiry**. That is in a codec, the timestamp function, a dry call, or a candidate's real call before it has used its context.
A range that has only queued the record reads it again. Each range then either waits before the record, or says that it has passed it without using its time (`UsedTimes`), or says nothing.
If all have answered, the log says that the record gives no time. Otherwise those that wait go on only when they can read the time too.

A **timer** is a cell, named by its time and key, under the made-up key of its **grain**: one of 64 equal parts of a partition, at
whose bounds alone a stage with timers is cut. Firing a timer deletes its cell in the same commit as its writes and outputs.
No event is applied until every grain of its range is known to have nothing due.
Memory holds a grain's first 64 timers, or 8 kB of them. Of a larger timer it holds only the time, until that timer is the next of its range.

**Processing time** is the worker's time of day while that is within a second of the brokers'. When they part, it is the median of those two and the monotonic clock.
A term of a job with timers, a time to live or event time appends a probe to a journal partition of each broker: before its first call, after its clock has jumped, during a dispute, and hourly.
The leader logs how far a partition that no term has used holds only probes, and then trims it.
Its own clock counts as having agreed if two or more agree with it, and they are most of those that answer. Failing that, a broker that differs takes the place of a journal's broker that agrees, which may share the worker's machine.
While the clocks have never agreed, timers fire by the earlier. A call or a read that uses a time to live in processing time is then blocked or declined,
unless the difference may be only the round trip in which the brokers told their time. In that case state expires by the earlier, and its time counts from the later.
A timer that is set then, by a call that has read the time, has a **hold** as its cell's value: from the later clock's time at the call, for as long as the timer lay ahead. While the
later clock is in that interval, neither the timer nor those behind it in its grain fire. If the clocks' difference and the interval are both over an hour, the call blocks its range instead.

A job's timer in processing time fires when its range's **input clock** has passed it (`InputClock`). That clock moves in steps, each of which is an offset and a time of day.
While such a timer is due, a range that reads an input asks for its partition's last stable offset, at most once in a round of reads (`StableEnds`). The step is that offset, with the time at which it asked. It counts once the brokers have denied that the topic has grown.
A later stage wishes for marks instead, as a join does. Every term's ranges then ask, and each marks the time that it has reached, once its own timers up to then have fired and the records that it held have gone on (`PassedTime`).
The lowest of these marks is a step of the later stage. A term that hears no leader asks in every round. A source that cannot be read for 30 s gets steps at the offset that it has read up to. Nothing of this is stored.

The engine's own timers, and those that were due when they were set, are **prompt**. The first are known by their tags. The others have a hold from 0 to 0 as their cell's value.
Two queues read the same cells, and each passes the other's. A prompt timer goes before an event if it was due when that was read, or if it is due now and in the event's grain.

An **internal topic** is an output like any other, so it has each record once, and a key's records in order across a move.
A term adds to each of its partitions a **mark** for each sending range: its slice, and the time through which it has applied events and fired timers.
If a later stage has timers, marks go with every commit, as long as they add at most a thousand batches a second. Otherwise they go ten times
a second. They are repeated at least once a second if nothing has changed. A round of over 256 KiB goes to a few partitions at a time, at 700 KB a second, and so takes longer. The reader's watermark is the lowest
mark over all hashes of all sending partitions. Only the result is stored; a new owner waits to hear all the marks again.

In a job with an erasure and allowed lateness, what a late event emits carries a **source mark**: the watermark of the event's own partition (`SourceMark`). No later stage's watermark passes that
before the record has arrived. The erasing operator holds the record until its watermark reaches that time, so the record meets the same erasures in every run. After a growth, a key's new partition may have a lower
watermark than its old one. A record from there brings the key's held records forward to its own turn, so it never overtakes one with an earlier time.

A term is **idle** when it has had no event and no new assignment for ten failure timeouts. Its heartbeats then give the time of the first timer in its later stages. If all terms are idle, the leader
answers with the lowest of those times, and marks below it go only every minute or two. A term that hears no leader holds no mark back.

A new job's layout lists the stages that each stage **awaits**, which are those that make the tables it is joined with. It processes nothing while there are any. Once it has input or timers, the leader takes the ends of
each awaited stage's input in turn, and asks its owners for a cut there that pauses nothing. They answer when the outputs are published. The leader then logs that the list is empty.

**Unknown schemas.** Every range of a partition must take the same time from a record, although only some builds may know its schema. A range
that cannot decode the record therefore waits before it (`SchemaGate`). An operator's verdict covers a stretch of offsets (`SchemaVerdict`). The leader
fixes each end of that stretch at the furthest offset that any range has read, and it takes effect once the store's copy of the control state has it.
Meanwhile no range passes a record of that schema. A covered record gives no time and is rejected, even by a build that can read it. Such a build
first has the leader end the verdict. A range whose codec awaits its registry waits before a covered record too. `verify/model/verdicts.pml` models this.

## Ticks

Kafka keeps no order between topics. A job with a join or a broadcast table needs one, so its controllers record it. This page explains how a range learns when each of its
records arrived. The code is in `engine.time.ticks`, `engine.controller.ticks` and `engine.worker.ticks`, and the model is [ticks.pml](../../verify/model/ticks.pml). Ticks need feature level 3.

### What controllers write
Ten times a second, every controller asks for the [confirmed ends](../../docs/protocol/journal.md#the-end-of-a-partition) of the keyed inputs, and has the brokers deny that those have grown. Only then does it ask for the ends of the broadcast tables.
It appends all that as a **tick** to the topic `tidewater.JOB.ticks`. The tables' ends are the tick's **cut**. The cut has every change that Kafka acknowledged before a record of the tick.

- A tick names topic ids and leader epochs, so it covers no record that took the offset of a lost one. It stays true whoever writes it and however late, so it needs no fence. An old broker can lose records and keep its epoch, so after a `reset-input` that goes back, earlier ticks no longer count for that partition. A job reads no windows from the ticks of an earlier job with its name.
- A partition that has not answered within 0.2 s keeps its earlier end, which shows what it had but not what it lacked. A table that has not answered is left out of the cut. Each partition has one question open at most, and a broker gets one request for all its partitions.
- Ends are high watermarks, so a record of a transaction counts from its append, and a cut can lie inside a transaction.
- Of a series of equal ticks, the first two and the last are written. An idle job writes none.
- The times in a tick are on [the joins' clock](../../docs/protocol/joins.md#the-clock). A standby asks the leader for that time, and counts on from its last answer. If it has had none, it appends the last tick again, and adds that tick's lead to the time at which the broker took it. So it ticks while nobody leads.
- A tick names its writer and has a number, so that two ticks of one controller have an order without any clock. It also says how far that clock was ahead of the brokers' time of day, and when Kafka last failed to answer two of its controller's polls in a row.

A job with no join and no broadcast table writes no ticks. Its controllers still take the ends of inputs that have event time, for [the cut of a growth](../../docs/protocol/inputs.md#the-cut-of-a-growth).

### A record's window
A record's **window** runs from the last confirmed end that lacked it to the first end that had it. Its cut is the one that was confirmed next.

A range first goes by its own reads and confirmations. It goes on confirming while it is blocked, and remembers over three minutes of that. Only if those leave a window of over 0.4 s does it read the ticks.
It bisects them by offset, in pages of 32, which a worker's ranges share in a cache of 16 MiB. The first record of a week's backlog takes about 40 reads.

A window that is still wider than 0.4 s is a **gap**. There the job goes by the records' timestamps, within what the window allows. A gap needs both the range's worker and every controller to be away, or one of these:

| cause | the gap is |
| --- | --- |
| the job is below feature level 3 | every backlog |
| the job started from a savepoint | what arrived before it started |
| the inputs are mirrors | not seen as one: a window says when a record reached the mirror |
| an input grew while no controller ran | the time until one is back, since workers read the grown topic only on a leader's word |
| ticks have expired, or were deleted or refused | the backlog of that time |
| Kafka did not answer for the partition | that outage |

Lost ticks never stop a job. A range that cannot reach them waits for 12 s, which covers an election. After that its worker goes on without them until they can be read again.

Cuts are offsets, so no node's clock decides them. Whether a window is a gap goes by its worker's monotonic clock, or by the ticks' times of day. A join compares the times of windows, and ignores those of a tick that contradict the range's own.
If the clock's lead over the time of day has changed since a tick, it may have leapt or been suspended, and the window is widened by that change.

### The topic
A controller creates the topic when it starts, with one partition and as many replicas as the control log has. It keeps ticks for seven days or 4 GiB, whichever is less, and you may change that.
A tick takes about 100 bytes, and 6 more for each partition. Two controllers of a busy job with 960 partitions fill 4 GiB in ten hours.

If Kafka refuses the topic, the job runs without ticks, and `status` reports [`ticks-unwritten`](../../docs/runbook.md#ticks-unwritten). Savepoints hold no ticks.

## Joins with a table

The two sides of a `join` are read by stages of their own, and reach the join's stage through one internal topic, in any order. This page explains how each
event still gets [the row of its time](../../docs/joins.md#which-row-join-sees). The code is in `engine.worker.join`, and the model is [joins.pml](../../verify/model/joins.pml).

### What the sides send
Each record on the way to a join carries its **source time**, through any stages in between. That is the Kafka timestamp of the input record that caused it,
that record's [window](../../docs/protocol/ticks.md#a-records-window), and the time at which the job read it. It also says whether a sender or a broker made the timestamp, and whether that is over 0.4 s older than the window.
A range that keeps up ends the window at its read. So does every range below feature level 3, where a backlog is therefore one wide window.

Each range also sends marks of **progress**. A mark says that the range has emitted all that follows from the records which Kafka had acknowledged before a time.
A range that reads an input gets that time by asking for the [confirmed end](../../docs/protocol/journal.md#the-end-of-a-partition) of each partition that it reads, and then reaching those ends.
The brokers must also have denied, after that time, that the topic has [a further partition](../../docs/protocol/inputs.md).
A later stage passes on the lowest progress of its senders. Marks are outputs, so they are published once, behind the range's records.

Progress never depends on records' timestamps. A quiet table therefore holds nothing up, and a wild timestamp affects only its own key.

### What the join does
- **A change** is applied at once. The row that it replaces is kept until the stream's progress has passed the change by three minutes.
  A sweep records in the key's state which changes the stream has passed, since a new owner has no marks that say so.
- **Two spellings** of a row's key lie in different partitions, so each such change names its spelling, and the key notes its latest. A change that this one has overtaken goes only among the earlier rows. A deleted row's note goes when the table's progress has passed it.
- **An event** is joined once the table's progress has passed the time at which the event was read. It waits for up to 200 ms in the range's queue, and then in its key's state.
- The event sees the last change that is stamped no later than itself, or whose window ended before its own began.
- If both windows are narrow and the change may have come first, and the timestamps are further apart than their sending can have been, the event sees the change too. A sender is allowed 0.4 s between stamping a record and delivering it.
- A change whose window began after the event's had ended does not count, if the timestamps contradict that by over 0.4 s. A job that kept up would have joined the event without it. Below level 3 such a change is disputed.
- A change is **disputed** if it came first and the timestamps contradict that by over 0.4 s. So is one that may have come before an event whose timestamp is older than its window, by the workers' clocks and the brokers'.
  If disputes decide between rows with different bytes, the [operator's answer](../../docs/joins.md#when-timestamps-and-arrival-disagree) in the control log counts. Without one the range blocks.
- An event that was stamped up to 10 s after an outage of Kafka goes by timestamps among the changes that count, and is no question. A range learns of an outage from its own questions, from a new leader epoch, and from the ticks.
- By arrival, the changes that an event outside a gap has seen count as passed, so the key's later events see them too. The records that a `keyBy` merges reach the join in no order, so there each names the key that has sent it. An event that sees a change with a later stamp than its own leaves a floor for that key alone.

A row's earlier versions are kept in the order of the table's log. A change that is stamped a little before the last one takes its place. One whose timestamp contradicts its arrival goes behind it, with an index by timestamps.
When the last version of a deleted row is swept, its range's checkpoint keeps the deletion's timestamp. An event that is older and finds no row blocks, unless the join goes by arrival.

Held events and earlier rows are ordinary cells and timers, so they move, fail over and are saved like any state. Each held event has a call of its own,
and can be rejected or skipped like any record. It holds back the watermark and the progress that its range passes on. A new owner has no marks, and asks for more.

### When marks are sent
A round of marks writes to every partition of the topic. So a worker that reads a record for a join, or holds an event, tells the leader that it wants marks, and the leader tells the others.
They then make a round in each commit interval. An idle worker confirms its ends about four times a second, and sends marks once in two failure timeouts, or once a minute if [the whole job is idle](../../docs/protocol/time.md).
A worker that hears no leader makes every round, so results keep flowing with no controller.

### The clock
Times of reading and of progress are on a clock that the nodes share. It starts at the time of day, runs by the monotonic clock, and leaps to any later time that a node hears of.
It need not be right, only the same everywhere. A node whose time of day jumps ahead takes the others along; with no leader, its events wait until there is one.
Two nodes' readings still differ by a few milliseconds, because messages take time. A mark therefore names a time 5 ms before its question to Kafka, and an event waits that much longer.

Nodes that all restart forget such a leap, while marks from before it are still in the topic. Three rules cover that. A new leader goes on from the clock of the last tick. A node that learns of a leap from stored data goes a minute past it.
And a join counts a record as read just now if its time is from before the last leap, or before its own side's marks.

Clocks that disagree by more than 5 ms for a moment can give an event an earlier or a later version of its row. They cannot lose, repeat or reorder events.

### A new job
The rows of the [first load](../../docs/protocol/time.md) that are stamped before the load began lose their timestamps, so every event sees them. Its later changes keep theirs, and are marked as loaded.
An event that is stamped before the load began sees those too. After a table has lost input, all rows of its next load lose their timestamps.
The control log, savepoints and exports record when the load began, and whether the stream has begun. A job from a savepoint does not load a table again if its stream had begun.
A savepoint from below feature level 2 has no such record, and its stream counts as begun if all ranges of some partition are past its start.

## Broadcast lookups

This page explains how a call gets [the version of a broadcast table](../../docs/joins.md#which-version-a-lookup-sees) that it would have got if the job had kept up.
The code is in `engine.worker.broadcast`, and the model is [turns.pml](../../verify/model/turns.pml). All of it needs feature level 3.

### The cut travels with the record
A range that reads one of the job's inputs finds each record's [window](../../docs/protocol/ticks.md#a-records-window). The tables' offsets at the end of that window are the record's **cut**.
Its **turn** is the cut and a time on [the joins' clock](../../docs/protocol/joins.md#the-clock) at which that cut is **due**. Within a range, neither falls. All that follows from the record carries the turn in its envelope, as far as the last stage with a lookup.

A call waits until its worker's copies have reached its cut. It then sees the rows below those offsets, or below a later cut that its key has seen.
A range keeps that floor for its last 4,096 keys, and one floor for all others. Commits, savepoints and exports hold the floors.

In a gap, the range chooses a cut by the record's timestamp, between the cuts at the two ends of the window. The stage of the lookup may raise that choice, up to the later cut, since it may know that the table's clock is wrong.

Some calls have no cut: those for a backfill, for a timer in processing time, and for a record that was sent below level 3. So has a record whose table did not answer a stage that only sends to the lookup, since such a stage does not wait for it.
These go by timestamps, as every call does at level 2.

### Timers have the cut of a step
Wherever the cut rises, a range notes a **step**: "a watermark above this needs that turn". Other ranges' records count too, since they raise the same watermark.
A timer in event time has the turn of the last step below its time, or a later one that its key has had.
A turn from a gap also names the cut at the gap's end. Steps and floors keep that, and it is what a timer sees. The turn is still due when its timestamp says, so no record waits for the gap's end.

A mark carries the steps below its watermark to the next stage. A step names no sender, so it stays true through moves and failovers. A commit holds the steps that are still needed, up to 256.
Beyond that, neighbours are joined into one with the lower watermark and the later cut. A timer can then see a later table, but never an earlier one.
A commit stops before the first record whose turn is unknown, even another range's. The next owner reads that again, and so finds its step.

### An input that has grown
A range that reads [several partitions](../../docs/protocol/inputs.md#growth) and has timers takes its records in the order of their cuts. Otherwise a key's events could run ahead of its timers in a backlog.

- A record whose cut the range has reached goes on at once. Any other waits until the other partitions have been read up to its arrival, and the earliest cut goes first. The watermark passes no step with a later cut than the next record's.
- A key's order comes first. An added partition's record passes the home's next one only if one node found the first, and afterwards found that Kafka lacked the second. That node is the range's worker, or the writer of two ticks.
- A record that is too large for its share of memory is read twice. The first read only finds its place, so no loan is held while it waits.
- A partition that has stopped before a doubtful time holds up the others, once a table has changed.
- An added partition that waits for its floor holds up no record or timer from before the growth. Its watermark follows the least that the floor can be.

In any such range, the progress that it sends waits until its mark has reached the watermark of the records that it has taken.

### Turns behind a `keyBy`
Each sender of a stage may be at another cut. If a key saw the furthest sender's record first, its other records would have to see that cut too. So every stage behind a `keyBy` on the way to a lookup takes its records in turn.

- A record whose cut the range has reached goes on at once. So while the tables are quiet, nothing waits.
- Any other record waits in its key's state, in the cells that [a join](../../docs/protocol/joins.md#what-the-join-does) uses. It goes on when the progress of every sender has passed the time at which it is due. Held records go on in the order of their turns, across keys.
- The watermark waits in the same way at each step. Neither it nor the progress that the range passes on may overtake a held record.
- A sender's watermark, steps and progress are one record. If the progress came first, a receiver would release records ahead of timers that belong before them.
- So a sender leaves its progress out while a timer that was set in the past keeps its mark low.
- A range that holds a record, or sends a new cut, [asks for rounds of marks](../../docs/protocol/joins.md#when-marks-are-sent).

Held records are ordinary cells and timers, so they move, fail over and are saved like any state. A merged range starts with no higher a watermark than a part that holds records, and the other parts' keys keep theirs. A range that cuts a key group can have no timers, so the leader realigns it, and until then it holds nothing.
A stop for an upgrade releases the held records of a stage that the new graph cannot run. A change of a join's table takes no turn, since the join orders those itself.

An `order-join` answer makes its stage ignore cuts. A stage takes no turns once every lookup that it leads to has one.

## Savepoints and upgrades

### Savepoints
A savepoint is **begun**, **cut**, **copied** and **ended** by records in the control log, so a new leader carries it on.

For the cut, the leader asks the owner of every current epoch for a checkpoint, stage by stage. The owner answers with that of its next
commit, once it counts and the outputs up to it are published. If the stage feeds another, its ranges are **paused** before that commit: they
process nothing and send no marks. The leader then confirms the ends of the next stage's input, whose owners answer only once they have come
that far. A pause lapses by itself after a timeout (the failure timeout, or more while commits are slow), or when the worker hears of another leader or another attempt, and is never renewed. So last of all the leader resumes each worker, and logs the
cut only if each says that its pause had held, and no paused epoch has a successor. Otherwise it tries again.

A savepoint may **stop** the job. The control log then says how many stages are stopped, and every assignment carries that, so it binds each later owner. A stopped range
is paused with no timeout. The leader logs one more stage as stopped only when the owners of the earlier ones have answered under this stop, and that stage has committed its input up to
the ends that were confirmed after those answers. When all stages are stopped it makes the cut. The savepoint's failure undoes the stop, unless the stop has been logged as **final**,
which comes before the manifest is written.

Any worker can copy any part. It folds the part's spans into new runs, has the store copy the runs that the job's **pool** lacks, and verifies those copies.
If one is damaged or lost, or the job is at feature level 0, it merges the part into at most two runs instead, from its disk or from the store. Copying starts when
the cut is durable, and the first copy of each part that is logged counts. When all are durable the leader writes the manifest, which
is the same whoever writes it. Then it deletes any other run of that name.

A file in the pool is named after the savepoint that added it, so no name is used twice and a late deletion harms nothing. Before any copying the leader
leaves a **marker** for the savepoint. Only then does it choose a complete earlier one with no tombstone, whose files it takes over. Each deletion and the end of
each savepoint **collects** the pool: it lists the tombstones, then the savepoints, and then the tombstones again, and starts over if those have changed. It gives up if
a marker has neither a readable manifest nor a tombstone. Otherwise it deletes the files that no manifest names and whose savepoint has a tombstone.
The model is [pool.pml](../../verify/model/pool.pml).

A job that starts from a savepoint has its parts as closed epochs. Before its first plan it leaves a **claim** in the store and checks that
the savepoint is whole; a deletion leaves a mark and checks for claims. Each trusts only a listing that has its own mark. A deletion also leaves a tombstone, for ever. The savepoint's runs are the job's first layers, and ordinary merges replace them.
`savepoint detach` leaves another mark; while the controller's audit sees that one, it tells the workers to rewrite those runs at once. The
audit leaves the claim again if the store has lost it, and the collector withdraws it when no root has one. A job whose state was all rewritten leaves none. Each controller leaves a claim of its own, so one that is refused
cannot withdraw that of another which has deposed it. With its claim a job leaves a note for each of its outputs, and then looks for those of other jobs. The notes stay as long as the savepoint.

### Upgrades
A worker asks to join with its **schema**: its stages and their declared state. The control log keeps every schema that a plan has made active.
A worker is admitted only if it is wired as the leader is, its schema can read them all, and it and every present worker can read what the other would send between stages. One with a new
build must first decode samples of the roots. To read a schema it must also have every field of it, except those that an operator has given up.
A schema also has a hash of each hand-written codec. A new build must have that of some logged schema with the same format, unless an operator vouches for it.
The control log keeps what was vouched for by build, and tells each worker whether other code may have kept undeclared state without a note.
A worker that cannot read some logged schema is **outdated**. It gets a new epoch only for keys whose
current owners have its own schema, so by induction it never has a key that newer code has had.
A spare that would make every other worker outdated is not put to work while a fit old worker stays, unless the job has one worker or fewer than it wants.

### Changes of the graph
A node has one version of the job's code, so two controllers make the change. [The model](../../verify/model/graphs.pml) has the steps.

1. A standby with a higher graph version compares the graphs, finds where the new stages start, and keeps sending the leader an **offer**. Workers with that version are vetted against the
   logged schemas as they would be carried over, and wait without a term. Nothing is logged.
2. With a live offer and enough waiting workers, the leader logs a **drain**, which stops the first stage. It stops each further stage once the earlier ones have confirmed the stop and published
   their outputs, and that stage has read its topic to the end. Every assignment has the stop, so it binds later owners too.
   A join's stream stops first, and its table only once the join holds no event. The offer names the stages that must hold nothing, and their ranges confirm that after they have stopped.
   The complete drain records the closing offsets of the stages that are replaced.
3. The leader calls the drain off if a step fails or the offer lapses. Every other leader calls it off when it takes over.
4. The standby claims the log when the drain for its offer is complete. If that still stands at its claim, it logs the new topology, the starts of the new stages and the schemas in one event.
5. Terms from before that event are **former** ones. They get the old topology, stay stopped, and are given no range. Their ranges move as in any plan.

A kept stage has its partition ids and its epochs. A new stage gets ids that were never used, and the epochs of a dropped one are forgotten.
A new source starts at the highest watermark of the kept stages that it leads to. A further change waits until every former term has ended.

### Another number of partitions
A key's old and new partitions are equal modulo the greatest common divisor of the two numbers, and files are sorted by a hash that does not depend on the partition.
So the leader cuts the rewrite into **pieces**, each one slice of hashes in one class of partitions, and gives them to the workers that are asking to join. No data passes between workers.

Each attempt writes files under names of its own. The first result of a piece counts, once the leader has found its files in its own store. A piece is given out again if its worker fails or falls silent, and a late one gets a second attempt.
Nothing is logged until all are done, and the collector later deletes the files of the other attempts. The model is [rewrites.pml](../../verify/model/rewrites.pml).
