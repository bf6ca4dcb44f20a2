package api

// ReleaseHeader tells a gateway the release of the Go client that calls it.
const ReleaseHeader = "Branchyard-Release"
