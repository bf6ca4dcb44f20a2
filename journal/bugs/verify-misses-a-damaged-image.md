# `verify` missed a damaged image

- **Who found it.** A tester of the operator's tools, a model that wrote none of the code.
- **How it showed.** Under retain, verify says ok though an image is damaged on every replica and no run can use it.
- **Cause.** An image's part is the output of a run, and the audit skipped every run that ended at or before its base.
- **Fix.** A store reads the body of every receipt that it must keep, and reports damage even where the replay does not reach. That also covers snapshots at the horizon and at the head.
- **Test.** [faults/operator/verify-misses-a-damaged-image.sh](../../faults/images/verify-misses-a-damaged-image.sh).
