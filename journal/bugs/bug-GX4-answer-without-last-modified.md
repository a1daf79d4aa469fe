# GX4. An answer without `Last-Modified` made the store look exchanged

**Fixed.** Once an S3 server has given a time, an answer without one is a failed call.

- **How it showed.** Found by reading, after one report that the store "has been exchanged for a copy". That this caused the report is not proven.
- **Cause.** `S3Store.writtenMillis` gave 0, and `PlaceWatch` takes any other time for another store.
- **Fix.** The call fails, and is made again like any other. A server that never gives a time works as before.
- **Limit.** If the very first answer lacks the time, the next still looks like an exchange. That costs a wait for the leader's proof.
- **Test.** `S3StoreTest.anAnswerWithoutATimeFailsIfThatServerHasGivenOneBefore`.
- **Cost.** None.
