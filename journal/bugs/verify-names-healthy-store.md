# `verify` named a healthy store

- **Found by.** A tester of backups, upgrades and membership, a model that wrote none of the code, found it at 9887434.
- **How it showed.** Another had one flipped byte.
- **Cause.** The base came from the first replica, damaged or not.
- **Fix.** It comes from one without damage.
- **Test.** [faults/operator/verify-names-healthy-store.sh](../../faults/operations/verify-names-healthy-store.sh), which fails at 9887434.
