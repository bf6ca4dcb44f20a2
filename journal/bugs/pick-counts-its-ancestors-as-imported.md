# A pick counted its ancestors as imported

- **Who found it.** A tester of the clients, a model that wrote none of the code.
- **How it showed.** It was read, and then seen in a test. After `import --base HEAD^`, a later import left out the commit under that base.
- **Cause.** The note vouched for the whole revision, and exports took it as a parent.
- **Fix.** If the workspace provably lacks the base's changes, the note needs that base, as one needs a reverted import. Where that is in doubt, `--base` is still the caller's word.
- **Test.** "a pick" in `TestImportsProveWhatTheyLand`.
