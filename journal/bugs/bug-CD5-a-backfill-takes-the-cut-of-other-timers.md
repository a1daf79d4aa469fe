# CD5. One call with no cut took the cuts of other keys' late timers

**Fixed.** An outside review of 47b3386f1 suspected it.

**Cause.** A call with no cut, as in a backfill, may set a timer that is due at once, and that has no cut either. `RangeTurns` kept one watermark for that, for the whole range and for good. A timer below it, which another key's late event set long afterwards, saw the latest table.

**Fix.** The watermark is kept for the key, only if the timer is due at once, and only until that has fired.

**Test.** `LaterPricesInABacklogTest.aBackfillLeavesTheLateTimersOfOtherKeysTheirPrices`.
