# RP3. A schema in another context of the registry was misread

**Fixed.** Rank 2, wrong answer.

## How it showed
Found in an outside test of 9d552cb60. A topic's schema was id 1 of the context `.linked`. Id 1 of the default context had the same fields in another order. The job read 12 Wh as 230, and was healthy.

## Cause
Ids are unique only within a context, and the job asked for the id alone. It also kept one answer for each id, whatever the topic.

We read Confluent's source at `9a7ae721` for the server, and at `b77c3837` for the clients:

| request | what the server does |
| --- | --- |
| an id alone | looks in the default context, or in the one in the URL |
| an id with a subject | looks for that pair in the default context, and then in the others. If none has it, it answers with the default context's id all the same |
| an id with a subject that names a context | looks for that pair only |
| a subject's version, or a schema under a subject | looks in the default context, and then in the others |

Its clients send the subject of the topic. Where subjects are named after records, they know none before they have the schema, and must be told the context. They take a reference to be in the context of the schema that has it.

## Fix
- A codec learns its topic through `Codec.forInput`, for keys, values and broadcast tables, and keeps its schemas by topic.
- `IdSearch` tries the subject in `withSubject`, the topic's, and the two that are named after the job's record. An answer counts only if it is of that subject, which a server that does not say so is asked separately. Then comes the id alone, as before.
- A subject that the job may not read is passed over, unless the registry lists several contexts or forbids the list. The record then waits.
- The id alone is not taken if one of those subjects lies in another context.
- A reference is fetched from its schema's context.
- An output registers its references in its subject's context. It takes an id from another context only if a reader of its subject would be led to that schema, and refers to a version from there by its full subject.

An outside test of the first fix misread 12 Wh twice more. An id that reached its context 3 s after its first record was taken from the default context, and kept. And a 403 for the list of contexts was taken for "none".
A subject's very first schema that comes late still looks like a sender with a subject of its own in the default context. Name the context if schemas are linked with a delay.

Sending the topic's subject and no more was the first idea. It would still misread the other two naming strategies, and would stop a job that has a context in its URL and uses one of them.

If senders use a subject that the job cannot guess, in another context, nothing in a record says so. The job must then name the subject or the context, as Confluent's clients must. We have not run Confluent's server.

## Test
`RegistryContextsTest`, against a stand-in that follows the table above.
