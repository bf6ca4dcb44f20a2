# An imported commit cannot be shown once `retain` collects its version (open)

**Who found it.** A tester of the fixes to git, a model that wrote none of the code.

**How it showed.** An open branch had used git, and `retain` then collected the import's version. `git log -p` died with "unable to read tree". Release 0.4 does so too.
Now that snapshots hold a file's old commits, a run from one can meet it as well, and `/usr/bin/git log` can die at those commits.

**Cause.** By reading: a folder that is as it was imported has its true id, and is served from the workspace at that version, in place of the imported pack.

**Fix.** None was tried, for lack of time. Trees and files would both have to come from the pack once their version is collected. Holding old commits in snapshots should stay, since without them a branch on one cannot be read at all.

**Test.** `faults/run git/imported-commit-dies-under-retain`, which is expected to fail.
