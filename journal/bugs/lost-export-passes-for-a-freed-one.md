# An export of lost commits passed for one of a freed version

- **Who found it.** The model that wrote the mirror, by reading.
- **How it showed.** A cluster was restored under its own keys, and `retain` freed a version whose number an earlier export had. Importing that export brought none of its changes.
- **Cause.** With no commit to compare, an export was trusted by its cluster's name, which both histories share.
- **Fix.** Such a cluster's exports name their history, and only those are trusted unseen.
- **Test.** "a restore under the same name" in [e2e/mirror_test.go](../../e2e/mirror_test.go).
