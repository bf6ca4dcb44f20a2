# A dotted key took a worker's memory

- **Found by.** A tester of merging and undoing, a model that wrote none of the code, found it at 9887434.
- **How it showed.** 48 KB took 1.1 GB.
- **Cause.** A name was made of each of its beginnings.
- **Fix.** A key of over 512 bytes is not understood.
- **Test.** [faults/rules/toml-key-exhausts-worker.sh](../../faults/merging/toml-key-exhausts-worker.sh), which fails at 9887434.
