# A shallow merge took too old a base

- **Who found it.** A tester of the clients, a model that wrote none of the code.
- **How it showed.** From a clone of depth 2 of a host's test merge, an import left out a commit's deletion, or brought back a deleted file.
- **Cause.** Shallowness was asked about only if there was no base at all. One parent led to a base, while the other was cut off above a better one.
- **Fix.** The import is refused if any commit above its bases, or between several bases, lacks a parent that is not under them. A note from a shallow clone now says that it is cut short, and a clone that lacks such a note's commits is refused even if it finds no base.
- **Test.** "shallow clones" in `TestImportsProveWhatTheyLand`.
