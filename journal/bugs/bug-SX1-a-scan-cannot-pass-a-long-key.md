# SX1. A scan cannot pass a key of 50 kB

**Open.** It fails, saying "this is not an HTTP request".

## How it showed
It was found in an outside test of 47b3386f1, on real processes. `tidewater scan` gave 84 of 200 such keys. Keys of 40 kB passed.

## Cause
`CursorText` holds the next key and map key whole, the cursor goes in the URL, and `RequestDecoder` takes a line of 64 KiB.

## Test
`LongCursorTest.andOneOf50` is expected to fail. It passes for 40 kB.

## A way around it
Export a savepoint instead.
