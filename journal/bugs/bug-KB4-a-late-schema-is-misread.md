# KB4. A subject's first schema that was linked late was misread, and kept

**Fixed.** Found in an outside test of 47b3386f1. It is what [RP3](bug-RP3-schema-of-another-context.md) had left.

## How it showed
The input's first schema reached the context `.linked` 3 s after its first record. Id 1 of the default context had the same fields in another order. All five records read 230 Wh for 12, even 24 s later.

## Cause
When no subject had the id, `IdSearch` took the id alone. It held back only if the subject already lay in another context.

## Fix
The id alone is taken only if the registry has one context, or the URL names one. Otherwise the record waits, and `status` says how to name the senders' subject. JSON still takes it, since it is read alike under any schema.
A context in `withSubject` now holds for the whole search. It used to go on with the topic's subject in the default context, which was the same mistake.

We did not refuse the id alone altogether. That would stop every job that reads a renamed or mirrored topic from a registry with one context, which is right today.
So one case is left, in which the registry's answers are those of such a topic: the context itself does not exist yet, and the job does not name it. The manual says to name it.

## What it costs
In a registry with several contexts, a job whose senders use a subject of their own must name it.

## Test
`RegistryContextsTest`. It had asserted that the id alone is taken beside a second context, and now asserts the wait there.
