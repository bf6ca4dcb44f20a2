package limits

// PartialPrefix begins the name of a file in the root in which `branch write` gathers its content. Any tenant may have one, and none lands.
const PartialPrefix = ".branchyard-partial-"
