# C3. `savepoint copy-unread` reordered a key's events, and its copies could expire or lose their timestamps

**Fixed.** Rank 1, wrong answer and lost data.

## How it showed
Found by an outside tester of `6bfbb9f`, who tested the control plane, savepoints and operators' procedures.
An input grew from one partition to four. One record in the old partition had a clock that was a minute ahead, and after the copy 13 of 20 other keys had their events out of order.
Copies that were older than the new topic's retention were deleted, and the new job started after them. A new topic with `LogAppendTime` restamped every record.

## Cause
The copy merged partitions by the timestamps of their next records, so one high timestamp held back a whole partition. It never looked at the new topic's settings,
and `--fresh-input` started wherever a topic now began.

## Fix
`UnreadMerge` first reads through the input to find the keys that lie in several partitions. Partitions still take turns by timestamp, but when a key's record is not due,
the partition that it waits for goes on instead. Copying all old partitions first would have been simpler, but would have made the moved keys' records late in event time.

One producer always sends to a key's old partition first, while only timestamps can order several producers. Where the two orders differ for a key, nothing in Kafka says which
is right, so the copy is refused until `--key-order` chooses. The copy also refuses a topic that would restamp, compact or soon expire its records, and a start with `--fresh-input` is refused
if the topic has lost its beginning. The copy checks the savepoint's leader epochs too, so an input that lost its tail and grew again needs `--skip-lost-input`.

The input is now read two or three times, with one request in flight to each broker of the new topic. The command gets a heap of 2 GB, for a few hundred bytes for each key that has moved,
and needs the right to describe both topics' settings. No format has changed.

It cannot see that a second producer's later record has both the older partition and the earlier timestamp.

## Test
`UnreadMergeTest` has the first case, which fails with a merge by timestamps alone, and the rules for the new topic. `ChangingInputIT` meets two refusals on real Kafka.
`StopAtSavepointTest.aFreshInputThatHasLostItsBeginningIsRefused` covers the start. On real processes the first reproduction, with `--stop` added, now has no key out of order, and the other two are refused before anything is copied.

## Attacked
A job could be started on a copy that had failed halfway, still ran or had been refused, and it then lacked the other records in silence. The copy now keeps a note in the store from when it has found the topic empty until it has succeeded, so it needs to write there.
A start with `--fresh-input` on that topic is refused meanwhile. `StopAtSavepointTest.aFreshInputWhoseCopyHasNotFinishedIsRefused` fails without that, and `ChangingInputIT` sees the note come and go.
The note belongs to one savepoint, so a start from another savepoint on that copy is not refused. The merge was read again, and no fault was found.
