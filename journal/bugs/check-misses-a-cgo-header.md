# A check passed on a broken cgo header

- **Found by.** A tester of the build caches, a model that wrote none of the code. Their journal had named the risk.
- **How it showed.** With default settings, `go build ./...` passed as a required check on a header that did not compile.
- **Cause.** Go's cache knows only the files in a package's folder. C and assembly can include any other.
- **Fix.** A check passes on no compiled package that has C or assembly in it, unless it is of the standard library or a downloaded module.
  Packages that import it stay cached while it compiles to the same bytes.
- **Cost.** `go build ./...` of this project, vendored, compiles 14 of 571 packages in each check, among them a large C library. That took 21 to 26 s in three checks,
  against 5 to 6 s for a second build in the same check and 97 s cold, on four cores of a busy machine. Exempting `vendor` would win most of that back, but its files can change.
  A check with no C or assembly in the workspace pays nothing. Next to try: keep such a package while the files that its compiler read are unchanged.
- **Other options,** judged on paper. A new `CGO_CPPFLAGS` for each check would compile `net` and SQLite every time, change the binaries, and miss assembly.
  Starting cold when a changed file goes unread would miss a header that another package does read.
- **What is left.** A downloaded module that is pointed at the workspace's headers, and takes only macros from them.
  Agents were [kept apart later](../go-cache-program.md).
- **Test.** [faults/branch/check-misses-a-cgo-header.sh](../../faults/checks/check-misses-a-cgo-header.sh), which fails at 6771f1d.
