//go:build !linux

package exported

import "path/filepath"

// identityOf goes by the folder's place, on systems that have no statx.
func identityOf(folder string) (string, error) {
	folder, err := filepath.Abs(folder)
	if err != nil {
		return "", err
	}
	return filepath.EvalSymlinks(folder)
}
