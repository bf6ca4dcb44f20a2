# An undo is judged by where the bytes came from

**The problem.** [The guard](judging-what-git-writes.md) knew only the commits of the workspace's own repository. Checkpoints in another repository, archives and older branches took back other runs' commits unseen.

**What failed.** One rule by content: a file is undone if the rival's change applies to it again. It aborted a deliberate `sed -i /rival/d`. The same bytes may be meant or not.

| the bytes come from | they undo a change if |
| --- | --- |
| the workspace's repository | it had them before a move, in a commit or now as a bare blob, and no word asks for the past |
| `tar` or `unzip`, after the branch has passed a change to what it had read | they bring together two lines that a rival has parted since the work began, or are the write that the refresh dropped, or lack a rival's line and have none that is new. What the agent has itself changed is left out |
| git on another repository, after the same | the same, or they lack a line that a rival added |
| a patch, after git has printed the way back to a commit that was left behind | the whole file is as the trunk once had it |
| a `HEAD` that lacks the trunk's commits | the run ends there, unless each step of the reflog since it left the present named a version, or rewrote the branch by counting back |
| any other program | never |

A git process counts as using the workspace's repository once it has opened one of its objects. Merging, picking, rebasing and stashing take back nothing, wherever they run.

The three rows in the middle ask the stores, so they need no repository. The version at which the work began, and three flags, go with every snapshot and move. Where `retain` has dropped that version, the whole file counts as the rival's.

`cp` and `mv` are [judged by the age of their source](bugs/copied-backup-undoes-a-rival.md). Libraries with a repository of their own are still the agent's own writes.

**A visit is not a request.** `git checkout HEAD~1` used to land the old files if the agent forgot to return. Now only a version's number or an imported tag does. A dry run may end anywhere, and its kept changes carry the verdict to `apply`.

**What went wrong on the way.** A tester, a model that wrote none of it, broke the first version within minutes. Sets of lines missed a repeated or a moved line, and took newer work in an archive for an undo. Any line of any reflog could excuse an old `HEAD`, even a reset of that branch's own commits. A squash of the trunk, with a later edit of its lines, passed for an undo. A commit on a detached `HEAD` was not kept.

**Cost.** Nothing until such a refresh. Then each write reads its process's name, and each file that git or an unpacker writes costs one or two lookups. That was not timed.
