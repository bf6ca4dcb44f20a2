# A git export under `retain` wrote nothing

- **Who found it.** A tester of the operator's tools, a model that wrote none of the code.
- **How it showed.** Once the kept versions were all the queue's own, `export --git --squash` exited 0 with an empty repository.
- **Cause.** It took an empty log for "nothing new".
- **Fix.** If the log is empty and the version has files, it exports that version.
- **Test.** [faults/operator/export-under-retain-writes-nothing.sh](../../faults/imports/export-under-retain-writes-nothing.sh).
