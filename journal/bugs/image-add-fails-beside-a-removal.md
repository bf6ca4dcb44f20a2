# `image add` failed beside a removal

**Who found it.** A tester of the operator's tools, a model that wrote none of the code.

**How it showed.** It failed at its end with "the cluster has no image part" when another image with the same layer was removed meanwhile.

**Cause.** A part that is there is not stored again, and it went with the last image that named it.

**Fix.** The command stores what is missing and asks again, up to five times.

**Test.** `faults/operator/image-add-fails-beside-a-removal.sh`.
