# A restore forgot the limits on storage

**Who found it.** A tester of the operator's tools, a model that wrote none of the code.

**How it showed.** A restored cluster retained all versions, and a tenant that had been past `--max-bytes` had used nothing.

**Cause.** A backup held neither. A restore is the operator's work, which counts against nobody.

**Fix.** The manifest holds `keep_versions`, and a restore sets it last. It also holds each tenant's `committed_bytes`, which `status` now tells from output, and a restore raises the count to that before any quota applies.

**Test.** `faults/operator/restore-forgets-limits.sh`, with its case `bytes`.
