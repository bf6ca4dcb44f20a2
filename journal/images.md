# Images

Every tool had to be installed on every worker, or in a folder that each had at the same path. Users already keep their toolchains as OCI images.
Only the chosen options were built, unless a figure is given.

## Where the bytes live

| option | verdict |
| --- | --- |
| each worker pulls from the registry | every worker needs the network and the credentials, and a tag can move or vanish |
| hidden files in the workspace | every listing, search, export and log would have to leave them out |
| context values, as the queue uses | hundreds of megabytes through the leader, and into the history that `log` reads |
| **the outputs of bookkeeping runs** | they are staged straight on the stores, which already heal, move and verify them |

Stores collect outputs at the horizon, so one needs a pin that can be taken away. The run that stores a part also puts a context key, and its id is chosen to fall on that key's shard.
A store can then tell by itself whether the part is wanted. Names are in the cluster's configuration, which workers have anyway, so a warm run asks nobody.

## Unpacking

go-containerregistry's `mutate.Extract` flattens an image from the top layer down. By our reading it then gives a hard link before its target in a lower layer, and treats a path through a linked folder as another path.
So workers apply layers in order. `os.Root` refuses absolute links, which every distribution has, so paths go through `openat2` with `RESOLVE_IN_ROOT`.

The first version called `syncfs` before it trusted an unpacked image. On a busy disk the end-to-end test then took 27 s, against 4 s without, and the call flushed every sandbox's temporary files too.
Now unpacking syncs nothing, and an image is trusted only if its disk is mounted as it was, or the last worker synced it as it stopped. [The boot alone was not enough](bugs/power-cut-empties-an-images-files.md).

A writable overlay would let `apt-get` work in a run, but is one more file system for each sandbox to make and renew. Instead the few variables that point tools at folders in the root are left out.

## What the library costs

It adds 2.7 MB to the binary. Bytes that initialisers allocate before each job starts:

| | before | with the library |
| --- | ---: | ---: |
| a scripted agent | 81 kB | 124 kB |
| `rg`, `grep`, `find` and the supervisor | 328 kB | 466 kB |

Of that, 42 kB was a faster gzip that we had imported ourselves, and is gone. 92 kB and 0.24 ms are the regular expressions of `go-digest`.
The stand-ins waited for those only because they imported `runtime/debug`, and now start before them. Other commands pay, and two expressions of our own were made lazy in exchange, the larger of which cost 0.28 ms.

Median CPU and page faults of 300 alternating starts on a busy machine. The second build also had a few minutes of other changes, and the first already started the stand-ins earlier.

| | without images | with them |
| --- | --- | --- |
| a scripted agent | 7.48 ms, 494 | 7.45 ms, 500 |
| the supervisor | 12.37 ms, 717 | 12.61 ms, 735 |
| `--version` | 15.63 ms, 1,240 | 15.81 ms, 1,256 |

## Real projects

One worker on four shared cores, with default limits and empty caches. Each installed its dependencies, built, passed its tests and committed. The image was Debian with a JDK, Maven, Rust and Python.

| project | tools | dependencies | time |
| --- | --- | --- | ---: |
| Prometheus's Go client: all built, four packages tested | the machine's | the module proxy | 42 s |
| find-my-way, for Node | the machine's | 771 packages from npm | 148 s |
| MarkupSafe, with its C extension | the image | in the image, with a virtual environment | 10 s |
| walkdir, for Rust | the image | Debian's crates, in the image | 6 s |
| Commons CLI, with a reduced POM | the image | 163 files from a mirror on loopback, through the proxy | 26 s |

Adding that image of 1.3 GB took 20 s and stored 475 MiB. The first run took 5.3 s, and the second 22 ms. `true` used a median of 1.64 to 1.77 ms with it and 1.70 to 1.87 ms without, in three series of 100.
Under `retain 5` the image still unpacked six minutes later. Removing it then took the store from 486 to 11 MB.

Two other Node projects did not pass. One has a dependency on a git host that could not be reached, and one test of the other expects the wording of another version of Node.
