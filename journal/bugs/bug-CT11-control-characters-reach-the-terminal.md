# CT11. Commands that print JSON pass a key's C1 control characters to the terminal

**Open.** A sender can thus clear an operator's screen or set its title, on terminals that obey them.

## How it showed
It was found in an outside test of 47b3386f1, on real processes. `scan`, `get`, `savepoint export` and `status --json` printed U+009B and U+009D as they were. Plain `status` masks them.

## Cause
JSON needs only the characters below U+0020 escaped, and the writers escape no more.

## Test
`ForeignTextTest.norIsTheOneCharacterThatMeansTheSameToATerminal` is expected to fail. It passes for ESC. It has the writer of `status --json`; those of state have no test.

## A way around it
Pipe the output through `jq -a`.
