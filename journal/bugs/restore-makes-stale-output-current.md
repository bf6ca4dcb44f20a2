# A restore made a stale output current

- **Who found it.** A tester of features used together, a model that wrote none of the code.
- **How it showed.** All restored files had one time.
- **Cause.** The import carried no order. A backup also had only whole seconds, and no versions.
- **Fix.** A backup has each file's version and exact time, in a further tar header of 1 KiB before compression. A restore ranks them, at 16 bytes a file, and the gateway times the files by rank. An older backup is ranked by its seconds.
- **Test.** [faults/crossings/restore-makes-stale-output-current.sh](../../faults/times/restore-makes-stale-output-current.sh).
