# Two archives with one URL counted as one

**Who found it.** A tester of the operator's tools, a model that wrote none of the code.

**How it showed.** A cluster was archived to one bucket name on two S3 servers. When one archiver stopped, `status` showed no lag, and `retain` freed what that archive lacked. `--forget` of an unknown URL exited 0.

**Cause.** The cluster knew an archive by its URL, less the options.

**Fix.** An archive keeps a random id, and is known as `URL#ID`. Adding the endpoint would not have told two machines' `file:///backup` apart. Each note now costs one listing of the bucket. `--forget` reads the id, or takes the whole name, and fails for one that is unknown. A copy of an archive has the same id, so it needs another URL.

**Test.** `internal/cli/archive/name_test.go`.
