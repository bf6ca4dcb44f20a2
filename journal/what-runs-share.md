# What runs share in `/cache`

## The problem

`XDG_CACHE_HOME` was `/cache`, so every tool's caches were shared by a tenant's agents. Every run has its project at `/workspace`, so whatever a tool names by path was one thing for all of them. With Bazel 9.0 and with Poetry 2.5, a dry run's output landed in another run's commit, with no conflict.
Nothing synced `/cache` either. After a power cut its files had names and no content, and an empty script exits 0.

The rules now: a default leads to `/cache` only for a cache that is keyed by content, and a cache that may have lost a write is not used.

## Which caches

A list of tools to keep out would always lack one. So everything is the run's own, and `cacheenv.go` lists what is shared.

| cache | its key | shared |
| --- | --- | --- |
| Go's builds | hashes of the inputs, [where they cover all](go-cache-program.md) | as before |
| Go's modules | a version, checked against `go.sum` | [only by their lines of `go.sum`](bugs/unchecked-download-crosses-runs.md) |
| pip's downloads | the URL, under HTTP's rules. Index pages are asked for again, and files are checked against the index's hash | at first. Now [only if asked](bugs/unchecked-download-crosses-runs.md) |
| pip's wheels | the source's URL, also for `file:///workspace/…` (`_get_cache_path_parts`) | no |
| ccache, direct mode | the headers that were read, but not those that were missing (its manual calls this "a catch") | no |
| ccache, preprocessor mode | the preprocessed text, the options and the compiler's content, but no file that the assembler includes | no |
| npm, cargo | they are in `$HOME`, and never followed `XDG_CACHE_HOME` | no, as before. npm's also holds what `npx` installs |
| uv, Yarn, Poetry, Bazel and the rest | not examined, or by path | no |

A check's `/cache` is its own, so there `XDG_CACHE_HOME` still leads to it.

**A wrong guess** was that pip's and ccache's whole caches are keyed by content. On 0.5, a run that rewrote a source archive and installed it with `--find-links` got another run's wheel, and one that added a header earlier on the include path got the old object.

**Pip has one setting for both of its caches.** A read-only folder of links does not do, since pip turns off a cache that it cannot write. A link from `/cache/pip/wheels` to the run's own space would share again once a run removed it. So `/run/pip` is the run's own, and links out to the downloads. They are made again before each command, since `pip cache purge` may remove them. It costs four system calls for new scratch space, and two after each command. Wheels that pip builds are in memory, and are built again by each run.

**ccache** first got `/cache` as its remote storage, in preprocessor mode. That was a second wrong guess: [an object from a dry run's `.include` landed](bugs/ccache-misses-an-assemblers-include.md). It has no setting that leaves out assembly, so it is the run's own, and C builds start cold unless their user shares it.

**An image's variables** were written for a container, where `/cache` is nobody else's. Paths there are moved to the run's own caches. Its links are left: they are not in any default place, since `$HOME` is the sandbox's.

What the second of two runs did, against mock registries on its loopback:

| | 0.5 | now |
| --- | --- | --- |
| Go: packages compiled, of 68; modules fetched, of 1 | 0; 0 | 0; 0 |
| pip 23.0 and 26.2: files fetched, of 1 | 0 | 0 |
| cargo: crates fetched, of 1 | 1 | 1 |
| npm: files fetched, of 1 | 1 | 1 |
| ccache 4.7 | a direct hit | not shared |

## A power cut

| option | |
| --- | --- |
| sync a trim's copy | covers nothing that a run wrote |
| sync after each run | a `syncfs` took 2 s on a busy machine, and a live run's files are still exposed |
| drop the caches at every start | a crash or an upgrade of the worker would make every tenant cold |
| drop them after each boot | a disk that fails and is mounted again loses writes too |
| **keep them if the mount is the same, or the last worker synced as it stopped** | chosen. A run pays nothing |

The file that vouches for them must be there, so a full disk or a lost file errs toward a cold start. So does the first start after 0.5, and a crash of a worker whose container is then made anew. A worker with nothing in its caches does not sync.
