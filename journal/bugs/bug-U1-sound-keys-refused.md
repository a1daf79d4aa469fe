# U1. The trial of keys refused a sound job for good, even from its own savepoint

**Fixed.** Rank 3, outage.

## How it showed
Found by a reviewer who attacked the fix of [A1](bug-A1-fields-of-a-json-key.md).
A job's key held a `TreeSet` of labels, in JSON. Its savepoint was taken with the earlier build. This build refused every worker, with the very same jar: "it is now encoded differently". Every upgrade would have been refused too.

## Cause
The [fix for A1](bug-A1-fields-of-a-json-key.md) decodes a stored key and encodes it again. Jackson decodes a set into a `HashSet`, which has another order than the job's. Any key that does not survive that round trip is affected.

## Fix
The trial has only the new code, so it cannot tell this from a changed encoding. The operator can, and says so with `--skip-trial STAGE:keys`, which the refusal names. The keys' described fields are still compared.
The cost is that such a job needs the option with each new jar, and to start from a savepoint of the earlier build.

## Test
`FieldChangesTest.anOperatorCanVouchForKeysThatDecodeToAnotherForm`. Run again on real processes with the option, the job started from that savepoint and was healthy.

## Attacked
With the fix taken out, its test failed. The option is for one stage: `--skip-trial` with another stage's `:keys`, with no stage, or misspelt did not lift the refusal.
