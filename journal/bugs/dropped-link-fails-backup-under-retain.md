# A dropped link failed a backup under `retain`

- **Who found it.** A tester of the operator's tools, a model that wrote none of the code.
- **How it showed.** Under retain, a backup whose own link drops for 20 s fails because its version is gone, though it is promised a minute to resume.
- **Cause.** A gateway let go of a pin 10 s after its stream broke.
- **Fix.** A backup's hold, and the pin of an export that was cut off, last a minute. Giving every pin that minute would have delayed `retain` after each import and `verify`.
- **Test.** [faults/operator/dropped-link-fails-backup-under-retain.sh](../../faults/backups/dropped-link-fails-backup-under-retain.sh).
