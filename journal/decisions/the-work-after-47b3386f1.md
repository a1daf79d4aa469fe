# Keeping the work that came after 47b3386f1

## The problem
CI refused 4d68e1e61 and bde543245, so 47b3386f1 stayed the newest build and came to count as released. Their files were kept and their history was not: 755f0dbef has them all in one commit. The hashes between the two, which other pages of this journal cite, are therefore not in the repository.

That work had been written while feature level 3 was open. A job of 47b3386f1 is at level 3 too, so a new node would have used formats that its old neighbours cannot read.

## What moved to level 4
We compared the golden files of formats, the features, and the state of the operators.

| change | what we did |
| --- | --- |
| briefs on demand, mends, ends, combined updates, shared logs | Their features moved from level 3 to 4. |
| spans of a sliding window's panes | They had no feature, since an older build "never reads one". But it would never delete them either, and would export them as panes. They now wait for level 4. |
| a reader of files asks for compression; a source no longer says that it is busy | Nothing. Both fields are optional, and either build understands both answers. |
| an erasure also deletes a key's audit records | Nothing. Below level 4 there are none, and an older build applies such a deletion like any other. |

The data of "0.3.0" that the tests kept had been written by a build that was never released. It gave way to data that 47b3386f1 wrote. The version is a snapshot again.

## What we did not take out
We weighed taking out each feature that had a wrong answer. Testers found eight such bugs in the new operators and in `--until`, and each had a small cure, so all stayed.

[JQ1](../bugs/bug-JQ1-a-join-asks-after-clocks-have-jumped.md) belongs to no new feature. It lies in how 47b3386f1 dates records, so taking work out would only have removed its partial fix.

Shared logs had never passed a fault run. A tester now ran jobs of 66 to 130 partitions under faults, and found nothing that is theirs. Two of those runs had wrong rows and late timers that fit known bugs, but were not traced; see [the runs](../runs/landing-after-47b3386f1.md).
