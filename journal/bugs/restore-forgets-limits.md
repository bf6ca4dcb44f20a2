# A restore forgot the limits on storage

**Who found it.** A tester of the operator's tools, a model that wrote none of the code.

**How it showed.** A restored cluster retained all versions, and a tenant that had been past `--max-bytes` had used nothing.

**Cause.** A backup held neither. A restore is the operator's work, which counts against nobody.

**Fix.** The manifest holds `keep_versions`, and a restore sets it last. A tenant's use is open: no call sets it, and `status` does not tell commits' bytes from those of output, which a backup leaves out. It needs a new record in the log.

**Test.** `faults/operator/restore-forgets-limits.sh`. Its case `bytes` is expected to fail.
