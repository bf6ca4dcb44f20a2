# A file that the agent had replaced gave stale bytes untold

**Who found it.** A model that wrote none of the change, from a case that the generator of [held files](../held-files.md) did not judge.

**How it showed.** An agent read a count through one descriptor in each round, renamed the sum over the file, and submitted. A rival raised the count to 10, and the run landed 1.

**Cause.** A move looked only at files that have a name. One that the agent had removed counted as its private copy, though it had the committed bytes.

**Fix.** The branch knows which committed file each such handle was made from. Once it moves past that file, or restarts, a read is a use of an old file. Writes still succeed, since they never could land.

**Test.** `faults/refresh/replaced-files-old-bytes-commit-untold.sh`, and the generator.
