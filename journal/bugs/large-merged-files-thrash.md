# Large merged files were fetched again and again

- **Found by.** A tester of the stores, a model that wrote none of the code, found it at 9887434.
- **How it showed.** Reading 120 MB moved 19 GB.
- **Cause.** Each read fetched the whole file, and the cache held two.
- **Fix.** A file that has left the cache is read by pages.
- **Test.** [faults/store/large-merged-files-thrash.sh](../../faults/storage/large-merged-files-thrash.sh), which fails at 9887434.

Reading all large files by pages would have lost the fetching of splices alone. A store's own cache has the same flaw from about 64 MiB, by the tester's reading.
