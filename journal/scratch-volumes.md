# A hard limit on temporary files

When `/tmp` and `$HOME` [moved to the disk](an-ordinary-container.md), their limit came to be enforced by searching for files.
A run could overshoot between two searches, and could [hide files](bugs/nameless-files-fill-the-disk.md) from all of them.

## Options

Only the last was built. A worker is root under the systemd unit, in Docker and in Kubernetes. Under `up` or `serve` it may be any user.

| option | root | another user | against it |
| --- | --- | --- | --- |
| project quotas on the worker's disk | only on a prepared disk | no | a container's volume or an `emptyDir` rarely has them |
| project quotas in one image for the worker | yes | no | needs quota formats that kernels leave out, as that of our tests does |
| a tmpfs with swap | yes | no | swap is a setting of the whole machine, and usually off under Kubernetes |
| serving the folders through FUSE | yes | yes | every small file costs several round trips, and the workspace's mount shows what that does to tools |
| **an ext4 image for each sandbox, on a loop device** | yes | no | the cost of making one |

A worker that is not root keeps the folders in its tmpfs, as in 0.3. That limit is hard too, but only half of the run's memory.
FUSE is the one way to give such a worker both. A second file system to maintain was judged too much for that case.

## Making it cheap

- The worker writes the file system itself: about ten blocks, in 0.3 ms. It needs no `mkfs.ext4`, and a test has `e2fsck` judge the result.
  The first version kept the size exact by reserving blocks for root. The kernel took that, and `e2fsck` did not.
- A volume passes from a sandbox that ends to the next that is made, so only a worker's peak pays for new ones.
- While a sandbox has a volume, the worker keeps no mount of it. An unmount takes 5 ms, and a killed worker would have made one after another before it let go of its ports.
- The image has no name and the mount is attached only in the sandbox. So a killed worker leaves no file, mount or attached device.

## What is still measured

Images are sparse, since 1,024 sandboxes cannot each reserve 8 GiB. So a tenant's share of the disk is still checked four times a second.
That is now two system calls for each live run, whose answers include nameless files and those that are not yet written back.
With many sleeping runs those calls were 11% of a worker's CPU. So a volume that was last found empty is counted only every 10 s, unless the disk is low or losing room.

If the disk fills all the same, writing back fails, and the program may later read zeros without an error. ext4 counts such failures.
The worker reads that count at each check and at the end of a command, and [before a commit or a snapshot](bugs/lost-scratch-write-lands.md), and kills the run.

`/cache` is still a plain folder, since it must survive a crash. Deleted files there are bounded as before.

## The default

The default was 16 GiB, also for a tenant that was confined to 64 MiB of memory. It is now twice the tenant's memory.
`go vet ./...` on Prometheus 3.5, vendored and with a cold cache, held at most 1.7 GiB in `/tmp`, sampled every 2 s. It used 730 s of CPU, and lost no process to the default 4 GiB of memory.

## What it costs

These are the package's benchmarks on eight quiet cores: the median of three runs of each build, in turn.

| wall time | folders | volumes |
| --- | ---: | ---: |
| `true` in a warm sandbox | 1.57 ms | 1.55 ms |
| a command that makes a file in `/tmp` | 2.57 ms | 2.21 ms |
| replacing a sandbox | 9.6 ms | 10.7 ms |
| one more sandbox than the worker has had | 7.3 ms | 14.7 ms |

A sandbox that may have sent a descriptor cannot pass its volume on, so replacing it also costs a new one.
Starting 200 sleeping runs on a new worker took 2.0 s, against 1.5 s. Copying Go's source tree into a volume took 0.75 to 0.83 s of CPU, against 0.64 to 0.67 s on the disk itself.
Writing 500 MB took no more. Each of these is from one or two runs.
A worker that was killed with those 200 runs was gone in 48 ms, and its volumes in 191 ms.
Writing the two folders into the image, in place of `mkdir`, then took 5 to 20% off the CPU of the table's last row, on busy cores.

## When a run is killed for space

- One tenant's runs may fill two thirds of the disk's room with scratch files. Past that, the largest is killed.
- If they use up four fifths of the room in `/cache`, the one that [holds the most](bugs/innocent-run-killed-for-space.md) is killed.
- To find who keeps deleted files in `/cache`, sandboxes are then paused for a moment. A cache that no run is using is trimmed instead.
- After `/cache` is trimmed, live runs keep the old one. Such a run is killed if that passes both four times the limit and 16 GiB, or passes the limit on a disk with under 2 GiB free.
