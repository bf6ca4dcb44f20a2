# A download that no checksum covers passes between runs

**How it showed.** A dry run fetches a Go module's version, or a URL with pip. The registry then has other content under that name. The next run lands the dry run's. So does 0.5.
With a checksum, in `go.sum`, a checksum database or pip's index, that run fails loudly instead.

**Cause.** Both caches are keyed by name. Go trusts a version never to change, and pip trusts the server's `max-age`.

| option | why not |
| --- | --- |
| make both the run's own | every run fetches everything |
| do so only for tenants with no hosts, or by the command's variables | a script can set `GOPROXY` itself, and a tenant with hosts can still use its own files |
| check in Go's cache program | `go mod download` need not start it, and it cannot change `GOMODCACHE` |
| link modules into a cache of the run's own, by the hashes in `go.sum` | `go mod verify` refuses a linked folder. Linking only the archives has every run unpack them all |
| a stand-in for `go`, which gives unchecked commands a cache of their own | any other `go` earlier on `PATH` evades it, and `which go` no longer leads to `GOROOT` |
| the run's own cache by default, and a stand-in that shares it for checked commands | always right for Go, and the best found. It is cold for whoever evades the stand-in, or builds with no `go.sum` and no checksum database |
| the run's own cache, with the shared downloads as a `GOPROXY=file://` source | a proxy answers by version too, and a script that sets `GOPROXY` is cold |
| drop unchecked modules when a run ends | a run that overlaps it has used them by then |
| have Go's cache program link the downloads | Go starts it only on loading a package whose files are 2 s old, so a run that has just edited fetches first |
| **the run's own cache, into which the worker links what `go.sum` names when a program looks that file up** | chosen. It works for any `go`, and a run that looks up no `go.sum` pays nothing |

Only the last was built. The cache program copies new downloads to the shared folder as it ends, named by their lines of `go.sum`. So two contents of one version no longer fail each other either.
A version's `.info` goes with its archive, since a build would otherwise ask the registry for each. Its time and origin are the only things there that no checksum covers.

Pip names its files by a hash of the URL, and only its command line says whether there is a checksum. So its cache is the run's own, and runs share [files named by their hashes](../what-runs-share.md#pips-downloads).

**What got colder.** Pip fetches a file that has no hash in every run. Go still fetches 0 of 1, but each run unpacks what it builds with.
Listing the dependencies of golang/tools, with 28 MB of modules, took 2.2 to 2.7 CPU seconds in four runs, against 2.2 to 2.4 with 0.5. That is one series on a busy machine.
`go list` does not wait for the cache program, so it took three runs to share all six modules. A build does wait.
A run that only downloads, or has Go before 1.24, starts no cache program and so shares nothing. Toolchains, and `go run` of a version, are in no `go.sum`.

**Tests.** `faults/sandbox/unchecked-download-crosses-runs.sh` and `downloads-stay-warm.sh`.
