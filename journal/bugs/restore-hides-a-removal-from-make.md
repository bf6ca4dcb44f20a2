# A restore hid a removal from `make`

- **Who found it.** The author of folders' dates, by reading. A tester, a model that wrote none of the code, showed it.
- **How it showed.** With `list: gen`, a commit removed one of the generated files in `gen`. After a restore, `make` kept the list.
- **Cause.** A folder is dated by its removed names too, and a backup has none.
- **Fix.** A backup [says of each output](../folders-and-make.md#beside-git) whether its folder had changed since.
- **Test.** The script of this name.
