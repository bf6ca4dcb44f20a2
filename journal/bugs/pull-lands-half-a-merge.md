# git pull landed half a merge

**Who found it.** A tester of git in a run, a model that wrote none of the code.

**How it showed.** A pull of over 100 objects exited 0, and never wrote the branch's new folder.

**Cause.** The worker could not read a fetched pack, and guessed a cone that lacked the folder.

**Fix.** The worker reads fetched packs. For an object that it still cannot find, git gets a full index, and the run depends on every file.

**Test.** `faults/run git/pull-lands-half-a-merge`.

Raising `fetch.unpackLimit` was not built: a bundle or `--keep` leaves a pack anyway.
