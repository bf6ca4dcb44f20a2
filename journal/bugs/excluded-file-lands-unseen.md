# A file that git's own lists ignore lands unseen (open)

**Who found it.** A tester of the clients, a model that wrote none of the code.

**How it showed.** `git status` was clean, and a file named in `.git/info/exclude` landed.

**Cause.** The branch decides on scratch by `.gitignore` alone, and git uses its other lists too.

**Fix.** None was tried. Git has no setting that turns `info/exclude` off. The branch would have to read both lists, one of which is in the sandbox's home, and record them in snapshots.

**Test.** `faults/git/excluded-file-lands-unseen.sh`, whose two cases are expected to fail.
