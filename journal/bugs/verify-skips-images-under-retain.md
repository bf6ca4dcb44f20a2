# `verify` skipped images under `retain`

- **Who found it.** A tester of the stores, a model that wrote none of the code.
- **How it showed.** With retain set, verify says ok and exits 0 although the only copy of an image's layer is damaged.
- **Cause.** An image's part is the output of a run, and the audit skipped every run that ended at or before its base.
- **Fix.** A store reads the body of every receipt that it must keep, and reports damage even where the replay does not reach. That also covers snapshots at the horizon and at the head.
- **Test.** [faults/store/verify-skips-images-under-retain.sh](../../faults/storage/verify-skips-images-under-retain.sh).
