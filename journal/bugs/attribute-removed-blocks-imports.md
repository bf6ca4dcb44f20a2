# Dropping an attribute blocked imports

- **Found by.** A tester of git imports, exports and the shim, a model that wrote none of the code, found it at 9887434.
- **How it showed.** Exporting and rebasing did not help.
- **Cause.** The import cleaned by today's attributes, and the export had by those of its day.
- **Fix.** A file that is unchanged since the base export is that export's blob.
- **Test.** [faults/git/attribute-removed-blocks-imports.sh](../../faults/imports/attribute-removed-blocks-imports.sh), which fails at 9887434.
