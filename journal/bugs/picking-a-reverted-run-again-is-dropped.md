# A pick of a reverted run is dropped (open)

- **Found by.** A tester of the fixes to imports, a model that wrote none of the code.
- **How it shows.** The import exits 0 with no files, and a mirror then takes the pick off the host.
- **Cause (read).** The pick has the export's trailers and tree, and is taken for it.
- **Test.** `faults/imports/picking-a-reverted-run-again-is-dropped.sh`, which is expected to fail.
