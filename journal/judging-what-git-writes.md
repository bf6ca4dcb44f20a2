# Judging what git writes

**The problem.** The worker [refuses a command](git-undoes-no-rival.md) whose words would undo another run's commit. `/usr/bin/git`, libraries, plumbing that reads its input and an index of the agent's own tell it no words.

**The rule.** Once the repository has moved, the mount tells it of each change to a file, and by which program. A file is *undone* if another run has changed it,
and git leaves it as it is in a commit from before the move. Later edits do not clear that. Going back to the trunk's file, or to a state that the agent made or asked for, does.
A run with such a file ends `git_undo` with its changes kept. Snapshots and moves carry the list.

Git is a process of that name, any program that has opened an outdated tree or file, and `patch`, `tar` or `unzip` once git has printed a commit that was left behind.
Its arguments can only excuse it: a revert of named commits, `rm`, `mv`, a version, or a count back from the present.

| option | why not |
| --- | --- |
| refuse the old object | Git unlinks a file before it opens the object, and `log -p` needs the same ones |
| refuse the write | It leaves half a checkout, and the mount can give no reason |
| put the rival's change back | A revert that was meant would land without part of its work |
| judge every writer | An agent could not delete a file that another run has just added |
| end as `conflict` | That counts as an abort, which a sixth attempt must not meet |

**Cost.** Nothing until a run has used git and its repository has moved. Then each write reads its process's name, and git's writes to files that others have changed are hashed. That was not timed.

**What went wrong on the way.** Most writes reach the branch by `WriteBehind`, which at first told nobody, so an append after a reset hid it.

**What is left.** Copying an old file by hand, as with `cp`, is the agent's own write. A state that it has once asked for stays allowed until another run changes the file again.
A snapshot or move that drops the repository drops the list. A library's revert that was meant is refused too, and needs `apply`.
