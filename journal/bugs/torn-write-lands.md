# A torn `branch write` landed

- **Who found it.** The call's author had foreseen the tear. A tester, a model that wrote none of the code, showed that it lands.
- **How it showed.** A write of 100 MiB into a nearly full branch failed, and the next commit landed 50 MiB of it. So did a write that was killed.
  In Go, a source that broke off with an error that wraps `io.EOF` was taken to have ended, and the write succeeded.
- **Cause.** The file was written in place, since a temporary one could have landed.
- **Fix.** The content goes to a name that is always scratch, and is renamed. Only `io.EOF` itself ends the input.
- **Test.** The script of this name, and `TestAWriteReplacesTheFileThatItsPathLeadsTo`.
