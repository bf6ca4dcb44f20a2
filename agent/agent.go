// Package agent lets a program that runs under Branchyard make typed calls on its branch.
//
//	branch, err := agent.Connect()
//	if err != nil { ... }
//	err = branch.Append("NEWS", []byte("Fixed the parser.\n"))
//
// A typed call says exactly what it depends on, so it merges where a rewrite of the file would conflict.
// The calls and the files in /workspace are one branch, and see each other's changes. Everything lands
// together if the program exits 0, and otherwise nothing does.
//
// The package imports only the standard library. docs/agents.md says what each call conflicts with.
//
// # The protocol
//
// Connect to the Unix stream socket at $BRANCHYARD_SOCKET, send a frame, and read one back. A frame is a list of byte
// strings: a line with their lengths in decimal, separated by spaces, and then the strings with nothing between them. A
// request is the call's name and its arguments. A reply is "ok" and the result, or an errno's name and a message. Numbers
// are decimal text.
//
//	request:  4 4\nreadNEWS
//	reply:    2 5\nokhello
//
// Bytes that are not a frame get EINVAL, and the connection is closed. ESTALE means that the attempt is over.
//
// To give up a call, close its connection. A message whose reply is never read goes back to its mailbox. If a later one has
// been received by then, or nobody read the reply that told of a restart, the agent is run again. For messages that happens
// five times at most, and then the run aborts with the reason "limit".
//
//	CALL            ARGUMENTS              RESULT
//	read            path                   content, or a link's target
//	read_many       path...                for each: 1 or 0 for found, content
//	stat            path                   mode, size, time in nanoseconds
//	list            directory              for each, sorted: name, 1 for a directory or 0
//	write, edit     path, content
//	remove          path
//	rename          from, to
//	append          path, bytes
//	append_lines    path, bytes
//	line            path, number from 0    the line, or nothing
//	set_line        path, number, text
//	entry           path, key              the value, or nothing
//	set_entry       path, key, value
//	counter_add     key, amount
//	counter_get     key                    the value
//	context_get     key                    the value, or nothing
//	context_put     key, value
//	context_delete  key
//	context_list    prefix                 for each, sorted: key, value
//	send            mailbox, message
//	receive         mailbox                the oldest message, or nothing
//	receive_wait    mailbox, milliseconds  the same
//	messages        mailbox                each message
//
// [Query] describes the call "search".
//
// # Refreshing and submitting on the socket
//
// "refresh" returns nothing if nothing changed. Otherwise it returns a serial number, the text that the command prints, and
// then for each name: path, version, run, diff, 1 if a change was dropped or 0, and that change's diff. Pass the serial to
// "acknowledge". Until then the result is repeated, and an agent that exits is run again. A hook uses
// "acknowledge_on_exit", which counts once its process has exited 0. Before Linux 6.15 it counts however that ends.
// "last_refresh" is the call behind `refresh --last`.
//
// Four calls stand for exiting 0. If the run commits, the sandbox is ended, and nothing that the agent does after the call
// lands. Other programs' calls on the branch wait for the answer. If a check must run, all but the last end the agent
// first, and only a repair command repairs.
//
//   - "submit" follows "expect_repair". After a conflict it returns, for each stale path: path, version, run and diff.
//   - "submit_or_restart" returns one field after a conflict, and gives the agent a fresh branch, from the run's snapshot
//     if it has one.
//   - "submit_or_refresh" refreshes after a conflict.
//   - "submit_or_mend" puts five fields before those of a refresh: a failed check's report, name, command, exit code and
//     output. They are empty after a conflict.
//
// # Snapshots on the socket
//
// "snapshot" takes a tar archive of the folders outside the workspace, named from /, and then any workspace paths to keep.
// The archive may be empty. It returns the id. Call "pause_others" before you pack. It pauses every process but the one
// that connected, through the next call if that is "snapshot", and until it if it is any other, such as "resume_others".
// "saved_scratch" returns the archive that the run started with, with the times that its files now have.
//
// # The history on the socket
//
// These are the calls of [History]. Version 9223372036854775807 stands for the branch's own changes.
//
//   - "log" takes the newest version, a limit and up to 64 paths. It returns the version to continue from (0 at the end),
//     and then for each commit: version, time in nanoseconds, run, tenant, message. A page may be empty. "log_authors" adds
//     each commit's author after its message.
//   - "trunk" returns the version at which the attempt started, and 1 in a check.
//   - "in_trunk" takes a path, and returns 1 if that version has a file or directory there.
//   - "changed" takes a version, and returns the paths of the files that it changed.
//   - "sides" takes a version and a path. It returns mode, size and content before, and then after. Mode 0 means no file.
//   - "describe" takes the run's message, and "author" its author as "Name <address>", or nothing.
//   - "unanswered" takes a command's name. In a check, it makes the check fail.
package agent

// The environment of every attempt.
const (
	SocketVariable   = "BRANCHYARD_SOCKET"   // the path of the branch's socket
	RunVariable      = "BRANCHYARD_RUN"      // the run's id
	TenantVariable   = "BRANCHYARD_TENANT"   // the run's tenant
	AttemptVariable  = "BRANCHYARD_ATTEMPT"  // counts from 1
	SnapshotVariable = "BRANCHYARD_SNAPSHOT" // the snapshot that the branch started from, if any
)

