# `retain` cut off a file that was being read

- **Who found it.** A tester of the core, a model that wrote none of the code.
- **How it showed.** Under retain, `cat` of a large file into a slow reader stopped partway once the file was replaced.
- **Cause.** A request for one file pinned nothing.
- **Fix.** Every export that takes more than one message pins its version, and so does `diff`.
- **Test.** [faults/core/retain-cuts-a-file-being-read.sh](../../faults/guarantees/retain-cuts-a-file-being-read.sh).
