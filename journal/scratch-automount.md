# A volume only at the first use

This was removed, since it [made `bind` fail](bugs/bind-fails-with-eintr.md). Release 0.4 has it, and [another design](cold-workers.md) followed.

With [a volume for every sandbox](scratch-volumes.md), pools grew slowly. On 12 machines with 8 workers each, at 42 runs a second a worker, a pool took 40 s to reach 220 sandboxes, and runs waited 2.5 s at the median.
Every creator waited for one mutex around the loop device. Finding a device, mounting it and reading `/proc/meminfo` each take longer the more devices a machine has.

## Options

Only the last was built.

| option | against it |
| --- | --- |
| one volume for each tenant, with a run's limit measured inside | that limit is no longer hard, and a run can take the room of its tenant's others. With 40 tenants it saves only four fifths of the volumes |
| start in memory, and run again on a volume if that fills | an agent's minutes are paid twice |
| autofs | kernels leave it out, as that of our tests does. It would also mount when Python or git looks in `$HOME` for settings |
| a sandbox's root on FUSE, to stop the walk at `tmp` | each sandbox would have to mount all of its root again |
| have seccomp hold every call that creates a file | a filter lasts for good, so each creation would cost a round trip, and could fail with `EINTR` |
| **an empty FUSE folder that answers `ESTALE`** | three kinds of call pass it by |

## How it works

A sandbox starts with a FUSE file system on `/tmp` and `$HOME`, in which every name is missing. At any other request the worker mounts a volume in its place, and answers `ESTALE`.
The kernel then walks the path again, as it does for NFS. `chdir`, `opendir` and `stat` are such requests, so no program keeps the empty folder or sees its identity.

A program that creates a file holds the folder's lock while it waits, and mounting on a folder takes that lock. So the volume is mounted beneath, and the FUSE mount is moved away.
That needs Linux 6.5. On an older kernel each sandbox gets its volume at the start.

`O_PATH` and `inotify_add_watch` take hold of a folder without asking FUSE, and `bind` does not try again. The seccomp filter holds these, and `openat2`, until there is a volume.
The worker does not look at their paths, since any link may lead to `/tmp`. So `cp a b` in the workspace gets a volume that it does not need. A held call can also fail with `EINTR`, if a handler lacks `SA_RESTART`.
Python, Node, `sed -i`, `grep -r`, `tar`, `find` and `git commit` got none. `git status` and `go version` did.

Init no longer looks at the folders after a command, since that would be a use. The worker does, if there is a volume.

Loop devices are now attached in parallel. The kernel offers all callers the same free one, so a loser tries one of the next 64 at random.

## What it gains

A campaign of sleeping runs was started on four new workers, on three cores of a busy machine. Each cell is one run: the time until all slept, and the workers' CPU for each.

| runs | no volumes (3cc08e0) | a volume each | at the first use |
| --- | ---: | ---: | ---: |
| 300 | 2.2 s, 6.3 ms | 4.7 s, 10.5 ms | 1.7 s, 4.5 ms; 2.1 s, 4.6 ms |
| 300 that each write a temporary file | | 2.2 s, 8.6 ms | 2.6 s, 9.9 ms |
| 2,000 | 17.2 s, 6.9 ms | | 22.7 s, 6.4 ms |
| 2,000, on eight quiet cores | 4.4 s, 4.6 ms; 5.0 s, 5.4 ms | 5.9 s, 8.1 ms | 4.6 s, 4.4 ms; 4.4 s, 4.4 ms |
| 2,000 that each write one, on those cores | | | 6.7 s, 9.9 ms |

The automount takes about 60 KB of the kernel's memory for each sandbox. This machine already had 2,700 loop devices, which flatters every run that needs volumes.
Other changes since 3cc08e0 also lowered a worker's CPU. The parallel attachment was not measured by itself.

Agents that all write temporary files still need a device each. They pay for it when they first write, and no longer hold up the start of others.
