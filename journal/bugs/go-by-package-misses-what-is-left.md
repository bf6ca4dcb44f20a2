# A Go check by package missed what a test or a script had left

- **Who found it.** A tester, a model that wrote none of the code, by comparing warm and cold verdicts for about 60 changes.
- **How it showed.** Bad changes landed, and good ones were refused:
  - A failed test's files were dropped, though a script goes on after `go test ./... || true`, and may read them.
  - A folder's mode, in the workspace or of `$HOME`, and System V objects did not reach the tests that came next.
  - A script's `taskset`, `nice` and open descriptors did not reach its tests.
  - `go test ./a -v ./b` also tested `b`, and `go vet ./a -tags x` passed. Go takes such words in another way.
- **Cause.** Only names, processes and the branch's writes counted as left behind, and only after a pass. Flags were moved ahead of the packages without a look at their order.
- **Fix.** All of these now make Go run as it was written. So do hard links, which the mount keeps along with folders' modes.
  A check that is only go commands still takes a failure as final, since nothing can follow it.
- **What held.** Embedded files, `godebug`, `go.work`, `replace`, `vendor`, early exits, `go run` in a test, secrets, kills, batches, the summed memory limit, and a rival's commit to the data of a repeated pass.
- **A wrong guess.** One rival's commit did not make the check run again. That test used `grep -r`, which is a search, and its hits had not changed. With a hit, it ran again.
- **Three more, fixed later.**
  - A POSIX message queue cannot be listed without its file system. A check's sandbox now has that at `/dev/mqueue`.
  - A test's changes to `/cache/go-mod` were passed over with Go's other folders. The worker now looks at what the test's overlay holds there.
  - A script that derived `GOROOT` from the path of `go` found a link to Branchyard's binary. The stand-in is now a script among links to Go's own files, and there is none for a `go` that is a wrapper.
    Mounting it over the real `go` would be exact, but costs every sandbox a mount, and Go finds its root by its own path.
- **Test.** The script of this name.
