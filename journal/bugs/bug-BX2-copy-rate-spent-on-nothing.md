# BX2. After many overtaking orders, a move spent its copy rate on requests that could bring nothing

**Fixed.** Rank 3, a slow move. No event waited, and no answer was wrong.

## How it showed
Seed 176 of `CALM_COPIES` failed on 304bd8cc0 with no fault. After 41 plans, 26 kB of files were to land at 5 kB/s, and nothing landed for 30 s.

## Cause
There were two, and each alone failed the seed.
- `SpanCopy` and `WorkingSetCopy` checked that a piece was wanted when they queued its request, but not when its turn came. Epochs that had long been released
  each fetched the same spans, ahead of the files of the living ones. After 30 s, 382 requests still waited.
- `LayerRoute` remembered which *epochs* had declined a file, though a worker's epochs share one disk. One root was asked for 15 times from three workers, and each request was charged in full.

## Fix
`PreviousOwners.askPaced` asks again at the piece's turn, as the copy of files already did. A span that is put off is still fetched once a read needs it. `LayerRoute` remembers workers.
With the first fix alone the seed's plan took over 60 s, and with both it takes 28 s.

**Cost.** None at any size: there are only fewer requests.

## Test
`OvertakenCopyTest`, and `SstCopyTest.aWorkerThatLacksAFileIsAskedOnceHoweverManyOfTheEarlierEpochsItHad`.
