# H3. Expired producer state is believed once compaction has been turned off

**Fixed.** Rank 2, wrong answer.

## How it showed
Found by a reviewer who attacked the fixes of [K26](bug-K26-compacted-output-and-short-expiry.md) and [L3](bug-L3-producer-state-older-than-a-day.md).
On a real broker, a search believed producer state that was past the expiry as soon as the topic's `cleanup.policy` was changed from `compact` to `delete`. Such state can name a batch that was not the last, and the last is then sent again ([K26](bug-K26-compacted-output-and-short-expiry.md)).

## Cause
The fix of [L3](bug-L3-producer-state-older-than-a-day.md) believed state of any age unless the topic was compacted at that moment. The gaps that compaction has left stay when it is turned off.

## Fix
State that is past the brokers' expiry is never believed. That costs little, since the broker drops it at its next check, within ten minutes by default. A job that is told a shorter expiry than the brokers have goes by the shorter one.
A topic's policy still decides about state that is over a day old and within the expiry. That is wrong only if compaction was turned off and the expiry was also raised since the batch was written.

## Test
`ShortExpiryIT.aSearchDoesNotBelieveThatStateIfCompactionHasBeenTurnedOff` failed before.

## Attacked
With the fix taken out, its test failed. On a real broker the state was not believed either when the policy went on from `delete` to `compact,delete`, with no limit on retention.
