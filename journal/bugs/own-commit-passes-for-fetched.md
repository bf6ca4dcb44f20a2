# A commit in a nested clone passed for a fetched one, and was lost

**Who found it.** A tester of nested work trees, a model that wrote none of the code.

**How it showed.** An agent committed in a clone or a work tree inside the workspace, and then pulled, fetched from it, or tagged and packed. The run succeeded, and the edit was gone.
A new project from `git init` vanished whole after `git tag; git gc`. Three edits that were no commit were lost too: a workspace file moved into the tree, new line ends, and an ignored file under a split index.

**Cause.** Whatever `FETCH_HEAD`, a remote's branch or a packed tag named counted as someone else's. Each of those can name the agent's own commit. So did any commit made in the workspace, even one that a reset had left only in the work tree. Any `url` in the settings made every push count as saved.

**Fix.** A commit that the tree's reflog says was made there is its own, unless it was pushed to a remote whose address is outside the sandbox. The workspace's commits count as the tree's once it has left them behind. A repository whose reflog begins with its first commit is a new project.
Line ends count as git's only if the index has the file's size. Every file of the base commit is judged, whatever the lists say.

Committers' times were ruled out on paper: tools set them, and a snapshot's commits are older than the run.

**Left.** A library that writes no reflog gets the old rule. A stash from a work tree is the workspace's, and like any other must be popped.

**Test.** `faults/git/own-commit-passes-for-fetched.sh`.
