# Checks on what lands

**The problem.** A check ran on the agent's own branch, and its reads were recorded like the agent's. Under `lines`, one change
renamed a function and another called it by its old name. Both passed `go build`, the rule excused both reads, and the head did not
compile. The check also saw ignored files that would never land. And when only the check had read something stale, the agent ran again.

**Options.** Only the last was built.

| option | why not |
| --- | --- |
| Record the check's reads strictly, on the same branch | Right, but each conflict repeats the agent. An edit that merged while the agent thought would doom the check before it began |
| The same, and roll the check back after a conflict | A check may write, even to the agent's files. Every call that changes a file would have to save it first |
| Give the check a branch whose snapshot is the head with the agent's effects on top | Two sets of reads, edits and reservations would have to be composed for one commit |
| Copy the sealed branch, take the copy to the head as a repair does, and commit the copy | chosen |

The copy holds no file's bytes: it reads them from the sealed branch. After a conflict it is thrown away, the sealed branch is repaired, and if the repair
finds nothing stale the agent is not needed. Each check has its own copy, so a caller's check cannot leave scratch for the tenant's.

**Measured** on one local worker, at a load average near 80. Eight agents think for 3 s and each edit a file of their own, under a check
that reads all eight files and takes 0.5 s. Three trials of each build ran side by side.

| | attempts | runs of an agent | all ended after, s | one run with the check `true`, ms |
| --- | ---: | ---: | --- | --- |
| eb55a06 | 30 | 30 | 28.5, 28.7, 28.3 | 56, 35, 27 |
| now | 30 | 8 | 7.4, 7.6, 7.3 | 44, 41, 37 |

The copy costs one more call to the leader, which these trials cannot tell from noise.

**What it costs users.** A check no longer finds the `node_modules` that the agent installed. We took that over a check that passes
because of a file that does not land.

**A directory that the agent emptied** must be gone for the check too. Recording the listing of each directory with a removal would make every
checked run conflict over a busy one. So the listing is looked at first, and recorded only if it is empty. If a rival removes the last other file
after that look, the check has seen a directory that the commit removes.

**Same bytes.** Under `append`, a file rewritten with its own bytes became an empty append, which excused the read. Content is now compared before any
rule is asked. A typed `set_entry` to the same value is still an edit if the file was not read, since it excuses nothing and must conflict only with that entry.
