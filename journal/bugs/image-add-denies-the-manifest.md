# `image add` denied a manifest that was there

- **Who found it.** A tester of ordinary use, a model that wrote none of the code.
- **How it showed.** An archive from a pipe, or unpacked to a folder, was refused for having no manifest.json.
- **Cause.** The source was opened several times, and a folder is read only in OCI's format.
- **Fix.** A pipe is first copied to a temporary file. A folder in Docker's older format, and a manifest.json that is not valid, are refused as such.
- **Test.** [faults/use/image-add-denies-the-manifest.sh](../../faults/images/image-add-denies-the-manifest.sh).
