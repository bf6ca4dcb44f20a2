package e2e

import (
	_ "embed"
	"encoding/json"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/branchyard/branchyard/api"
)

var (
	heldStories = flag.Uint64("held-stories", 120, "how many stories TestHeldFilesThroughMoves plays")
	heldSeed    = flag.Uint64("held-seed", 1, "the first one's seed")
)

//go:embed testdata/holder.py
var holderProgram string

const (
	freeRecord, myRecord, ownRecord = "-------\n", "mine   \n", "own    \n"
	oldFileNote                     = "before it changed has"
)

// A heldStory crosses a way of holding a file with a kind of move and a rival's change. holder.py reads it.
type heldStory struct {
	Folder, Path, Gate string
	Way, Twist         string
	// Followed gives the file a second holder, which reads.
	Log, OwnEdit, Followed bool
	Branch, Move, Rival    string
	After, Ending          string
	// Warm makes the file large enough for a sandbox to keep its inode, and has earlier runs read it.
	Warm bool
}

var rivalChanges = map[string]string{
	"rewrite":       `sed -i '0,/^-/s/^-.*/rival  /' $f`,
	"shorten":       `printf 'rival  \n-------\n' >$f`,
	"lengthen":      `{ echo 'rival  '; cat $f $f; } >/tmp/f; cp /tmp/f $f`,
	"append":        `echo 'rival  ' >>$f`,
	"chmod":         `chmod o-r $f`,
	"remove":        `rm $f`,
	"remove-folder": `rm -r ${f%/*}`,
	"make-folder":   `rm $f; mkdir $f; touch $f/inner`,
	"elsewhere":     `:`,
}

func drawHeldStory(seed uint64) heldStory {
	random := rand.New(rand.NewPCG(seed, 0))
	pick := func(words string) string { all := strings.Fields(words); return all[random.IntN(len(all))] }
	s := heldStory{
		Folder: fmt.Sprint("story", seed), Gate: newGate().script(),
		Way:   pick("read read write update append append append-read map-shared map-private flock record-lock exec directory watch"),
		Twist: pick("none none none linked renamed unlinked inherited passed"),
		Log:   random.IntN(2) == 0, OwnEdit: random.IntN(3) == 0, Followed: random.IntN(5) == 0,
		Branch: pick("plain plain open snapshot"), Move: pick("refresh refresh submit repair restart"),
		Rival: pick("rewrite rewrite shorten lengthen append append append chmod remove remove-folder make-folder elsewhere"),
		After: pick("use use use use idle chmod"), Ending: pick("exit refresh"),
	}
	s.Warm = random.IntN(6) == 0
	if s.Branch == "open" && s.Move != "refresh" {
		s.Move = "commit"
	}
	hasDescriptor := !s.holds("map-shared map-private exec watch")
	passesOn := s.Twist == "inherited" || s.Twist == "passed"
	if passesOn && (!hasDescriptor || s.holds("flock record-lock")) || !passesOn && s.holds("directory watch") {
		s.Twist = "none"
	}
	if s.After == "chmod" && (!hasDescriptor || s.holds("directory")) {
		s.After = "use"
	}
	if s.holds("exec") && s.Rival == "rewrite" { // a program has no free record, so that would change nothing
		s.Rival = "lengthen"
	}
	s.OwnEdit = s.OwnEdit && !s.holds("exec")
	s.Path = s.Folder + "/in/" + map[bool]string{true: "log", false: "data"}[s.Log]
	return s
}

func (s heldStory) holds(ways string) bool { return slices.Contains(strings.Fields(ways), s.Way) }

// A heldOutcome is what can be seen once a story's run has ended.
type heldOutcome struct {
	receipt *api.Receipt
	// heard is all that its programs and its caller were told.
	heard string
	// rivals is the file as the rival left it, and landed as it is now.
	rivals, landed result
	// The agent's last pass says whether it read bytes that the path no longer had, whether it wrote, and whether
	// another program could take its lock.
	UsedOld, Wrote, Refused, SplitLock bool
}

