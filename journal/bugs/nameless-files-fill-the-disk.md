# Files with no name filled a worker's disk

A cluster shared one ext4 file system of 1.4 GiB, and one tenant's run wrote to it until it was stopped.

| how the run kept its files | before | now |
| --- | --- | --- |
| by name, or allocated, or deleted and open | killed | killed |
| deleted, and kept by a mapping or in a socket | the disk stayed full | killed |
| deleted and open, at a path too long for `readlink` | the disk stayed full | killed |
| deleted and open in `/cache` | the disk stayed full, in 0.3 | killed |

While it was full, the worker refused another tenant's runs.

Searching more places cannot find every file: a blocked system call keeps one too. A kernel quota needs root or a prepared disk.
So the worker now also compares two figures that need no search: the room that the disk has lost since a tenant's commands began, and what the kernel says they have written.
Each bounds what they hold. The second is read only once the first is too high, so a healthy worker reads nothing more.

[Volumes](../scratch-volumes.md) have replaced all of this for `/tmp` and `$HOME`. For `/cache`, the worker now [searches paused sandboxes first, and counts processes that nobody waited for](innocent-run-killed-for-space.md).

## Found beside it

- A file counted as 4 KiB, and a free inode as 64 KiB. So a tenant could hold 32 of every 33 inodes, and not two thirds. Files now count by the larger of their two parts.
- `down` kills a worker whose runs outlast five seconds, which left their `$HOME` on the disk. It now deletes those folders.
