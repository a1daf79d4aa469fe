# CL14. An output's keys move if somebody else registers their new schema

**Open.** If a key's subject is given the upgraded job's exact schema from outside, the job writes that new id, and its tombstones miss the published keys. Add no version to a key's subject while the key stays the same.

Found while fixing [CL1](bug-CL1-output-keys-move.md). `KeySpellingsTest` shows it. The registry cannot tell which of two equal versions a job has published.
Keys that d85756c7 published also move when their file changes, if the job may not read the subject's versions. A fix would store the published id with the job. That has not been tried.
