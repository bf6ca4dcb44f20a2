# A restore with the same keys misleads an import

- **Who found it.** A tester of the operator's tools, a model that wrote none of the code.
- **How it showed.** After a cluster was founded again with its old keys and restored, a pull request's import left out a deletion and brought back a deleted file.
- **Cause.** A cluster is named by its keys, and an origin with the cluster's own name was passed over. So an older commit became the base.
- **Fix.** A commit whose hash is not that of this cluster's version is compared with every origin, whatever its name.
- **Test.** `faults/operator/restore-with-the-same-keys-misleads-import.sh`.
