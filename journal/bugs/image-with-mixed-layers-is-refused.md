# An image with mixed layers was refused

- **Who found it.** A tester of what the code assumes of formats and libraries, a model that wrote none of the code.
- **How it showed.** A plain first layer under a compressed one gave "unexpected EOF". A tester of ordinary use found it too.
- **Cause.** go-containerregistry judges all of an archive's layers by the first.
- **Fix.** Each layer is decompressed by its own first bytes.
- **Test.** [faults/contracts/image-with-mixed-layers-is-refused.sh](../../faults/images/image-with-mixed-layers-is-refused.sh).
