# A request of 31 KB took 1.8 GB

- **Found by.** A tester of tenants' guards and bad input, a model that wrote none of the code, found it at 9887434.
- **How it showed.** It had 16 million empty elements.
- **Cause.** Only bytes were bounded.
- **Fix.** Fields and elements are counted before decoding, in JSON too.
- **Test.** [faults/tenants/small-request-eats-the-gateway.sh](../../faults/tenants/small-request-eats-the-gateway.sh), which fails at 9887434.

A tenant still has no budget for all of its requests together.
