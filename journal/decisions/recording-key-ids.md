# Recording the schema id of an output's keys

The id is part of a key's bytes, so all code that writes an output must choose the same one. Only the chosen option was built.

| option | verdict |
| --- | --- |
| The subject's oldest version with the same key | No later registration changes it, but it moves the keys of a job that writes a later version today. |
| A note in the registry, under a subject of the job's | The jobs at risk are those whose schemas others register, and they often have no right to write. |
| Read a key back from the output | The topic may be empty or shared, and 320 workers would each search up to 960 partitions. |
| One id in the control log, replaced when the key changes | The first design. Old and new workers of a rolling upgrade would replace it in turn. |
| A list in the control log that only grows | Chosen. Each entry names its subject, since [KV1](../bugs/bug-KV1-two-key-types-one-id.md). Of those a codec takes its own schema's id, or else the first whose schema has its key, so going back to old code works too. |

A recorded id is never trusted unseen, since a savepoint may be restored beside another registry. One that is unknown there, or names another key, is passed over.
If the registry refuses to show it, the output waits and `status` gives the refusal.

Workers do not wait for the record before they publish, which would delay every new job. So a version that is registered between a job's first lookup and its next
heartbeat can still be chosen by a worker that starts in that moment. There is no model, since the list takes part in no other decision.
