# A stash lost a moved, ignored file

- **Who found it.** A tester of git, a model that wrote none of the code.
- **How it showed.** After `git mv`, `git stash` and `git stash pop`, the deletion landed without the new path.
- **Cause.** Git makes files anew, and the branch never asked what git tracks.
- **Fix.** The repository tells the branch which new paths its index has, after each command that may change it and before the seal. None of them is scratch. That costs one more reading of the sparse index each time.
- **Test.** [faults/git/stash-loses-moved-ignored-file.sh](../../faults/git/stash-loses-moved-ignored-file.sh), and [git-tracks-an-ignored-file.sh](../../faults/git/git-tracks-an-ignored-file.sh) for `revert`, `checkout` and `switch`.

Refusing these commands, as `git add -f` is refused, would come after git had written the files.
