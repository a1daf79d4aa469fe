# R8. A read from S3 that was cut short was never tried again

**Fixed.** Rank 3, outage.

## How it showed
Found by an outside tester of `6bfbb9f`, who tested restores, imports, S3 and jobs with many partitions.
One connection that closed in the middle of a body ended an export. While 7% of answers were cut short, no worker of a restored job got through the trial of its code.

## Cause
The SDK takes an exception from the reader of a body for an error of unmarshalling, which it does not retry.

## Fix
`S3Store` makes such a read again, up to ten times in all. This costs nothing otherwise. An outage of the store that outlasts the SDK's own retries still ends an export, which says so.

## Test
`S3StoreTest.aReadThatIsCutShortIsMadeAgain` fails without the fix. The export of the first reproduction now ends well.

## Attacked
Answers were cut in their headers, before and inside their body, and between chunks, by a close and by a reset. Each read was made again. A body with no length that ends early fails its read, and is not tried again.
