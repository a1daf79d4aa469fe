# US13. A rejected record moved the watermark while a broadcast row's schema was pending

**Fixed.** Rank 2, wrong answer.

## How it showed
A lead from reading, which the simulator then showed. A function rejected the events of a key that a broadcast table had banned, and the row's schema was still being looked up. The banned event went to the dead letters, but 8 of 10 sound events behind it went to the late topic. They were of the partition's other range. With one range the lead did not show, since the real call waits first.

## Cause
A dry call that could not read the row counted the record as accepted. It cannot wait, since its verdict is wanted in the middle of another call or a commit.

## Fix
A table that dry calls look at takes no row until the schema of its value is known, as it already did for keys. Its stages wait meanwhile, with `schema-pending`. That costs one more decoding of each row of such a table.

A function that itself calls `decodeInput` on a registry's codec is not covered. It stays among [the leads](leads.md).

## Test
`DryCallSchemasTest` fails without the fix.
