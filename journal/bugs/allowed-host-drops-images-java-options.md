# An allowed host dropped an image's Java options

- **Who found it.** A tester of ordinary use, a model that wrote none of the code.
- **How it showed.** Allowing a host replaced the image's `JAVA_TOOL_OPTIONS`.
- **Cause.** That of [proxy-drops-an-images-java-options](proxy-drops-an-images-java-options.md).
- **Fix.** The same.
- **Test.** [faults/use/allowed-host-drops-images-java-options.sh](../../faults/images/allowed-host-drops-images-java-options.sh).
