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
| pip's downloads | the URL, under HTTP's rules. Index pages are asked for again, and files are checked against the index's hash | at first. Now [only by their hashes](#pips-downloads) |
| pip's wheels | the source's URL, also for `file:///workspace/…` (`_get_cache_path_parts`) | no |
| ccache, direct mode | the headers that were read, but not those that were missing (its manual calls this "a catch") | no |
| ccache, preprocessor mode | the preprocessed text, the options and the compiler's content, but no file that the assembler includes | no |
| npm, cargo | they are in `$HOME`, and never followed `XDG_CACHE_HOME` | no, as before. npm's also holds what `npx` installs |
| uv, Yarn, Poetry, Bazel and the rest | not examined, or by path | no |

A check's `/cache` is its own, so there `XDG_CACHE_HOME` still leads to it.

**A wrong guess** was that pip's and ccache's whole caches are keyed by content. On 0.5, a run that rewrote a source archive and installed it with `--find-links` got another run's wheel, and one that added a header earlier on the include path got the old object.

Wheels that pip builds are built again by each run.

**ccache** first got `/cache` as its remote storage, in preprocessor mode. That was a second wrong guess: [an object from a dry run's `.include` landed](bugs/ccache-misses-an-assemblers-include.md). It has no setting that leaves out assembly, so it is the run's own, and C builds start cold unless their user shares it.

**An image's variables** were written for a container, where `/cache` is nobody else's. Paths there are moved to the run's own caches. Its links are left: they are not in any default place, since `$HOME` is the sandbox's.

What the second of two runs did, against mock registries on its loopback:

| | 0.5 | now |
| --- | --- | --- |
| Go: packages compiled, of 68; modules fetched, of 1 | 0; 0 | 0; 0 |
| pip 23.0: files fetched, of 1 | 0 | 0 |
| cargo: crates fetched, of 1 | 1 | 1 |
| npm: files fetched, of 1 | 1 | 1 |
| ccache 4.7 | a direct hit | not shared |

## Pip's downloads

Pip keys its cache by URL, so [a dry run's file landed](bugs/unchecked-download-crosses-runs.md) where no hash covered it. Where one did, the later run failed on the mismatch. For a while pip was then cold unless asked, which cost every run all its downloads.

| option | |
| --- | --- |
| a folder of the run's own, `/run/pip`, with links to shared `http` folders | built first. It keeps built wheels apart, but is still keyed by URL. It cost four system calls for new scratch space and two for each command, and is gone |
| share only entries that some index once vouched for | a later run that names the URL with no hash still gets the old file |
| hand out entries as stale, so that pip asks with their `ETag` | a server need not send one, and nginx makes its own from a time and a size |
| a shared folder for `--find-links` | it adds candidates that this run's index does not have |
| the worker's proxy | it cannot see into TLS, and pip takes the hash off a URL before it sends it |
| a stand-in for `pip` | `python -m pip` and every virtual environment evade it |
| **wrap pip's downloader, from a `sitecustomize` on the sandbox's `PYTHONPATH`** | chosen. It is the only place that has both the link's hash and the download |

Only the first and the last were built. The rest fell on reading pip 23.0 and 25.2.

**The rule.** A file is shared under its hash. A run takes it only for a link with that hash, and hashes its own copy first. So nothing in the folder can change what is installed: a wrong, cut or missing file costs one download, which replaces it. Index pages and built wheels are never there.

**What it rests on.** `Downloader` and `BatchDownloader` are not pip's public interface. They are wrapped only if they have the known parameters, and any other pip is cold.
Three runs against a mock registry, the third with new content under the same URL, fetched 1, 0 and 1 files and each installed the right one. That held for pip 22.0, 23.0, 23.2, 24.2 and 25.2, on Python 3.7 to 3.13, with and without separate metadata. Pip 18 on Python 3.6 fetched every time.

**What a tester found.** A link in place of the shared folder led a later run's downloads wherever it pointed, and one to `/dev/zero` in place of a file was read as the file. Neither is followed now.
A project's own `sitecustomize` could not import the client, since the folder was off the path meanwhile. Now only that one name is hidden. And any program with "pip" in an argument, or on Python 3.7 to 3.9, got the import hook. Now it takes the whole word.

**What it costs.** Every Python compiles one short module as it starts, which then runs the `sitecustomize` that it hides. `python3 -c pass` took 22.8, 21.6 and 20.0 ms of CPU with it, and 20.5, 20.6 and 18.0 without, in turn on a busy machine.
Cold as well are `python -I`, a `PYTHONPATH` without the sandbox's folder, a `sitecustomize` earlier on it, and a hash given only by `--hash`.

## A power cut

| option | |
| --- | --- |
| sync a trim's copy | covers nothing that a run wrote |
| sync after each run | a `syncfs` took 2 s on a busy machine, and a live run's files are still exposed |
| drop the caches at every start | a crash or an upgrade of the worker would make every tenant cold |
| drop them after each boot | a disk that fails and is mounted again loses writes too |
| **keep them if the mount is the same, or the last worker synced as it stopped** | chosen. A run pays nothing |

The file that vouches for them must be there, so a full disk or a lost file errs toward a cold start. So does the first start after 0.5, and a crash of a worker whose container is then made anew. A worker with nothing in its caches does not sync.
