package api

// The kinds of Warning.
const (
	WarningDisk = "disk"
	WarningFile = "file"
)
