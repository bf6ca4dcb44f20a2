//go:build !linux

package disk

import "github.com/cockroachdb/pebble/v2/vfs"

// ReadCached reads nothing here.
func ReadCached(vfs.File, []byte, int64) bool { return false }

// Uncache does nothing here.
func Uncache(vfs.File) error { return nil }
