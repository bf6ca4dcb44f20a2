# `make` commits a stale output

- **Found by.** A tester of branches, the mount, repairs and checks, a model that wrote none of the code, found it at 9887434.
- **How it showed.** It says that the output is up to date.
- **Cause.** A rewrite of the same size gets the next second, so quick rewrites put a file in the future.
- **Fix.** None yet: it is a [known issue](../README.md#known-issues).
- **Test.** [faults/branch/make-commits-stale-output.sh](../faults/branch/make-commits-stale-output.sh), which is expected to fail.

Two designs were worked through, and neither was built. A clock for the whole workspace would run ahead without bound beside any hot file. Holding each such commit until its second has come would limit that file to one commit a second.
