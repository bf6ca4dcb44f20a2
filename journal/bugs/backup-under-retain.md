# Backups and exports failed under `retain`

- **Found by.** A tester of the stores, a model that wrote none of the code, found it at 9887434.
- **How it showed.** They failed whenever they outlasted the versions kept.
- **Cause.** Only live runs held the horizon.
- **Fix.** Gateways pin the versions of exports, listings and `verify`, and their heartbeats carry the oldest.
- **Test.** [faults/store/backup-under-retain.sh](../../faults/backups/backup-under-retain.sh), which fails at 9887434.
