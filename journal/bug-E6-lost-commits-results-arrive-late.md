# E6. A lost commit's results that arrive after the check are doubled

**Open.** Rank 2, wrong answer. If Kafka loses a journal's last commits while their worker is paused with their results on the way, those results can be published twice, and the job calls itself healthy. Keep the journal on three replicas with unclean elections off, so that Kafka loses no acknowledged write.

## How it showed
It was noted in an attack on [K12](bug-K12-lost-journal-tail.md), and then staged in the simulator. A worker was paused with the count 3 on its way, and its journal lost that commit. A spare published the 3, and the first batch arrived 15 s late. The output had 1, 2, 3, 3, and `status` named no problem.

## Cause
`TailCheck` asks each output once how far the fenced term's producer got. The batch had not arrived then. It has the next sequence of that producer and a stamp that is young enough, so the broker takes it.

## Fix
Nothing has been tried yet. After an election of the journal, ask again once the term's stamps have grown too old to be taken. That would report the repeat. To prevent it, the failover would have to wait that long.

## Test
`LostTailsTest.aLostCommitsResultThatArrivesAfterTheCheckIsNotDoubledInSilence` is expected to fail.
