# A trim kept half a Go module for good

- **Found by.** A tester of the build caches, a model that wrote none of the code.
- **How it showed.** With `--cache 20MiB`, a trim came during `go mod download`. Every later build on that worker failed with "cannot find module providing package".
- **Cause.** A module is writable while it is unpacked, so a large one was divided into its files. A small one could be linked during a pause of the unpacking,
  without Go's note that it is unfinished, which lies in another folder.
- **Fix.** Go's module cache is always divided into modules, and never further. A module stays only if Go has made it read-only.
- **What is left.** Another tool's folder that takes over half of the limit is still divided, and may not survive that.
  Dropping it whole would make a full `ccache` cold. With `-modcacherw`, a trim drops every module.
- **Test.** `TestATrimKeepsOnlyWholeGoModules`, which fails at 6771f1d.