// Calls are the typed calls on a branch.
//
// Paths are relative to the workspace, "" is its root, and links are not followed. A call on a missing
// path fails with an error that matches fs.ErrNotExist, and the absence is validated like any other read.
type Calls interface {
	// ReadFile returns a file's content, or a link's target. The caller must not modify it.
	ReadFile(path string) ([]byte, error)
	// ReadFiles reads many files in one round trip. A missing file is not an error.
	ReadFiles(paths []string) ([]File, error)
	// Stat describes a file, link or directory.
	Stat(path string) (Info, error)
	// List returns a directory's entries, sorted by name.
	List(dir string) ([]DirEntry, error)
	// WriteFile replaces or creates a file, and the directories above it. It never merges. It does not keep data.
	WriteFile(path string, data []byte) error
	// Remove removes a file or link.
	Remove(path string) error
	// Rename moves a file, link or directory, creating the directories above its new place.
	Rename(from, to string) error

	// Append adds bytes at the end of a file, creating it if need be.
	Append(path string, data []byte) error
	// Line returns one line, counted from 0, without its "\n". It is a step towards SetLine:
	// the read is excused only if this branch then edits the file and the edit merges.
	Line(path string, number int) (text string, found bool, err error)
	// SetLine replaces one line with text and "\n". It fails with EINVAL if there is no such line.
	SetLine(path string, number int, text string) error
	// Entry returns the value of one key in a file of key=value lines. A missing file has no entries.
	// It is a step towards SetEntry, as Line is towards SetLine.
	Entry(path, key string) (value string, found bool, err error)
	// SetEntry inserts or replaces the line key=value, keeping the keys sorted. It creates a missing file.
	SetEntry(path, key, value string) error
	// EditFile rewrites a file, and merges the difference under the file's rule.
	EditFile(path string, data []byte) error

	// CounterAdd adds to a counter without reading it.
	CounterAdd(key string, amount int64) error
	// CounterGet returns a counter in decimal. Every counter starts at 0, and none overflows.
	// (Importing math/big would add a third to the start-up of every scripted agent.)
	CounterGet(key string) (string, error)

	// ContextGet reads one key of the context store.
	ContextGet(key string) (value []byte, found bool, err error)
	// ContextPut sets a key without reading it.
	ContextPut(key string, value []byte) error
	// ContextDelete removes a key without reading it.
	ContextDelete(key string) error
	// ContextList returns every key with the prefix, sorted, and its value.
	ContextList(prefix string) ([]Pair, error)

	// Send adds a message to a mailbox when the run commits.
	Send(mailbox string, message []byte) error
	// Receive takes the oldest message. It leaves the mailbox when the run commits.
	Receive(mailbox string) (message []byte, found bool, err error)
	// Messages lists a mailbox, oldest first, and takes nothing.
	Messages(mailbox string) ([][]byte, error)
}

// A Repairer can fix its work after a conflict instead of starting again.
type Repairer interface {
	// ExpectRepair says that the agent will call Submit. Call it first: an attempt that can no longer
	// commit is otherwise stopped early and run again.
	ExpectRepair() error
	// Submit declares the work done, as exiting 0 does, and waits for the verdict. It returns nothing if
	// the run has ended, and the agent should then exit. Otherwise the branch has moved to a newer version
	// and lost its writes to the stale paths. The agent reads those again, redoes them and submits again.
	Submit() ([]Stale, error)
	// SubmitOrRestart is Submit for an agent that keeps its work in its own memory. After a conflict it
	// reports true, and the branch is then a fresh one at a newer version.
	SubmitOrRestart() (restarted bool, err error)
}

// File is one result of ReadFiles.
type File struct {
	Found bool
	Data  []byte
}

// The types of entry, as in the mode of stat(2).
const (
	ModeType = 0o170000
	ModeFile = 0o100000
	ModeLink = 0o120000
	ModeDir  = 0o040000
)

// Info describes a file, link or directory.
type Info struct {
	Mode    uint32 // type and permission bits, as in stat(2)
	Size    int64
	MtimeNs int64
}

// IsDir reports whether it is a directory.
func (i Info) IsDir() bool { return i.Mode&ModeType == ModeDir }

// DirEntry is one name in a directory.
type DirEntry struct {
	Name string
	Dir  bool
}

// Pair is one key of the context store.
type Pair struct {
	Key   string
	Value []byte
}

// Stale is something that the agent read and that another run has since changed.
type Stale struct {
	// A file's path, a listed directory's path with a final "/", or a key with its kind, such as "context:visits".
	Path    string
	Version uint64 // the commit that changed it
	Run     string // the run that made that commit
	Diff    string // for a text file, a unified diff from what the agent saw to what is there now
	// Dropped says that the branch had changed it too, and that its change has been dropped. OwnDiff is that change,
	// unless it was not text. Only the calls of a Refresher tell of these.
	Dropped bool
	OwnDiff string
}
