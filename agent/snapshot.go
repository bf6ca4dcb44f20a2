package agent

import (
	"io"
	"strconv"
)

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

// WhileOthersPause calls save while the sandbox's other processes stand still, so that what it packs and the snapshot that it
// takes are of one moment. save may make one call, on the Snapshotter that it is given. The client's other calls wait.
func (c *Client) WhileOthersPause(save func(Snapshotter) (id string, err error)) (string, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	held := &Client{socket: c.socket, reader: c.reader, writer: c.writer}
	if err := held.do("pause_others"); err != nil {
		return "", err
	}
	defer func() { _ = held.do("resume_others") }() // the end of the connection does that too
	return save(held)
}

// SavedScratch implements Snapshotter.
func (c *Client) SavedScratch() ([]byte, error) {
	f, err := c.call(1, "saved_scratch")
	if len(f) == 0 {
		return nil, err
	}
	return f[0], nil
}

// OpenScratch returns the archive of the folders that this sandbox is to begin with. It is fetched a piece at a time.
func (c *Client) OpenScratch() io.Reader { return &scratchReader{client: c} }

type scratchReader struct {
	client  *Client
	fetched int64
	unread  []byte
}

func (r *scratchReader) Read(p []byte) (int, error) {
	if len(r.unread) == 0 {
		f, err := r.client.call(1, "scratch_piece", strconv.AppendInt(nil, r.fetched, 10))
		if err != nil {
			return 0, err
		} else if len(f) == 0 || len(f[0]) == 0 {
			return 0, io.EOF
		}
		r.unread, r.fetched = f[0], r.fetched+int64(len(f[0]))
	}
	count := copy(p, r.unread)
	r.unread = r.unread[count:]
	return count, nil
}
