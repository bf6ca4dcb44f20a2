# An undo is judged by where the bytes came from

**The problem.** [The guard](judging-what-git-writes.md) knew only the commits of the workspace's own repository. Checkpoints in another repository, archives and older branches took back other runs' commits unseen.

**What failed.** One rule by content: a file is undone if the rival's change applies to it again. It aborted a deliberate `sed -i /rival/d`. The same bytes may be meant or not.

| the bytes come from | they undo a change if |
| --- | --- |
| the workspace's repository | it had them before a move, in a commit or now as a bare blob, and no word asks for the past |
| git on another repository, `tar` or `unzip`, after the branch has passed a change to what it had read | they lack a line that a rival added since the work began, or have one that it removed. A line that the agent has itself changed is left out |
| a patch, after git has printed the way back to a commit that was left behind | the whole file is as the trunk once had it |
| a `HEAD` that lacks the trunk's commits | the run ends there, and no reflog shows that it named a version, or rewrote its branch by counting back |
| any other program | never |

A git process counts as using the workspace's repository once it has opened one of its objects. Merging, picking, rebasing and stashing take back nothing, wherever they run.

The second and third rows ask the stores, so they need no repository. The version at which the work began, and three flags, go with every snapshot and move. Where `retain` has dropped that version, the whole file counts as the rival's.

`cp`, `mv` and libraries with a repository of their own are still the agent's own writes. Nothing tells them from an edit.

**A visit is not a request.** `git checkout HEAD~1` used to land the old files if the agent forgot to return. Now only a version's number or an imported tag does. A dry run may end anywhere, and its kept changes carry the verdict to `apply`.

**Cost.** Nothing until such a refresh. Then each write reads its process's name, and each file that git or an unpacker writes costs one or two lookups. That was not timed.
