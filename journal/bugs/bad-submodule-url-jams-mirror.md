# A bad URL in `.gitmodules` jammed a mirror

- **Found by.** A model that also wrote the fix, by reading.
- **How it showed.** A server that runs fsck refused the exported branch.
- **Cause.** Paths were checked, and the content that fsck looks at was not.
- **Fix.** git's own fsck judges an agent's `.gitmodules` and `.gitattributes`, and what it refuses is listed and skipped.
- **Test.** [faults/git/bad-submodule-url-jams-mirror.sh](../../faults/imports/bad-submodule-url-jams-mirror.sh), which fails without the fix.
