# The proxy dropped an image's Java options

- **Who found it.** A tester of what the code assumes of formats and libraries, a model that wrote none of the code.
- **How it showed.** With any allowed host, runs lacked the image's `JAVA_TOOL_OPTIONS`.
- **Cause.** The proxy's variables replaced the image's, though some are lists.
- **Fix.** The proxy's settings follow the image's in `JAVA_TOOL_OPTIONS` and `NO_PROXY`. So an allowed host in an image's `NO_PROXY` is now out of reach. An image's `ASAN_OPTIONS` replaced the sandbox's, and is joined too.
- **Test.** [faults/contracts/proxy-drops-an-images-java-options.sh](../../faults/images/proxy-drops-an-images-java-options.sh).
