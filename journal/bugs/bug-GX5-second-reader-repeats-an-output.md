# GX5. A second reader could append its topic's whole history to an output again

**Fixed.** Wrong answer.

- **How it showed.** Found by reading [OX7](bug-OX7-second-reader-repeats-a-history.md)'s fix. A change was accepted in which a new stage took over an output of appends, while the old reader of that topic stayed for another use.
- **Cause.** `Replacements` looked only for a kept stage behind both readers.
- **Fix.** An upgrade is also refused if the topic has led to that output, and none of its kept readers does so any more. The advice is that of OX7.
- **Limit.** An import is not asked, since it makes a new job. Nor is a reader that is added beside one that goes on writing the output.
- **Test.** `GraphDiffTest.norAnOutputOfAppends`, and the one after it.
- **Cost.** None at run time.
