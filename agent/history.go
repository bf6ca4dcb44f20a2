package agent

// History is what git shows inside a run. Its calls record no read, and leave out what the tenant may not read.
//
// The commits are those up to the version at which the attempt started. Version Uncommitted is the branch itself.
type History interface {
	// Trunk returns the version at which the attempt started. In a check, the next version is the run's own commit.
	Trunk() (version uint64, checking bool, err error)
	// InTrunk reports whether that version has a file or directory at a path.
	InTrunk(path string) (bool, error)
	// Log lists, newest first, at most limit commits up to version newest that changed a file at or under one
	// of the paths, or any file if there are none. It looks through a bounded number of versions, so the list
	// may be short: next is the version to continue from, and 0 at the end.
	Log(newest uint64, limit int, paths []string) (commits []Commit, next uint64, err error)
	// Changed lists the files that a version changed.
	Changed(version uint64) ([]string, error)
	// Sides returns one of those files before and after the change.
	Sides(version uint64, path string) (before, after Side, err error)
	// SetMessage gives the run its commit message, unless its caller gave one.
	SetMessage(message string) error
	// SetAuthor gives the run its author, as "Name <address>", or with "" takes that back.
	SetAuthor(author string) error
	// Unanswered says that a command could not tell what it would in a clone. A check then fails, however it exits.
	Unanswered(command string) error
}

// Uncommitted stands for the branch's own changes, which come after every version.
const Uncommitted = 1<<63 - 1

// MaxSideSize is the size above which a Side has no content.
const MaxSideSize = 8 << 20

// Commit is one step of the history.
type Commit struct {
	Version              uint64
	UnixNs               int64
	Run, Tenant, Message string
	// Author is "Name <address>", if the agent named one.
	Author string
}

// Side is a file or link on one side of a change.
type Side struct {
	Mode uint32 // zero if there is no file
	Size int64
	Data []byte
}

var _ History = (*Client)(nil)

// Trunk implements History.
func (c *Client) Trunk() (version uint64, checking bool, err error) {
	f, err := c.call(2, "trunk")
	if len(f) == 0 {
		return 0, false, err
	}
	return uint64(number(f[0])), number(f[1]) != 0, nil
}

// InTrunk implements History.
func (c *Client) InTrunk(path string) (bool, error) {
	f, err := c.call(1, "in_trunk", []byte(path))
	return len(f) > 0 && number(f[0]) != 0, err
}

// Log implements History.
func (c *Client) Log(newest uint64, limit int, paths []string) ([]Commit, uint64, error) {
	arguments := [][]byte{decimal(int64(newest)), decimal(int64(limit))}
	for _, path := range paths {
		arguments = append(arguments, []byte(path))
	}
	f, err := c.call(1, "log_authors", arguments...)
	if len(f) == 0 {
		return nil, 0, err
	}
	next := uint64(number(f[0]))
	var commits []Commit
	for f = f[1:]; len(f) >= 6; f = f[6:] {
		commits = append(commits, Commit{
			Version: uint64(number(f[0])), UnixNs: number(f[1]),
			Run: string(f[2]), Tenant: string(f[3]), Message: string(f[4]), Author: string(f[5]),
		})
	}
	return commits, next, nil
}

// Changed implements History.
func (c *Client) Changed(version uint64) ([]string, error) {
	return records(c, 1, func(f [][]byte) string { return string(f[0]) }, "changed", decimal(int64(version)))
}

// Sides implements History.
func (c *Client) Sides(version uint64, path string) (before, after Side, err error) {
	f, err := c.call(6, "sides", decimal(int64(version)), []byte(path))
	if len(f) == 0 {
		return before, after, err
	}
	return Side{uint32(number(f[0])), number(f[1]), f[2]}, Side{uint32(number(f[3])), number(f[4]), f[5]}, nil
}

// SetMessage implements History.
func (c *Client) SetMessage(message string) error { return c.do("describe", []byte(message)) }

// SetAuthor implements History.
func (c *Client) SetAuthor(author string) error { return c.do("author", []byte(author)) }

// Unanswered implements History.
func (c *Client) Unanswered(command string) error { return c.do("unanswered", []byte(command)) }
