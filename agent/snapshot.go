package agent

// A Snapshotter can save its branch, so that other runs can start from there. Package snapshot is the usual way to.
type Snapshotter interface {
	// SaveSnapshot stores the branch's effects and reads, and returns the snapshot's id. scratch is a tar archive of
	// folders outside the workspace, named from the root, or nil. keep has workspace paths whose ignored files to save.
	SaveSnapshot(scratch []byte, keep []string) (id string, err error)
	// SavedScratch returns the archive of the snapshot that the branch started from, if it has one.
	SavedScratch() ([]byte, error)
}

var _ Snapshotter = (*Client)(nil)

// SaveSnapshot implements Snapshotter.
func (c *Client) SaveSnapshot(scratch []byte, keep []string) (string, error) {
	arguments := [][]byte{scratch}
	for _, path := range keep {
		arguments = append(arguments, []byte(path))
	}
	f, err := c.call(1, "snapshot", arguments...)
	if len(f) == 0 {
		return "", err
	}
	return string(f[0]), nil
}

// SavedScratch implements Snapshotter.
func (c *Client) SavedScratch() ([]byte, error) {
	f, err := c.call(1, "saved_scratch")
	if len(f) == 0 {
		return nil, err
	}
	return f[0], nil
}
