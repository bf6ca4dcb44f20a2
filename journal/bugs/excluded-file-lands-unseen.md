# A file that git's own lists ignore landed unseen

**Who found it.** A tester of the clients, a model that wrote none of the code.

**How it showed.** `git status` was clean, and a file named in `.git/info/exclude` landed.

**Cause.** The branch decided on scratch by `.gitignore` alone, and git uses its other lists too.

**Fix.** Git and the branch read the same two files under `.git`: `info/exclude`, and a copy of the global list. Snapshots hold both. A setting that `.git/config` includes last points every git at the copy,
and the sandbox's `git` renews it before a command that looks for untracked files. That costs such a command one `git config`.

A link from `~/.config/git/ignore` to the copy was ruled out on paper. Every sandbox would pay to make it, no home would be empty, `core.excludesFile` would be passed over, and git in any other repository would wake the workspace's.
With the copy, a list that no `git` has read since it changed counts as it was. `/usr/bin/git` then shows the file that will land.

**Test.** `faults/git/excluded-file-lands-unseen.sh`, and `TestRandomIgnoreListsHideJustWhatDoesNotLand`.
