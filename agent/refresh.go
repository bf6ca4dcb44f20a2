package agent

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"unicode"
	"unicode/utf8"
)

// A Refresher can follow other runs' commits while it works, and so seldom has to do anything twice.
type Refresher interface {
	// Refresh moves the branch to the head, and returns the change to everything that the agent had read. That counts
	// as reading it again. The branch keeps its writes, but for those that are marked Dropped, which count as one abort.
	// Call it first, and then between turns: an agent that has called it is not stopped early.
	Refresh() ([]Stale, error)
	// SubmitOrRefresh declares the work done, as exiting 0 does, and waits for the verdict. It returns nothing if the
	// run has ended, and the agent should then exit. Otherwise the commit was turned back, and this was a Refresh.
	SubmitOrRefresh() ([]Stale, error)
}

// A Delivery is the result of a refresh that has yet to count as read. Until its serial is acknowledged, it comes again
// with the next refresh, and the branch does not commit.
type Delivery struct {
	Stale  []Stale
	Serial uint64
}

// A Deliverer is a Refresher for a program that passes results on, and so may fail after it has had one.
type Deliverer interface {
	DeliverRefresh() (Delivery, error)
	DeliverSubmitOrRefresh() (Delivery, error)
	// Acknowledge says that a delivery has reached the agent.
	Acknowledge(serial uint64) error
}

// Receive makes one of a Deliverer's calls, and acknowledges the result.
func Receive(from Deliverer, call func() (Delivery, error)) ([]Stale, error) {
	delivery, err := call()
	if len(delivery.Stale) > 0 {
		_ = from.Acknowledge(delivery.Serial) // at worst it comes again
	}
	return delivery.Stale, err
}

var (
	_ Refresher = (*Client)(nil)
	_ Deliverer = (*Client)(nil)
)

// Refresh implements Refresher.
func (c *Client) Refresh() ([]Stale, error) { return Receive(c, c.DeliverRefresh) }

// SubmitOrRefresh implements Refresher.
func (c *Client) SubmitOrRefresh() ([]Stale, error) { return Receive(c, c.DeliverSubmitOrRefresh) }

// DeliverRefresh implements Deliverer.
func (c *Client) DeliverRefresh() (Delivery, error) { return c.delivered("refresh") }

// DeliverSubmitOrRefresh implements Deliverer.
func (c *Client) DeliverSubmitOrRefresh() (Delivery, error) { return c.delivered("submit_or_refresh") }

// Acknowledge implements Deliverer.
func (c *Client) Acknowledge(serial uint64) error { return c.do("acknowledge", decimal(int64(serial))) }

// AcknowledgeOnExit is Acknowledge for a process whose output counts only if it then exits 0.
func (c *Client) AcknowledgeOnExit(serial uint64) error {
	return c.do("acknowledge_on_exit", decimal(int64(serial)))
}

// LastRefresh returns again the last result of Refresh or SubmitOrRefresh that was not empty.
func (c *Client) LastRefresh() ([]Stale, error) {
	delivery, err := c.LastDelivery()
	return delivery.Stale, err
}

// LastDelivery is LastRefresh, with the serial.
func (c *Client) LastDelivery() (Delivery, error) { return c.delivered("last_refresh") }

// delivered makes a call whose result is a serial, a summary, and then six fields for each stale name.
func (c *Client) delivered(verb string) (Delivery, error) {
	result, err := c.call(deliveryHeader, verb)
	return parseDelivery(result), err
}

const deliveryHeader = 2

func parseDelivery(result [][]byte) (delivery Delivery) {
	const width = 6
	if len(result) < deliveryHeader {
		return delivery
	}
	delivery.Serial = uint64(number(result[0]))
	for f := result[deliveryHeader:]; len(f) >= width; f = f[width:] {
		item := parseStale(f)
		item.Dropped, item.OwnDiff = number(f[4]) == 1, string(f[5])
		delivery.Stale = append(delivery.Stale, item)
	}
	return delivery
}

// SummarySize is a size for Summarize that suits a model: about 2,000 tokens.
const SummarySize = 8000

// Summarize returns the result of a refresh as text. It names every path, and fits as many diffs into size bytes as it
// can: first those of dropped edits, which no list of names crowds out, and then the shortest. With size 0 it leaves nothing out.
func Summarize(stale []Stale, size int) string {
	shown := make([]bool, len(stale))
	order := make([]int, len(stale))
	const heading = "# These changed too. `branchyard refresh --last PATH...` prints their diffs.\n"
	room, roomForDropped := size-len(heading), size
	for i, item := range stale {
		order[i] = i
		room -= len(item.brief())
	}
	rank := func(s Stale) int {
		if s.Dropped {
			return 0
		}
		return 1
	}
	slices.SortStableFunc(order, func(i, j int) int {
		a, b := stale[i], stale[j]
		return cmp.Or(rank(a)-rank(b), len(a.Diff)+len(a.OwnDiff)-len(b.Diff)-len(b.OwnDiff))
	})
	for _, i := range order {
		length := len(stale[i].whole())
		if more := length - len(stale[i].brief()); size == 0 || more <= room || stale[i].Dropped && length <= roomForDropped {
			shown[i] = true
			room, roomForDropped = room-more, roomForDropped-length
		}
	}
	var whole, brief strings.Builder
	for i, item := range stale {
		if shown[i] {
			whole.WriteString(item.whole())
		} else {
			brief.WriteString(item.brief())
		}
	}
	if brief.Len() == 0 {
		return whole.String()
	}
	return whole.String() + heading + brief.String()
}

// Heading returns a line that names the change, with its version and run if they are known.
func (s Stale) Heading() string {
	text := "# " + QuoteName(s.Path) + " was changed"
	if s.Version > 0 {
		text += fmt.Sprint(" at version ", s.Version)
	}
	if s.Run != "" {
		text += " by run " + QuoteName(s.Run)
	}
	return text + "\n"
}

func (s Stale) whole() string {
	text := s.Heading() + s.Diff
	switch {
	case s.Dropped && s.OwnDiff == "":
		text += "# Your change to " + QuoteName(s.Path) + " was dropped. Make it again if it is still needed.\n"
	case s.Dropped:
		text += "# Your change to " + QuoteName(s.Path) + " was dropped. Make it again if it is still needed. It was:\n"
	}
	return text + s.OwnDiff
}

// HolderNote begins each line of a Stale's Diff that tells of a program which still has the old file. No summary leaves one out.
const HolderNote = "# a program that "

// brief is one line, with the numbers of lines added and removed, and then any HolderNote.
func (s Stale) brief() string {
	text := "# " + QuoteName(s.Path)
	if _, hunks, found := strings.Cut(s.Diff, "\n@@"); found {
		text += fmt.Sprintf(" +%d -%d", strings.Count(hunks, "\n+"), strings.Count(hunks, "\n-"))
	}
	if s.Dropped {
		text += " (your change to it was dropped)"
	}
	text += "\n"
	for line := range strings.Lines(s.Diff) {
		if strings.HasPrefix(line, HolderNote) {
			text += line
		}
	}
	return text
}

// QuoteName returns a name as one line of text. It is quoted as in Go only if it needs that, or starts with a quote.
func QuoteName(name string) string {
	if !utf8.ValidString(name) || strings.HasPrefix(name, `"`) || strings.ContainsFunc(name, unicode.IsControl) {
		return strconv.Quote(name)
	}
	return name
}
