# SX1. A scan cannot pass a key of 50 kB

**Fixed.** It failed, saying "this is not an HTTP request".

## How it showed
It was found in an outside test of 47b3386f1, on real processes. `tidewater scan` gave 84 of 200 such keys. Keys of 40 kB passed.

## Cause
`CursorText` holds the next key and map key whole, the cursor goes in the URL, and `RequestDecoder` takes a line of 64 KiB.

## Fix
`POST /v1/scan` takes the cursor in its body, and the command uses that for a long one. Other bodies keep their limit of 4 KiB. This one is read only after the guard has accepted its headers, and takes its memory from the room for answers.

A short cursor would have needed no new route, but cannot be exact. A page may end inside a long key's map, and a digest of a key that has since been deleted does not say which keys of the same hash came before it.

## Test
`LongCursorTest`.
