# `verify` failed for good after an old worker's commit

- **Who found it.** A tester of the fixes to gateways and upgrades, a model that wrote none of the code.
- **How it showed.** During the upgrade, a worker of 0.4 refreshed and committed a snapshot that had run `git diff` on a new one. From then on `verify` said that the run had been given a stale search.
- **Cause.** Since [an earlier fix](git-diff-breaks-old-nodes.md), a search has a total of versions. A snapshot kept that, and 0.4 passed it on unread while it brought the sum up to date.
- **Fix.** A snapshot has zero for the total, and `verify` judges such a search by its names and times alone, as the old worker did. A rival that restored a file's time with `touch -r` still conflicted there.
- **Test.** `faults/rollout/old-worker-commits-a-stale-total.sh`.
