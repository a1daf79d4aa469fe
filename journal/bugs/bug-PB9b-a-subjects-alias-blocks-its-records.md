# PB9b. Records block if their topic's subject is an alias

**Fixed.** The job said that the registry has no such id, and offered to reject the records.

## How it showed
It was found in an outside test of 47b3386f1, on real processes. In a stand-in that was written from the source of Confluent's registry, `in-value` was an alias of `:.linked:orders-value`. The registry gave the schema, and the job blocked. No real registry was tried.

## Cause
The answer had the name of the real subject, and `Subject.covers` refused one under another name than it asked for.

## Fix
`IdSearch` also takes an answer of the subject that the registry names for the asked one's latest version.

## Tests
`SubjectAliasTest`, and `RegistryContextsTest.anAliasIsFollowed`.
