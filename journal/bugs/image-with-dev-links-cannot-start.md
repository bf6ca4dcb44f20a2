# An image with links in /dev could not start

- **Who found it.** A model that was fixing [the linked /home](image-loses-its-linked-home.md), by reading.
- **How it showed.** It was accepted, and its runs ended `cannot_start`.
- **Cause.** /dev is the sandbox's own, but also above its own links, so the image's entries were put there first.
- **Fix.** Nothing of an image is put in a folder of the sandbox's own.
- **Test.** [faults/use/image-with-dev-links-cannot-start.sh](../../faults/images/image-with-dev-links-cannot-start.sh).
