# A check's file in an import skipped LFS

- **Who found it.** A tester of the clients, a model that wrote none of the code.
- **How it showed.** A picture that a check drew during an import was exported raw.
- **Cause.** Every file of an import's version counted as a blob from git.
- **Fix.** If a check may run, the note lists a fingerprint of each file that was sent, up to 65,536. Any other is converted as an agent's is. Such an import reads its blobs twice.
- **Test.** "what a check writes and sees" in `TestImportsProveWhatTheyLand`.
