# One order of files

*Dates are now shown as they are set, and moves follow [outputs-and-sources](outputs-and-sources.md).*

[File times](file-times.md) kept two orders, of shown times and of changes, and each copy of a branch chose one. Now a file has one place, which only new content or a touch moves.
`TestABranchOrdersItsFilesAsALocalFolderDoes` makes the same random changes to a branch and a folder, with commits, refreshes and snapshots between. Release 0.4 fails 149 of its 150 seeds.

## Renames

A committed file keeps its time at a new path, made odd, which passes no neighbour. A larger offset would, since a commit's files are 2 ns apart.
The files of an import share a time, so a worker remembers which it has shown at each new path, and times a second one as a write. It forgets them when it restarts, or after at least 131,072 others.

## Dates

A view records when its lead grew, and adds the lead of that moment to a date from the attempt's lifetime. Dates that would fall among the commits are scaled into the millisecond before the first write.
A time that the branch has shown is copied exactly. In a commit, a backdated file stays where it was written, so that its content is built; those written in a row are sorted by date.

## Refreshes and repairs

The branch cannot tell a source from an output. From oldest to newest it shows:

1. rivals' files that the agent knew nothing of, and those whose dropped writes were its last, unless [one may be a source](bugs/source-edited-after-the-build-stays-old.md)
2. the agent's writes
3. the other files whose writes were dropped, last write first. As a source each is newer than the outputs, and as an output older than what the rival changed
4. merged files
5. files that made a lookup, listing or search stale, in the order of their commits. If the agent has written nothing, all the rivals' files are here

## What no order settles

- An output that the agent only looked at, and that a rival rebuilt, is newer than the agent's edit. So it is after `git pull`.
- A source in the first group is older than an earlier commit's output in the last. Moving all the rivals' files last would hide the agent's edits behind every output that they rebuilt.
- A commit that only renames or chmods a stale output makes it a later commit's file.
- A file that was made in `/tmp` before a snapshot or a move, and brought in afterwards, is older than the loaded writes.
