# An old clone's pull request brought back a change that had been undone

- **Found by.** A model that also wrote the fix showed it, following the lead of a tester, a model that wrote none of the code.
- **How it showed.** One import brought 300 commits. A pull request from a clone that had only the first of them was merged against a base from before that one.
- **Cause.** An import's note lists its last 256 commits. The clone had none of those, so an older base was the newest that it could find.
- **Fix.** Such an import is refused, and names `git fetch` and `--base`.
- **Test.** [faults/git/stale-clone-gets-old-base.sh](../../faults/imports/stale-clone-gets-old-base.sh).
