# FL21. One silent member stops all collection

**Fixed.** While one member had not reported to the leader, no journal was trimmed, no file was deleted and the store was not audited. No answer was wrong.

## How it showed
By reading. A worker that dies with the leader, and whose term cannot be closed, never reports. A large fleet also nearly always has a member that has only just joined.

## Cause
The collector wanted every root or none.

## Fix
Only an adopted epoch that has not been reported holds anything back, and only [what it could name](../../docs/protocol/store.md#garbage).

## Test
`SilentMemberTest`, two planted bugs, and `silence.pml`.
