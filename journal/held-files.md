# Files that programs hold through a move

## The problem

A refresh, repair or restart gave an open file its new content in the same inode. A descriptor kept its offset, so scripts skipped lines, readers mixed two versions, and writers overwrote other runs' records.
Two fixes by case, for executable files and for files last written at an offset, left four expected failures, and a review found three more. With the generator below, release 0.5 fails in 59 of the first 120 stories.

## The rules

1. A move never changes the bytes behind a descriptor or mapping. The path gets a new inode. Only a log stays in place.
2. Nothing commits on an old inode untold. A change to it fails, and its first use makes the path owed again.
3. A file that is open for writing in place, or locked, is an unfinished write, and a move drops it.

Package `hold` says which uses each change allows. `branch/oldfile.go` has the second rule, and `branch/rebase_holds.go` the third.

## Options

| option | result |
| --- | --- |
| new bytes in place, with a guess from the last write | what 0.5 did. The kernel sends no opens, so the guess misses every holder that has not written |
| a new inode, and nothing else | `exec 3<n; refresh; read <&3` loses a rival's increment. A prototype also lost SQLite's row: no write reaches the old inode, and the journal lands beside the rival's database |
| failing every read of an old inode | not built. A shell takes an error for the end of its script, and a binary dies |
| a new inode, a debt for its use, and a look in `/proc` for writers | chosen |

## Details that took a second try

- **A read at the end of a file sends no read,** only a request for attributes. So `stat` of an old inode counts as a read. Otherwise a loop would miss a line that was added to its list.
- **`O_APPEND` alone does not make a log.** A second holder that reads would get the rival's rewrite at its old offset, and so would a descriptor that both appends and reads. A mapping never stays, since `mprotect` can make it a writer.
- **The scan can miss holders.** A descriptor that waits in a socket is in no process. The socket's `fdinfo` counts those, and then no file stays in place. Nor does a file with hard links, since its holder may have opened any of its names.
- **The use is judged after the seal.** The prototype looked before it, and noted a read before the call had waited for the verdict. Either let a use through.
- **Only the first read and the first write are told of.** Otherwise a server whose log was replaced would keep its branch from ever committing. But the kernel caches the old pages, so a loop that reads its descriptor, rewrites the path and submits would commit on its second round. So if the branch has written the path, the pages are dropped and the next read is told of too. A run that can start again does so, as does one that asks for a restart, which has no report. Our first try looked only for a dropped write, and lost an increment when both runs wrote the same number.
- **A watch stays on its inode.** The mount gives the old inode a name in the top folder and deletes that with `FUSE_NOTIFY_DELETE`. The watcher then gets `IN_DELETE_SELF` once nobody has the file open, as after a rename.
- **The scan is skipped unless a replaced inode is in use.** The move drops each name, and the kernel then refuses a notification for an inode that it has let go. Waiting for its `FORGET` instead could deadlock, since the move has the branch's lock.

## Cost

With 40 processes that hold 20 files each, these are the medians of 21 refreshes, in three alternating runs on a busy machine.

| the changed file | 0.5 | now |
| --- | --- | --- |
| is not held | 17.2 to 18.5 ms | 18.1 to 21.2 ms |
| is held, so `/proc` is scanned | 23.9 to 28.1 ms | 53.4 to 58.0 ms |

We guessed that `retain` could collect an old file's bytes, and that a move must pin them. It need not: a repair keeps the run's fork.

## What is left

In an open branch or a run from a snapshot, a lock stays on the old inode, so a second program can lock the new one. The report says so, even where its summary leaves the diff out, as the generator showed that it must.

## The generator

`TestHeldFilesThroughMoves` crosses 12 ways of holding a file with links, renames and passed descriptors, three kinds of branch, five kinds of move and nine changes by a rival. It judges what lands and what was told.
`-held-stories` and `-held-seed` choose the stories.
