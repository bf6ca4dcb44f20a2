# A download that no checksum covers passes between runs

**How it shows.** A dry run fetches a Go module's version, or a URL with pip. The registry then has other content under that name. The next run lands the dry run's. So does 0.5.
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

These were judged by reading, and none was built. Pip names its files by a hash of the URL, so the worker cannot tell which have a checksum.

**Test.** `faults/sandbox/unchecked-download-crosses-runs.sh`, which is expected to fail.
