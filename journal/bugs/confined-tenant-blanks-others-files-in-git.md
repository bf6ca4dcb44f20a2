# A tenant blanked others' files in an export

- **Who found it.** A tester of tenants, a model that wrote none of the code.
- **How it showed.** It made the parent of its read prefix a submodule.
- **Cause.** Changing a note needed only the rights to see and to write its path.
- **Fix.** It needs the right to read it too, as for a file. Such a tenant's imports keep their notes private.
- **Test.** [faults/tenants/confined-tenant-blanks-others-files-in-git.sh](../../faults/git/confined-tenant-blanks-others-files-in-git.sh).
