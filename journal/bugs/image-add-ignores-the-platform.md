# `image add` ignored `--platform`

- **Who found it.** A tester of what the code assumes of formats and libraries, a model that wrote none of the code.
- **How it showed.** It stored another architecture's image, and the tenant's runs ended `cannot_start`.
- **Cause.** An archive's manifest.json names only the saving machine's image, and nothing compared architectures.
- **Fix.** An image from any source must have the architecture asked for. If that of manifest.json does not, index.json is searched. An operator whose machine differs from the workers must now give `--platform` for archives too.
- **Test.** [faults/contracts/image-add-ignores-the-platform.sh](../../faults/images/image-add-ignores-the-platform.sh).
