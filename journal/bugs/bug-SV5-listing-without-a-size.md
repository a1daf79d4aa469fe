# SV5. A listing without a size ended a command with a NullPointerException

**Fixed.** Such an answer from S3 is a failed request.

- **How it showed.** `savepoint copy` once ended so on an S3 that was failing. Its stack was not kept, so this may not be that very cause.
- **Cause.** `S3Store` turns whatever a request throws into an `IOException`, but it passed a missing size on as null, which `SpreadStore` then tripped over in a test. Reading found no other such path.
  Answers that break off, with four statuses, gave only failed requests.
- **Test.** `S3StoreTest.aListingThatLacksAFieldIsAFailedCall`, and the test after it.
