# GR3. A join gave outdated rows until it noticed that its table had gained partitions

**Fixed.** Rank 2, wrong answer.

## How it showed
It was found by reading, while the growth model was given marks of progress.

## Cause
A table without event time looks for new partitions once a second. Until then its ranges told the join that they had delivered all changes up to the present, although some lay in a new partition.

## Fix
A range passes a time on only once the brokers have denied, after that time, that the topic has grown. That is one more question in each round of marks, shared by a worker's ranges of a stage, and asked beside the ends.

## Test
`GrowingTableTest.anEventSeesARowThatWentToTheNewPartitionBeforeTheJobHadNoticedThat`, with a planted bug, and `denyAfterAsking` in the model.
