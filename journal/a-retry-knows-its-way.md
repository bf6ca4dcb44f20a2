# A retry knows its way

This goes on from [wide-runs-pile-up](bugs/wide-runs-pile-up.md). Waits are added waits in seconds.

## The problem

In the load model with a mount's times, `tidewater` at scale 1 for ten minutes (seed 501) gave long runs 144 at the median and 302 at worst, and their backlog grew: 7, 39, 55, 60 by quarter.
62% of the slowest one's wait was behind wide runs.

## The changes

- **A retry fetches along its trail.** A worker remembers the paths of a lost attempt in their order, and the next attempt fetches up to 256 of them in one call.
- **A doomed attempt finishes its stream of files,** so that the next knows them all.
- **A run that lost to a wide commit joins a batch.** It took that commit for a reader like itself, and held by age.

Together they give long runs 63 at the median and 118 at worst, and wide runs 32 and 107, where they had 65 and 222.
