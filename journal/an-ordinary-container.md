# An ordinary container

Real tools failed in a sandbox for want of things that any container has. `go vet` on a large project filled a `/tmp` that was in memory. The JVM sized its heap by the host.
Maven found none of its settings, pnpm could make no hard link, and one command that outgrew memory cost its branch an hour of work.

Only the chosen options were built, unless a figure is given. Figures are CPU time from a shared 32-core virtual machine under cgroup v1, at a load of 50 to 120.

## Temporary files

Superseded by [scratch-volumes](scratch-volumes.md).

| option | verdict |
| --- | --- |
| a loop device or project quotas | a hard limit, but they need root or a prepared disk |
| a FUSE file system | a hard limit, but several times slower for the small files that compilers write |
| `/tmp` in memory, and `TMPDIR` on the disk | Java and most agents write to `/tmp` by name, and package managers to `$HOME` |
| **two folders on the worker's disk, measured** | the kernel's cache keeps small files in memory by itself |

The price is that the limit is enforced by measuring, and ends the run where a tmpfs gave `ENOSPC`. An agent could already write as fast to `/cache` on the same disk, so it gains no new power.
A limit that fits in half of the memory keeps the tmpfs, for operators who want the kernel to enforce it.

Two things nearly went wrong. `/proc/acpi` was hidden by binding the root's empty `/tmp` over it, which became the writable one; the test of writable mounts caught that.
And a mount's access-time flags are locked in a user namespace, so the probe for changes has to ignore those times.

## Showing the limits

Static files under `/sys/fs/cgroup` would have cost a sandbox nothing, but the JVM looks for mounts of the type `cgroup`, and under v1 for `cpuset` among them. So a sandbox gets its real groups, bound read-only.
Of `cpuset` it gets one file, since the folder would name the machine's other groups. `/proc/meminfo` stays the host's, as in Docker. A CPU quota on the worker's own container is not shown.

## /etc

Adding Maven to the allowlist would have shown `settings.xml`, where passwords are kept, and would have fixed one tool. A file that still has its package's checksum is public by construction.
The worker copies those once, in 42 ms for 243 files. Other distributions still get only the allowlist, or an [image](images.md).

## Hard links

Sharing one file among several of a branch's entries would have touched sealing, repairs and merges, which all assume one path. Instead each name is its own file, and the mount repeats every change at each.
A committed file is copied by reference. The branch's own bytes are copied, and count twice. Random sequences of links, renames and writes give the same result as on a disk.

## Who is killed for memory

A run now goes on after the kernel kills one of its processes. That was not enough for open branches: the binary is in huge pages, so the supervisor looked like the largest process, and forty commands of 8 MB ended the branch.

| the supervisor | resident |
| --- | ---: |
| as it was | 43 MB |
| after `MADV_NOHUGEPAGE` and `MADV_DONTNEED` | 21 to 25 MB, since a fault still maps a whole huge page |
| **with the mapping first cut into pieces of 1 MiB** | 7 to 8 MB |

Lowering its `oom_score_adj` would be exact, but commands inherit that, and it is what keeps the kernel from choosing the worker. So a crowd of processes that are each under 8 MB still gets the supervisor killed.

| option, of which only the last was built | verdict |
| --- | --- |
| lower the supervisor's score, and have each command raise its own | needs a writable `/proc`, through which a program could lower it |
| have the worker raise each command's score before it starts | a second program and a round trip for every command |
| raise the supervisor's score only while it forks | a fork at the limit is just when the kernel chooses |
| **start the supervisor again in the same sandbox** | costs nothing until it happens, and changes no guard. The branch keeps its files and loses its processes |

A supervisor that dies before it has started a command is not started again, so there is no loop.

## What it costs

Both builds ran at once on the same four cores, three times, counting all of their processes. Each total includes the 42 ms above, which is about 0.5%.

| | first version | finally |
| --- | --- | --- |
| `true` in a warm sandbox, about 2.5 ms | +3 to +5% | 0 to +1.5% |
| a command that makes a file in `/tmp`, about 3.4 ms | +15% in one profile | -3 to -6% |
| making and discarding a sandbox, about 15 ms | +15% in one profile | +2 to +5% |

- Making and removing two folders on ext4 cost 0.75 ms a sandbox, so they are used again. Not so if a descriptor may have been sent, which would lead into a later run's files.
- A change on the disk no longer renews the tmpfs, so a command that uses `/tmp` now costs no mount at all.
- A group's memory is read only after enough CPU to have filled it, and a group is removed without being listed. These two were not measured apart.
- What is left is about 0.3 ms for seven more mounts. Under cgroup v2 there are three.
