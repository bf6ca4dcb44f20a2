// Package gitformat reads and writes git's objects and its index, as gitformat-index(5) and gitformat-loose(5) have
// them. What it reads may come from an agent.
package gitformat

import (
	"bytes"
	"compress/zlib"
	"crypto/sha1"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"
)

// An ID names an object. The zero ID names none.
type ID [sha1.Size]byte

func (id ID) String() string { return hex.EncodeToString(id[:]) }

// ParseID reads an id that is written in full.
func ParseID(text string) (id ID, valid bool) {
	decoded, err := hex.DecodeString(text)
	if err != nil || len(decoded) != len(id) {
		return id, false
	}
	return ID(decoded), true
}

// The kinds of object.
const (
	KindBlob   = "blob"
	KindTree   = "tree"
	KindCommit = "commit"
	KindTag    = "tag"
)

// The modes of a tree's entries.
const (
	ModeTree       = 0o40000
	ModeFile       = 0o100644
	ModeExecutable = 0o100755
	ModeLink       = 0o120000
	ModeSubmodule  = 0o160000
)

// ErrMalformed marks bytes that git would not have written.
var ErrMalformed = errors.New("it is malformed")

// ErrTooLarge marks an object that passes its reader's limit.
var ErrTooLarge = errors.New("it is too large")

// ModeOf returns the mode that git gives a file or link.
func ModeOf(mode uint32) uint32 {
	switch {
	case mode&0o170000 == ModeLink:
		return ModeLink
	case mode&0o100 != 0:
		return ModeExecutable
	}
	return ModeFile
}

func header(kind string, size int64) []byte { return fmt.Appendf(nil, "%s %d\x00", kind, size) }

// Hash returns the id that git gives an object.
func Hash(kind string, content []byte) ID {
	id, _ := HashFrom(kind, int64(len(content)), bytes.NewReader(content)) // only reading can fail
	return id
}

// HashFrom is Hash for content that is too large to hold.
func HashFrom(kind string, size int64, content io.Reader) (ID, error) {
	hash := sha1.New()
	hash.Write(header(kind, size))
	_, err := io.Copy(hash, content)
	return ID(hash.Sum(nil)), err
}

func inflate(compressed io.Reader, limit int64) ([]byte, error) {
	reader, err := zlib.NewReader(compressed)
	if err != nil {
		return nil, err
	}
	data, err := io.ReadAll(io.LimitReader(reader, limit+1))
	if int64(len(data)) > limit {
		return nil, ErrTooLarge
	}
	return data, err
}

// ParseLoose reads the file of a loose object that has at most limit bytes.
func ParseLoose(file []byte, limit int64) (kind string, content []byte, err error) {
	whole, err := inflate(bytes.NewReader(file), limit)
	if err != nil {
		return "", nil, err
	}
	head, content, _ := bytes.Cut(whole, []byte{0})
	kind, size, _ := strings.Cut(string(head), " ")
	if size != strconv.Itoa(len(content)) {
		return "", nil, ErrMalformed
	}
	return kind, content, nil
}

// A Node is what a tree has under one name. The zero Node is nothing.
type Node struct {
	Mode uint32
	ID   ID
}

// IsTree reports whether the node is a directory.
func (n Node) IsTree() bool { return n.Mode == ModeTree }

// Split returns the node if it is not a directory, and its id if it is.
func (n Node) Split() (file Node, tree ID) {
	if n.IsTree() {
		return Node{}, n.ID
	}
	return n, ID{}
}

// A Tree is a directory.
type Tree map[string]Node

// Names returns the tree's names in the order of git's trees and index. A directory's ends in a slash.
func (t Tree) Names() []string {
	names := make([]string, 0, len(t))
	for name, node := range t {
		if node.IsTree() {
			name += "/"
		}
		names = append(names, name)
	}
	slices.Sort(names)
	return names
}

// Encode returns the tree's content.
func (t Tree) Encode() (content []byte) {
	for _, name := range t.Names() {
		name = strings.TrimSuffix(name, "/")
		node := t[name]
		content = strconv.AppendUint(content, uint64(node.Mode), 8)
		content = append(append(content, ' '), name...)
		content = append(append(content, 0), node.ID[:]...)
	}
	return content
}

// ParseTree reads a tree's content.
func ParseTree(content []byte) (Tree, error) {
	tree := Tree{}
	for len(content) > 0 {
		head, rest, _ := bytes.Cut(content, []byte{0})
		octal, name, _ := strings.Cut(string(head), " ")
		mode, err := strconv.ParseUint(octal, 8, 32)
		if err != nil || name == "" || strings.Contains(name, "/") || len(rest) < len(ID{}) {
			return nil, ErrMalformed
		}
		tree[name] = Node{uint32(mode), ID(rest)}
		content = rest[len(ID{}):]
	}
	return tree, nil
}

// A Commit is a commit's content.
type Commit struct {
	Tree    ID
	Parents []ID
	// Text is the other headers, an empty line and the message.
	Text string
}

// Encode returns the commit's content.
func (c Commit) Encode() []byte {
	content := fmt.Appendf(nil, "tree %s\n", c.Tree)
	for _, parent := range c.Parents {
		content = fmt.Appendf(content, "parent %s\n", parent)
	}
	return append(content, c.Text...)
}

// ParseCommit reads a commit's content.
func ParseCommit(content []byte) (Commit, error) {
	commit := Commit{Text: string(content)}
	for {
		line, rest, _ := strings.Cut(commit.Text, "\n")
		name, value, _ := strings.Cut(line, " ")
		id, valid := ParseID(value)
		switch {
		case valid && name == "tree":
			commit.Tree = id
		case valid && name == "parent":
			commit.Parents = append(commit.Parents, id)
		case commit.Tree == ID{}:
			return commit, ErrMalformed
		default:
			return commit, nil
		}
		commit.Text = rest
	}
}
