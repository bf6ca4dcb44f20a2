# One table of paths behind the mount and the socket

## The problem

Promise 2 holds only if every fact that an agent learns is backed by a recorded key. Facts come from two interfaces, from
caches and from inference ("the parent is missing, so this is too"), and the snapshot may move between two calls.

## Decisions

These were reasoned, not raced against their alternatives.

- **One lock for each whole call, store reads included.** A parallel `rg` loses some overlap, which prefetching wins back.
  In return no call can see the snapshot move, and advancing needs no protocol of its own.
- **A flat map, not a tree with whiteouts.** A directory can be removed only when empty, so every committed path under it
  already has an entry that says so.
- **Nothing is kept unless a recorded key proves it.** The first sketch cached the ancestors that a typed write looks up. It
  reads only that they are not files, so that two runs can fill one new directory. After an advance, the cached "missing"
  could have been served for a directory that had appeared.
- **Misses under a missing directory are not recorded.** The directory's own read covers them, and a build would otherwise
  spend its quota on its output folder.
- **Three levels of reliance on a file**, in place of a flag: seen only by a typed edit, seen in the mount, read strictly. All
  three pin the snapshot. Only the seal decides which are validated, since only then is it known whether the edit merges.
- **Empty directories exist in the mount and not for typed calls.** Pruning at once would read the directory's names, and make
  two removals conflict. So a typed call works it out only when it asks.

## How it is checked

`internal/branch/model_test.go` has three properties: the mount's calls match a real folder's; a run that commits among rivals
saw and left exactly what it would have alone; a repaired branch shows what it then commits. 5,000 cases of each found no bug.
Five were then planted, one at a time:

| planted bug | caught in 100 cases | in 2,000 |
| --- | --- | --- |
| listings are not validated | no | yes |
| a directory's existence is not validated | yes | yes |
| the snapshot advances past a stale read | yes | yes |
| the token holder does not hold a directory's existence | yes | yes |
| a repair keeps a stale listing | yes | yes |

The default is 100 cases, so a table of fixed conflicts covers the first as well.

## What went wrong

- A `discard` call let a repairing script drop its writes and reads. Any agent could have used it to read, forget and write.
  Commit ed84aa7 replaced it by `submit_or_restart`, which forgets only as part of a counted abort.
- `message receive` printed its message as each attempt ran. Ten racing callers got `m1`, `m1m3m4`, `m1m3m5` and so on, though the
  mailbox was right. A built-in agent's output now belongs to its commit.

## Holes that a second reading found

The property tests had no links and no merge rules, and passed with each of these (fixed in aba6002).

- A listing gives each name's type, so `find -type l` looks nothing up. Swapping a file for a link changed no key that it read. Logging
  a removal and a creation would have broken `apply` and `revert`, and hiding types would make `find` read every file. A mutation now
  says that it changes a type.
- A repair carried an edit over by comparing bytes. A key that was set to the value it already had changes no byte, so the repair
  committed the rival's value as if it were the agent's. A line set by number moved with an insertion above it. Typed edits now keep
  the entries that they rest on.
- `append` under the `changelog` rule replaced the file, though the manual said that it merges.
