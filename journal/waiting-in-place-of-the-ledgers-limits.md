# Waiting in place of the ledger's limits

**The problem.** A review held that most of the ledger's proved limits can be avoided by waiting or refusing. We tried that for each. The figures are from the tests in `tests/protocol/ledger` that are nearest to each rule.

| limit | what we tried | result |
| --- | --- | --- |
| A request with no receipt reaches another sender's stream. | Refuse it while two live streams have had the name. | [Kept](bugs/a-request-reached-a-namesake.md). No other test changed. |
| The same. | Demand `new_name` after `--trust-disk`. | On paper only. A recovered gateway could never again start a stream called `news`. |
| A box lists a stream that a second box has stopped. | After a pause, read the neighbours before answering. | [Kept](bugs/a-woken-box-answered-from-memory.md). It covers a box that hung, which is the usual reason to switch a spare on. |
| The same, while the box is cut off. | [Refuse the listing without a quorum](experiments/no-listing-without-a-quorum.patch). | The expected failure passes, and two tests of dead replicas fail. Every home whose only neighbour is off would stop listing its streams, just when its operator needs to see that they are stalled. The wrong answer needs two boxes, and says only `stalled`. Not kept. |
| An abandoned stream goes on after an older and then a newer disk image. | [Always hide it, and never call it stopped](experiments/always-hide-an-abandoned-stream.patch). | Three passing tests fail. After any restart, a follower could bring back a stream that was abandoned up to seven days before, and preempt others with it. Not kept. |
| No disk within reach names the replica that has a change. | [A home on a new or restored disk waits for the operator](experiments/a-new-disk-waits-for-the-operator.patch). | Eleven passing tests fail, since one lost disk no longer mends itself. The expected failure still fails: its backup cannot be told from the disk itself. Not kept. |
| A confirmed cap gives way to a later revision. | A receipt upholds its cap. | [Kept](bugs/a-confirmed-cap-gave-way-to-a-revision.md). |
| The same, if only a returning disk has the cap. | Let every cap win. | On paper only. That disk does not show whether the cap was confirmed, so a cap that got 503 would undo a confirmed revision with no bad disk at all. |
| The same. | A higher base layer waits until every neighbour has been read. | On paper only. With up to five replicas a home has then already heard a good copy of every commit, unless no disk names that replica, so it would not know whom to wait for. |

**What is left.** Each remaining case needs two boxes under one name, or at least two bad disks, or a backup from release 1.0.0.
