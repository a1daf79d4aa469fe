# N1. One read of a view over 32 MiB crashed every worker

**Fixed.** Rank 1, outage.

## How it showed
Found by an outside tester of `6bfbb9f`, who tested the node's API, commands and defences.
One `GET /v1/keys/KEY` for a key whose view had 35 MB ended both workers and the spare. This was also reported as S3.

## Cause
`Reads` put a view of any size into its reply, and the network threw on the engine's thread. The client then followed the range to each new owner.

## Fix
A view over 31 MiB is declined, in words that the client does not repeat, and HTTP answers 400. `Exchange` also declines in place of any other reply that is too
large for a message. An answer over 64 KiB goes on the bulk lane, so that no heartbeat waits behind it. No format changes.

A view that itself builds more than the heap can hold still ends its worker, as any job code that exhausts the heap does (K16).

## Test
`LargeReadsTest.aViewThatIsTooLargeIsDeclinedOnceAndASmallerOneIsAnswered` fails without the fix.
Run again on real processes, the view of 35 MB got a 400, that of 20 MB was answered, and no node ended.

## Attacked
A view of 15 MB was served on real processes, and the size check was read against every path to a reply. Nothing broke there. A key can still end workers through its codec, which is W1.

Later a view of 32,004,801 bytes, just under the limit, was served four times by a worker of 512 MiB. With half a megabyte more it got a 400, and no node ended.
