# A trim kept half a Go module for good

- **Found by.** A tester of the build caches, a model that wrote none of the code.
- **How it showed.** With `--cache 20MiB`, a trim came during `go mod download`. Every later build on that worker failed with "cannot find module providing package".
- **Cause.** A module is writable while it is unpacked, so a large one was divided into its files. A small one could be linked during a pause of the unpacking,
  without Go's note that it is unfinished, which lies in another folder.
- **Fix.** Go's module cache is always divided into modules, and never further. A module stays only if Go has made it read-only.
- **The whole kind.** Any other folder of over half the limit was divided too, and kept 3 of 6 installed packages. Only Go's and `ccache`'s are now.
  The price is that another tool's folder goes whole once it passes three quarters of the limit. A cold build recovers, and a broken install does not.
  With `-modcacherw`, a trim drops every module.
- **Tests.** `TestATrimKeepsOnlyWholeGoModules` and `TestATrimDividesOnlyWhatSurvivesHoles`, which fail at 6771f1d.
