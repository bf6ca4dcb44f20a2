# Git's index hid what would land

**Who found it.** Models that tested and fixed git in a run noted these, and another wrote the script.

**How it showed.** `git status`, `add` and `stash -u` passed over files at a submodule's path, which then landed. `update-index --skip-worktree` exited 0, and the change landed. After `--index-version 4`, every command failed.

**Cause.** Git does not look under a submodule's entry. The worker makes each index anew, without such flags. And it could not parse version 4.

**Fix.** A submodule leaves the index once the run has files under it, as it leaves the trunk's tree when they land. The two flags are refused. Version 4 is read.

**Test.** `faults/run git/index-hides-what-lands`.
