# N2. A read by name of a value whose parts refer to their parent killed the controllers

**Fixed.** Rank 1, outage.

## How it showed
Found by an outside tester of `6bfbb9f`, who tested the node's API, commands and defences.
The state was an order with eight lines, each with a field that pointed to the order. One `tidewater get KEY --state order` ran a controller out of memory, and then the next.
An export of that state did the same.

## Cause
`JsonValues` ended a cycle only at a depth of 32, and the answer's size was looked at only between keys. An `Error` from a codec or a `toString()` on a request's thread ended the node too.

## Fix
A reference back to an object that holds it is shown as `"..."`. Parts can also be shared with no cycle, so each value is first written to a buffer of its own, which takes 64 times
the value's bytes, at least 1 MiB and at most 32 MiB. If that overflows, or the value's code throws, the value is shown as its bytes with the reason. An export still has the exact bytes.
The whole answer's buffer refuses to grow past 32 MiB. It costs one more copy of each object that is shown.

## Test
`JsonValuesTest` has a cycle, shared parts and a `toString()` that throws, and each fails without the fix. `ApiServerTest.anErrorOnARequestsThreadFailsOnlyThatRequest` covers the thread.
Run again on real processes, the order was shown and exported, and both controllers lived.

## Attacked
The limits were only read, and no way around them was found. A value's `toString()` that never returns keeps one of the two places for decoding, so two such reads would stop that node's reads by name until it restarts. That was not run.

A value that was nested as deeply as `JsonCodec` allows could not be shown inside an answer, which is part of [Z5](bug-Z5-json-names-that-hash-alike.md).