func (s heldStory) play(c *cluster) (o heldOutcome) {
	first := "{ echo 'first  '; yes -- ------- | head -1500; } >$f"
	if s.Way == "exec" {
		first = "cp /bin/cat $f"
	} else if s.Warm {
		first = strings.Replace(first, "1500", "150000", 1)
	}
	c.sh(fmt.Sprintf("f=%s; mkdir -p ${f%%/*}; printf first >%s/round; %s", s.Path, s.Folder, first))
	for i := 0; s.Warm && i < 3; i++ {
		c.sh("cksum " + s.Path)
	}
	agent := []string{"--", "python3", "-Ic", holderProgram, string(succeeds(json.Marshal(s))(c.t))}
	id, flags := s.Folder, []string{"run", "--detach", "--id", s.Folder}
	var open openBranch
	inOpen := make(chan result, 1)
	switch s.Branch {
	case "open":
		open = c.open()
		id = open.id
		go func() { inOpen <- c.try(append([]string{"branch", "exec", id}, agent...)...) }()
	case "snapshot":
		parent := c.open()
		flags = append(flags, "--from", strings.TrimSpace(c.ok("branch", "snapshot", parent.id)))
		c.ok("branch", "close", parent.id)
		fallthrough
	default:
		c.ok(append(flags, agent...)...)
	}
	gate := gate(strings.Fields(s.Gate)[1])
	gate.await(c.t)
	c.sh(fmt.Sprintf("f=%s; printf second >%s/round; %s", s.Path, s.Folder, rivalChanges[s.Rival]))
	o.rivals = c.try("cat", s.Path)
	if s.Move == "commit" {
		o.heard = c.exits(6, "branch", "commit", id).stdout
	}
	gate.open(c.t)
	if s.Branch == "open" {
		o.heard += open.commitOnItsWord(<-inOpen)
	}
	o.receipt, o.landed = c.receipt(id), c.try("cat", s.Path)
	logs := c.try("logs", id)
	o.heard += logs.stdout + logs.stderr
	_ = json.Unmarshal([]byte(c.try("cat", s.Folder+"/out").stdout), &o) // a branch that restarted has none
	return o
}

// commitOnItsWord commits after a command, whatever it is told meanwhile, and returns that.
func (b openBranch) commitOnItsWord(command result) (heard string) {
	if command.code != 0 {
		b.t.Errorf("the command gave %+v", command)
	}
	for range 4 {
		commit := b.try("branch", "commit", b.id)
		if heard += commit.stdout + commit.stderr; commit.code != 6 {
			return heard
		}
		heard += b.refresh()
	}
	b.ok("branch", "close", b.id)
	return heard
}

// judge returns what is wrong with an outcome, or "".
func (s heldStory) judge(o heldOutcome) string {
	told := strings.Contains(o.heard, oldFileNote)
	// The agent gave the file up, or another name of it has its own copy, if no rival has touched it.
	gaveUp := s.Twist == "unlinked" || s.Twist == "renamed" && s.Rival == "elsewhere"
	rest := strings.TrimSuffix(o.landed.stdout, myRecord)
	rest = strings.Replace(strings.TrimSuffix(rest, ownRecord), myRecord, freeRecord, 1)
	if len(rest) < len(o.rivals.stdout) && strings.HasSuffix(o.landed.stdout, myRecord) { // its last record was free
		rest += freeRecord
	}
	switch {
	case strings.Contains(o.heard, "FAULT"):
		return "the agent saw a fault"
	case o.receipt.Outcome != api.Committed || o.receipt.Attempts > 3:
		return "it did not land, or took too many attempts"
	case (rest != o.rivals.stdout || o.landed.code != o.rivals.code) && (!gaveUp || s.Rival != "elsewhere"):
		return "the rival's bytes were not kept"
	case s.Twist == "unlinked" && s.Rival != "elsewhere" && o.UsedOld && !told:
		return "it committed on the bytes of a removed file untold"
	case gaveUp:
		return ""
	case (o.UsedOld || o.Refused) && !told:
		return "it committed on an old file untold"
	case o.SplitLock && (s.Branch == "plain" || s.Move == "restart" || !strings.Contains(o.heard, "only the old file locked")):
		return "two programs held one lock"
	case o.Wrote && !told && s.After == "use" && !strings.Contains(o.landed.stdout, myRecord):
		return "a write vanished untold"
	case s.isHarmless() && (told || o.receipt.Attempts > 1):
		return "a holder that could come to no harm was disturbed"
	}
	return ""
}

// isHarmless reports whether a story's holder must cost nothing: it is idle, follows a log, or has a file that stays.
func (s heldStory) isHarmless() bool {
	grows := s.Log && s.Rival == "append"
	switch {
	case s.Move != "refresh":
		return false
	case s.Rival == "elsewhere":
		return true
	case s.Twist != "none" && s.Twist != "inherited" || s.OwnEdit && (!grows || s.Followed || s.holds("read")):
		return false
	case grows && s.holds("read append append-read"):
		return true
	case s.holds("append"):
		return !s.Followed && !strings.HasPrefix(s.Rival, "remove") && s.Rival != "make-folder"
	}
	return s.After == "idle" && s.holds("read map-private directory watch")
}

// A move never changes the bytes behind a descriptor or mapping, and nothing commits on old bytes untold.
func TestHeldFilesThroughMoves(t *testing.T) {
	c := up(t)
	c.setPolicy("[[merge]]\npath = \"*/in/log\"\nrule = \"append\"\n")
	const atOnce = 4
	var players sync.WaitGroup
	for first := range uint64(atOnce) {
		players.Go(func() {
			for seed := *heldSeed + first; seed < *heldSeed+*heldStories; seed += atOnce {
				t.Run(fmt.Sprint(seed), func(t *testing.T) {
					story := drawHeldStory(seed)
					outcome := story.play(c.with(t))
					if wrong := story.judge(outcome); wrong != "" {
						t.Errorf("%s\n%+v\n%v\n%.3000s", wrong, story, outcome.receipt, outcome.heard)
					}
				})
			}
		})
	}
	players.Wait()
}
