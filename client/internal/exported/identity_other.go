//go:build !linux

package exported

import (
	"path/filepath"
	"time"
)

// identityOf goes by the folder's place, on systems that have no statx.
func identityOf(folder string) (string, error) {
	folder, err := filepath.Abs(folder)
	if err != nil {
		return "", err
	}
	return filepath.EvalSymlinks(folder)
}

func birthOf(string) time.Time { return time.Time{} }

// Mark does nothing here, so no copy is known for one.
func Mark(string, string, Header) {}

func markOf(string) *Header { return nil }
