# A long import failed under `retain`

- **Who found it.** A tester of imports and exports, a model that wrote none of the code.
- **How it showed.** Under retain on a busy cluster, an import that takes over about 15 s fails with 'older than the history', though nobody touches its files.
- **Cause.** Nothing held the version that the import was compared with.
- **Fix.** The client holds it from the moment that it picks it, and the gateway while it receives the import.
- **Test.** [faults/bridge/long-import-fails-under-retain.sh](../../faults/imports/long-import-fails-under-retain.sh).
