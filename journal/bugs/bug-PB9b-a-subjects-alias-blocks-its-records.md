# PB9b. Records block if their topic's subject is an alias

**Open.** The job says that the registry has no such id, and offers to reject the records.

## How it showed
It was found in an outside test of 47b3386f1, on real processes. In a stand-in that was written from the source of Confluent's registry, `in-value` was an alias of `:.linked:orders-value`. The registry gave the schema, and the job blocked. No real registry was tried.

## Cause
The answer has the name of the real subject, and `Subject.covers` refuses one under another name than it asked for.

## Test
`SubjectAliasTest.alsoIfTheTopicsSubjectIsAnAliasOfIt` is expected to fail. It passes for a subject of the same name in that context.

## A way around it
Give the codec the real subject's name. Do not reject the records.
