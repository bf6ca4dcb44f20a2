# An image lost its linked /home

- **Who found it.** A tester of ordinary use, a model that wrote none of the code.
- **How it showed.** Paths under /home were missing if it was a link.
- **Cause.** No link may be on the way to /home/agent while the root is built, so it was left out.
- **Fix.** A linked /home or /var becomes a folder with a link to each entry of its target.
- **Test.** [faults/use/image-loses-its-linked-home.sh](../../faults/images/image-loses-its-linked-home.sh).
